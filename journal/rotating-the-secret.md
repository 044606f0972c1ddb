# Taking trust away from a running cluster

**Status:** partly replaced by [A revert to before a removal gets the secret again](secret-after-a-revert.md).

**Problem.** One key lay on every server. It let a server join, let an operator administer, and signed the
certificates that clients trust. It could not be changed, so a removed server or an old image kept all three powers.

## What a server holds

- *A key for each server, and a list of revoked ones.* Not built. A clone must join with no operator step, so
  something on every host must be able to enrol a new server. Whoever has a removed host has that too, and enrols
  again under another name. Revoking is then a rotation after all, with a second mechanism beside it.
- *A separate key for operators.* Not built. A peer can already read every entry and write any change, so this would
  take away the convenient way to administer and leave the power. It would also break `ratchet backup` on a server.
- *One shared secret that is cheap to replace* (chosen). `ratchet remove` replaces it.

The price is that a server which is down during a rotation needs the new file by hand. That cannot be avoided: to the
others it looks exactly like an old image. So a rotation refuses to leave out a server unless told to.

The authority for clients is a separate key that no server reads. It lies beside the credentials and not among them,
so that the usual copy of that directory leaves it out.

## How the new secret travels

- *As a replicated record.* Not built. The key would lie in journals and backups, and a copied disk alone could then
  join. It would also reach a removed server's disk if the two changes crossed.
- *Over the admin port, in three steps* (chosen): accept the new one, present it, drop the old one. Holders of
  neighbouring steps can meet, so the only rule is that all take a step before any takes the next. The state is the
  file itself, and a host that supplies it read-only can take the same steps by its own means.

A rotation that was cut short is finished if any server presents the new secret, and is then followed by a fresh
one. Reusing a staged secret would be wrong: a server that was removed since may know it.

The certificate carries the cluster's ID and the secret's number. A server that is refused has already seen the other
end's certificate, so it can say which secret it needs without being let in. That claim is unproved, so it is only
shown, never acted on.

## Telling those who were left out

A removal rotates the secret, so the removed server could never be told. These were weighed, and only the last was built.

- *Close on the unproved number.* Anyone who can answer at a peer's address could close the cluster.
- *Keep the old keys, and let their holders in far enough to be told.* Every server would keep keys that were meant to end,
  and would parse messages from whoever stole one.
- *A chain of signed certificates.* It would need a new file format, and verifying it loads more code in a handshake.
- **A keyed hash, by the old secret, of the new public key** (`Succession`). It rides in the new certificate with those of earlier
  rotations, 40 characters each, so neither the file nor the handshake changes for 0.4.0.

The first idea was a hash of a constant. But the certificate is public from a rotation's second step, so a stranger could have
repeated it to a server that was still on the first. The notice therefore names the new key, and a holder of that key ignores it.

The notice says only that the secret is gone, and not why. So a server that was merely left out closes too, where it used to
answer reads from a copy that could only get older.

## What happens to open links

A link that was opened under the old secret must not outlive it. Both ways were built, and measured with four
rotations in 30 s, at 300 writes and 2,000 reads a second on five servers. The machine was shared, with a load average
of 60 to 70 on 32 cores. The control ran beside the last row, with `secret show` in place of each rotation.

| | Failed | Sign-ins, p99 | Sign-ins, slowest | Waits for a session's token, slowest |
|---|---|---|---|---|
| Control | 0 | 40 ms | 307 ms | 64 ms |
| Drop the links, a quarter every 400 ms | 0 | 2,007 ms | 2,654 ms | 2,638 ms |
| Prove the new secret over the open link (chosen) | 0 | 38 ms | 139 ms | 61 ms |

The guess was that dropping would cost little, since a closed link is dialled again after 20 ms. But sessions that had
moved between servers waited for seconds, and with two servers writes waited up to 1.6 s. Why recovery takes that long
was not traced. The loser is in "Rotate the cluster secret on a running cluster, and sign for clients with another key".

The proof is a keyed hash of the sender's role, the dialled address and both runs' nonces. Binding it to the TLS session
would be stronger, but Netty's BoringSSL binding exports no keying material. The gap is someone who holds the old
secret and can intercept a server's address, and that person could take the new secret from the admin port anyway.
