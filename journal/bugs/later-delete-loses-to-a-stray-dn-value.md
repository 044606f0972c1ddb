# A later delete loses to a value that another site stored as a reference

**Found by** a model, trying to break the fix for changed definitions on real servers.

**How it showed.** One site made a DN attribute text during a cut, and removed a value. The other site's earlier add of it held.

**Cause.** The add is stored as an ID, and the delete as text. A server ends only the forms that it has.

**Not fixed.** 0.4.0 stored both as text, and did not have this. The removal would have to hide the other form as it is read, as for [waiting values](../waiting-values.md).

**Test.** The script of that name in `known-issues/`.
