# A read-only server outlived a whole restore that did not know it

- **Found by:** a model, testing real servers after reading the code.
- **How it showed:** It was enrolled after the backup. It took the restored cluster for a cut, and went on signing in an account that the restore had removed. No command named it.
- **Cause:** The key by which a source proves itself lay in the lost enrolment, so no source could tell it anything.
- **Fix:** Each welcome has the digest of a proof that the cluster secret makes from the enrolment and the epoch. A source in a later or rival epoch that lacks the enrolment gives the proof, and the server erases itself. Believing a bare refusal would have let anybody, or a fork, erase a clinic. The proof fails if the secret has been rotated since the last welcome, which is renewed each minute.
- **Test:** `SitesTest.aWholeRestoreIsFollowedByThoseItKnowsAndErasesTheOthers` in `readonly`, and `OtherClustersTest.aFork`.
