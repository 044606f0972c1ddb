# A fork kept the real credentials

**Found by** a model, testing real servers after reading the code.

**How it showed.** `ratchet fork` succeeded and left the cluster secret and the authority's key on the clone. Anyone who tested there could administer the real cluster.

**Cause.** Only a line of its output asked for their removal.

**Fix.** It exits 1, and changes nothing, while the folder of the configuration holds either, as `/etc/ratchet` does. It deletes neither, since a host that a backup is restored on may have the authority's only copy. It does not look outside that folder: the servers of a lab share one set of credentials, and one of them is forked while the others run.

**Test.** `GuardsTest.aForkIsRefusedWhileTheCloneHasTheRealCredentials`.
