# Certificates and Kerberos tickets on servers that are reverted and cloned

## The problem
Every Linux machine needed a stored password for SSSD, and a smart card could not sign in. The usual answers, a keytab file and a replay cache on each server,
assume that a server keeps its disk and its name.

## Where the keys and the rules live
| Option | Verdict |
|---|---|
| Files on each server, as in OpenLDAP | No. A revert brings back an old keytab or an old revocation list, and a clone has the wrong host's key. |
| **Entries under `cn=config`** | Chosen. The gate makes a reverted server fetch them before it answers. The cost is that every server and backup holds all service keys. |

The JDK reads keytabs only from files, so Kerby parses the value and the JDK gets `KerberosKey`s. TLS takes any client certificate and proves only that the client has its key.
The bind checks the chain, by the cluster's time. So a change of rule needs no new TLS context, and a client with a foreign certificate can still use a password.

## Replays
With one keytab, a recorded handshake is good at all 320 servers for five minutes.

| Option | Verdict |
|---|---|
| The JDK's replay cache | Not enough. It knows one process, and a revert empties it. |
| Save each authenticator at the owner, as for [one-time codes](one-time-codes.md) | No. Each bind would be a write, and a cut would still let one through. |
| **The server chooses a subkey (RFC 4121)** | Chosen. The client's last message is signed with it, so the handshake is a challenge and needs no memory. |

The JDK does that only if `sun.security.krb5.acceptor.subkey` is set, and only for a client that asks for mutual authentication. So one that does not is refused without TLS, before it signs anything.
The subkey comes from the process's generator, which `Entropy.reseed` parts from its clones at each run.

## Security layers
`ldapwhoami -Y GSSAPI` and SSSD encrypt by default, and SSSD then often has no TLS. So the layer had to be built, and it is required where others can read the line.
It is offered over TLS too: refusing it there, as Active Directory does, makes users set `maxssf=0`.

## What a ticket is worth
A ticket outlives a reset by up to a day, so one whose `authtime` is before the password's version is refused. A KDC asks for no one-time code, so an account that needs one cannot use a ticket.
Nothing shows that a certificate's key is on a card with a PIN, so the same holds there.

The first draft fell back from `krbPrincipalName` to `uid`. With a KDC that reads this directory, a subtree administrator could then take the principal of an administrator who had none,
get a ticket, and drop the principal again. So there is no fallback where principals are kept here. Sharing a principal, or naming it in `krbCanonicalName`, would do the same and is refused.

## What it costs
Neither bind needs another server or a write. A server whose clock is five minutes off takes no tickets, because the JDK would judge them by that clock.

## Measured
With the subkey turned off, `SaslClientsTest` signs in by a recorded handshake. With it on, the replay is refused.
On two sites and a heavily loaded host, a bind with an RSA certificate took 4 and 6 ms (medians of 31, in two runs). In the same runs the refusals took 80 and 72 ms for a disabled account,
79 and 74 for an unknown name, 79 and 70 for a foreign authority, and 79 and 69 for a wrong password.
