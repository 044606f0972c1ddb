# A removal rotates the secret without the servers that are away

**Problem.** Among 320 servers one is often down. A removal then left the secret as it was, and the reminder lay in local files.
This builds on [the parcel for a reverted server](secret-after-a-revert.md).

## Where the debt lies

| Option | Finding |
|---|---|
| The secret's certificate lists the removals that it covers | `secret step` runs offline and knows none, and the list grows for ever. |
| The removal's record has the secret's number | A readmission replaces that record, and would end the alarm. |
| A new kind of record | It would have to wait for format 5, so a half-upgraded cluster would need the old reminder as well. |
| **Marks: named numbers that only rise** | Chosen. 0.6.0 carries and stores them, as departures of names that are no addresses. |

A removal marks the newest secret that its server may know. Each server marks the oldest that it still accepts.
A server raises the alarm while it accepts a secret of the first kind, and the status does so for one that does not answer.

## When a removal may rotate

With no rule, each side of a cut could remove one server of the other and make its own secret.
Letting the later of two rival secrets win was weighed, but a removed server could then plant one.
So those that answer must be all that remain, or over half of all. Removed servers count until the secret is replaced, or a small side would become a majority by removing the others one by one.
Of two equal halves, the one with the lowest address goes on. A side that removes all the others still makes its own secret, as it always did, because that is also how the last servers survive.

## What tells a returning server from the removed one

Both have the old secret. The returning one also has a key that the roster knows.

- A snapshot may have the key of an earlier disk. The roster keeps each server's earlier details, and a removal voids them.
- A server that is away may lose its disk. So it keeps a second key among its credentials. Copies of those go to new hosts, whose first start overwrites it. `secret rotate` does not accept that key.
- An empty disk has no roster by which to judge the sender. So a removal's secret carries a watchword of each former one, wrapped under its own key. A chain of signatures would take about 180 characters a removal instead of 22, and the certificate would outgrow the 32 KB of Java's TLS.
- Nobody may dial a server that was long away. So it asks whoever shows it a later secret.

## Costs

- A server that served through a rotation which it missed can close and pass its gate again when it is back in touch. So can a whole site after a cut.
- A removal that cannot rotate exits 1, after up to 30 s if it waits for a gate.
- A copy of a server's credentials, with its address, now gets a removal's secret, as a copy of its disk with the old secret did. So does an earlier disk.

## A removed clone

A clone's first disk has its original's keys, so whoever kept that disk can get a removal's secret at the original's address. That stands.

| Option | Finding |
|---|---|
| The original takes a new key when a clone appears | The image that was cloned is also a snapshot of the original, and must get the secret. If its key is void, a revert to it needs an operator. |
| Removing a clone ends every old secret | Every snapshot of every server then needs an operator after each discarded clone. |

A clone overwrites both keys at its first start, so the removed machine alone is not enough.
