# The change log missed a value that a losing rename took

**Found by** the directory's model. No release had it.

**How it showed.** An `owner` waited for a name. One side of a cut renamed an entry to it, and the other renamed that entry to something else, later. After the heal the value showed the entry's name, and a consumer's copy kept the old text.

**Cause.** If the winning rename had its number already, the losing one counted as nothing. But it had still taken the value.

**Fix.** A losing rename also has the values checked that may name its entry.

**Test.** The model's history of this name.
