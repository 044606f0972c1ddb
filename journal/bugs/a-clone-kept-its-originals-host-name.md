# A clone with its original's host name pushed the original through a hundred identities

**Found by** a model, on machines with network namespaces and Debian's `/etc/hosts`.

**Cause.** A server checked its address by dialling it. On Debian a machine's own name leads to itself, so the clone passed. Each of the two then took the other's records for proof of its own revert.

**Fix.** Only a peer can tell who answers at an address. When a link comes from a run whose address another linked run has, the peer dials that address first.
The run that answers keeps the name, and the other is refused and told why. It ends its run, and tries again as after any failure. If nobody answers, the link is taken, as before.

| Option | Why not |
|---|---|
| A starting server asks its `peers` to dial it. | It costs every start a round trip, and misses a founder with no `peers`, and an original that starts second. |
| A peer dials back for every link. | It adds a handshake to every revert, and 3 s where a firewall drops one direction. |
| The refused server exits. | If DNS led to the clone for a while, the original would stay down afterwards. |

None of those was built.

**Test.** `PeerNetworkTest.aCloneUnderItsOriginalsNameGetsNoLinkAndIsToldWhy` and the two after it.

**Cost.** A reverted machine whose old links are still open at a peer waits for one more handshake there. While the original is down, the clone serves in its place, and the original takes one new identity when it returns.
