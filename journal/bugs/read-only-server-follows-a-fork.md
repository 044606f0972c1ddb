# A read-only server followed a fork

- **Found by:** a model, testing real servers after reading the code.
- **How it showed:** A copy for tests ran on hosts that a clinic still had among its `peers`. After a short cut the clinic took the copy for a whole restore. It signed in deleted people, and saved password changes in the copy alone.
- **Cause:** A fork and an export keep the keys of each enrolment, and nothing on the link named the cluster.
- **Fix:** A source serves only enrolments that its own cluster made, and a follower remembers its cluster. See [the design](../whose-read-only-server.md).
- **Test:** `OtherClustersTest`, `HomeClusterTest`.
