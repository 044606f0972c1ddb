# Read-only servers

## The problem

Every server held every hash and the cluster secret. One stolen from a clinic could read and write everything, so none could stand there, and a clinic whose line failed could sign nobody in.

The first four choices below are about what can go wrong, and the losing options were not built or timed.

## What a read-only server is

| Option | Verdict |
|---|---|
| A `Replica` with a flag, on the peers' links | No. Every handler of the core would have to distrust its sender, and hundreds of servers would enter each roster, vector and roll call. One missed check is a way to write. |
| A consumer of the change feed, over LDAP | No. It gets entries without stamps or references, so it could not use session tokens, layers or `verify`, and a rename costs it every entry that names the renamed one. |
| **A follower outside the core,** with the same store and front end | Chosen. The core gained one getter. A source answers ten kinds of call, and none writes as a client without that client's password. |

A follower knows each origin's last change, so it can go on at any source. A source gives out only what its whole site shows. So any server of that site can take a follower over, and give a reverted one all that it had shown.
If a site lacks a change that its follower has, an operator has given that write up, and the follower copies again.

Following other sites at need breaks that argument, unless a reverted follower knows which sites it may have followed. Its disk cannot tell it. So the configuration fixes them, and the gate asks each.
**The cost in availability:** a reverted or new follower stays closed while any of those sites is out of reach.

## Where its secrets lie

| Option | Verdict |
|---|---|
| Each follower's stream keeps its own people's secrets | No. Every change would be redacted once for each follower. An erasure would have to rewrite layers and compact RocksDB, and a joiner needs a value that no change carries. |
| Cache a hash after a first sign-in, as Active Directory does | No. Whoever had not signed in lately would be locked out in a cut. |
| **One stream with no secrets, and a small file of passwords** | Chosen. Changes, layers and seeds are redacted once for all. Erasing is writing one file. |

A blanked attribute keeps its stamp. So the copy shows that a password has changed, which ends connections and outdates a held hash. A tag of each hash would also have shown *which* password went, but gives a thief something to guess against.
The cost is that adding a second password ends the account's connections at followers.

Only `userPassword` is held. Kerberos keys and NT hashes would need searches to see the file, and an NT hash is as good as its password.

A seed cannot be files, since old values lie in them. The source folds a checkpoint and sends its keys and values, without the keys of any index on a secret. Layers are written again row by row.
The first version had seeds alone. But a journal has neither what is older than six hours nor what its server has mounted, so each heal of a site would have re-seeded all its followers.

## Who proves what

| Option for recognising a source | Verdict |
|---|---|
| The cluster secret's certificate | No. A follower that missed a rotation would be shut out, and every removal rotates. |
| The certificate for clients | No. Followers have those too, and it may come from another authority. |
| **Two key pairs for each enrolment,** one of them in its entry | Chosen. The tombstone keeps the source's key, so a removed follower gets proof of its removal, and erases itself. |

A write carries a ticket that a full server sealed when it checked the password. Sending the password with each write would not do for one-time codes, and the follower's word must count for nothing.

## Wrong guesses

- **That a refused sign-in need not wait.** Under `bench shift`, 4 of about 7,000 sign-ins were refused by the source while the follower still showed the entry from before the reset. A refusal now waits for the copy. The next run had none in 7,000.
- **That virtual threads are free.** The server makes their carriers nice, by their name. On a crowded host, a test with 300 links took 36 to 54 s, and 11 s on ordinary threads.
- **That working out a follower's passwords is cheap.** Followers with 50,000 people each took every thread when they arrived together. Whole reviews now take turns on one core, and the periodic one is spread over polls.
- **That the groups' owners could go on editing them.** A thief with an owner's password could then have had every hash sent. Only administrators can now.

## Figures

All are from a host with a load of 110 on 32 cores, so only their ratios mean much.

| One client, median of each of three alternating runs | Full server | Read-only server |
|---|---|---|
| A write | 20, 14, 11 ms | 30, 20, 19 ms |
| A sign-in of its own people | 0.7, 0.3, 0.1 ms | 0.6, 0.2, 0.3 ms |
| Any other sign-in | 0.4, 0.3, 0.2 ms | 6.0, 4.3, 1.4 ms |
| A read | 0.25, 0.15, 0.10 ms | 0.20, 0.19, 0.12 ms |

A write costs one more trip to the source and one more sync, which is its floor. These runs still had the nice threads.

A seed of 500,000 entries took 35 s and at most 91 MB of traffic, for a store of 146 MB. That was before pages were read ahead.

What 300 followers cost a source's writes is **not measured**: on that host, a lab with no follower at all fell to 39 writes a second. `FollowersBenchmark` makes the load.

## What a blank cannot say

One second factor shows only as a secret, `ds-auth-totp-shared-secret`. A blanked value looked like a deleted one, so the copy refused every account that had ever had it.
Asking the source would fail in a cut. The copy now holds a placeholder while the secret has a value, which no reader sees, and the full servers' own rule bars the account.

A certificate's sign-in is reported with the chain, and not with the account's ID. The source judges the chain again, so a stolen server can keep awake only accounts that have a valid certificate, and can wake none.

## A new copy is no revert

A new copy had no gate file, so it counted as reverted, and waited for one source with the changes of every site. While the sites were cut off from each other, the port stayed closed.
A running server knows exactly what it has shown. If the seed has all of that, it now inherits the old copy's gate. A reverted server cannot know, and still waits.
The first form of this did nothing for a token that ends with a boot, or for none, since the gate trusted no file under those. A process knows that no boot lay within its own switch.

Could a reverted server open in such a cut by taking the changes of both sites? That would be safe, but neither site could then be its source, or name a session point for it.
