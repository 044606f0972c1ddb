# Recover opens a conflict's loser

**Found by** a model, testing the operator's commands on real servers.

**How it showed.** A loser that was added again from a backup could sign in under its marked name.

**Cause.** The add stores the mark as a part of an ordinary name.

**Not fixed.** The add of a copy should take the plain name, and mark it in the same change.

**Test.** The script of that name in `known-issues/`.
