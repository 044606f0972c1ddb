# Founding again without a second import

**Problem.** The founder writes the first voter set, and only while it is sure that it is no copy. A `chown` after
`init` (the marker's ctime changes) or a restart with `token = none` takes that certainty away, and the server then
waits for voters that do not exist. The only way out was a new import, which takes minutes for a large directory.

**Options.** Only the last was built; the others fail on reasoning, not on numbers.

- *Trust a founder that has no voter set.* An image taken before the first join looks exactly the same. Reverted to
  it, the founder would make a second voter set with the next empty server, under the credentials of a cluster that
  lives on. `GateHistoriesTest.aFounderIsNeverItsOwnMajority` is that history.
- *An operator's command that restores the founder flag.* The same split, one wrong guess away.
- *Found again under new credentials.* A wrong guess makes a separate cluster, which the old one's servers refuse at
  the TLS handshake. No entry is touched, so the time does not depend on an import.

**Choice.** `init --keep-entries` does the third. It takes only a disk whose journal and store are at USN 0: the first
voter set is a cluster's first change, so anything later has been part of a cluster. It writes the new cluster ID
before the founder's identity, so a crash between the two leaves a disk that can be founded again, and never a founder
of the old cluster. It does not replace a secret: the operator moves the old one away.
