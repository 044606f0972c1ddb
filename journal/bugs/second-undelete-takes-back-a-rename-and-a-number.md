# A second undelete took back a rename and a number

**Found by** a model, testing real servers after reading the code.

**How it showed.** Both sides of a cut undeleted one person, and the first then renamed her and changed her `uidNumber`. After the heal she had the old name and number.

**Cause.** An undelete wrote both again with the present version.

**Fix.** It [claims the name without giving it](../undelete-claims-a-name.md), and states the number with the lowest version.

**Test.** `SecondUndeleteTest`.
