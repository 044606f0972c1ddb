# A revert to before a removal gets the secret again

**Problem.** `ratchet remove` rotates the cluster secret. A VM's snapshot holds its credentials, so removing one discarded clone made every older snapshot of every server need a file copied by hand.
[The first design](rotating-the-secret.md) called that unavoidable, because an old snapshot and the removed server hold the same secret. They need not hold only that.

| Option | Finding |
|---|---|
| Do not rotate, and rely on the roster | The removed server joins again under another address. |
| Give the secret to whoever shows an old one at a listed address | The removed server takes the address of one that is down. |
| Seal the secret to a key of each server, inside the public certificate | A clone's disk has held its original's key, and clones are what gets removed. 320 parcels would also ride in every handshake. |
| Let such a server through TLS, for one request | Every purpose of the peer port would then need a second check, and one that is forgotten lets an old secret in. |
| Judge by the roster alone | A server that is cut off gets the new secret over its admin port before it hears of the removal, and would pass it to the removed server. |
| **All of: the listed address, the server's own key, the old secret, and having been given this secret before** | Chosen. |

Each server makes a key in its data directory and publishes it in its entry. A secret that a removal makes lists, in its certificate, the servers that were given it and the secrets that only removals have ended.
A serving server that dials one of those and is shown such a secret sends a parcel to that address. The parcel is sealed with HPKE to the server's key and to the old secret, and authenticated by the sender's key, which the receiver's old roster has.
`secret rotate` lists nothing, so it still ends every old copy.

**What it costs.** The certificate grows by 9 bytes a server and 21 a removal. Whoever has a removed *clone's* first disk, and can take its original's address, can still get the secret until the next `secret rotate`.
A snapshot from before the server had a key, or one whose roster has no key that is still in use, needs the file as before.

## Later: a parcel needs proof that the secret was replaced

A second reading found that sealing takes no secret at all. It takes the receiver's two public keys and the private key of any listed server, which lies in that server's data directory.
So a copy of one data directory could give a secret of its own to any server that was at its gate, and then administer it. `secret rotate` did not end that, since it changes no server's key.

The receiver now takes only a secret that it holds already, or one whose certificate has a notice, signed with the receiver's secret, that this was replaced. No such notice exists for a secret that is in use.

Notices are public, so such a copy can still forge a parcel for a server that really is behind, if it comes before the true one. To close that, the sender would have to keep something private of every former secret, which [came later](secret-for-absent-servers.md).
A holder of the old secret needs no parcel: the reverted server trusts it on both ports until the true one comes.

## Why the two limits stay

A clone's first disk is its original's snapshot, byte for byte. Whatever lets that snapshot get the secret lets the copy get it, unless the host holds a key that no snapshot does, as a virtual TPM outside the snapshot would.

A reverted server that has reached nobody cannot know that its secret has ended. Refusing the old secret once it has proof would shorten the time, but not for someone who keeps the proof away. It would also shut out the local `ratchet status` that says what to do.
