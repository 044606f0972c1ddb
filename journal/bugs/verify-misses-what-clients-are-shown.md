# `verify` said Identical while clients were shown something else

**Found by.** A model, testing real servers after reading the code.

**How it showed.** It exited 0 while one site [listed a leaver](leaver-stays-in-posix-group-after-heals-in-turn.md) in `memberUid`. The manual also admitted that it checked no substring index.

**Cause.** It checked the kept lists of members by reference, but not those of `memberUid`. It looked up neither the index keys of members that are stored as names, nor any substring list.

**Fix.** It checks all three. A substring list is shared by up to 65,536 neighbouring IDs, so reading it for each entry would cost too much. The entries of a page are checked together, and a large directory's sample takes 256 neighbours at a time. A sound server's hashes are as before, so they can be compared with those of 0.6.0. In one run with 100,000 entries on a busy host, `--all-keys` took a server 27 s of processor time, against 20 s before. The default took 2.3 s, against 2.9 s.

**Test.** `DerivedStateTest`: `anOldListOfUids`, `aUidThatTheIndexLacks` and `aValueThatTheIndexOrItsCacheLacks`.
