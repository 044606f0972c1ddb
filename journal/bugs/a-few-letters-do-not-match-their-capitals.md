# A few letters do not match their capitals

**Found by** a model, on real servers.

**How it shows.** A filter for a name with `ǰ` in capitals misses it, and both spellings can be added as two values or two siblings.

**Cause.** Case is folded after NFKC. A few letters have a composed form only in lower case, so the capital folds to a letter and a mark, which are not composed again.

**Open.** Composing again is one line, but it changes the normal form, and that is stored and replicated: in each entry's name, in the keys of members, and in the hashes of removed values. An entry that is named with such a capital could no longer be found by its DN. Two siblings that differ only so would become rivals for one name, and a server of 0.7.0 would compute other keys for the same change. Mending only filters would make a search find what a delete of the value then misses. It needs new keys for old names, as characters that do not show did, for a handful of letters.

**Test.** The script of this name, which is expected to fail.
