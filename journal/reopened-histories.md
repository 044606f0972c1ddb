# Disks from before a `reopen`

## The problem

All servers go back to Monday, and an operator runs `ratchet reopen`. A host then gives one of them its disk from Friday. The others took its changes like any others, so the lost week came back with its removals and voters.
If both histories had been trimmed, neither could supply the other. Friday's disk stayed closed, and the others copied it again and again: 271 copies in seed 73106746.
The seeds 71010764, 71024468, 71048865, 71108231, 72006948 and 72134900 of 0.7.0 all end the same way, with one revert just after a reopen.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Begin an [epoch](whole-restores.md), as a whole restore does | This was the plan. But an epoch has one founder, and every other disk must be emptied. A reopen has hundreds of good disks, and any number of them may get the order at once. |
| A suspect without the mark must fetch a whole copy, which is compared with its disk | The comparison is atomic, and needs no new message. But every server but the first would copy the directory at each reopen. |
| The reopened server compares the vector in the suspect's greeting | The suspect can pull from Friday's disk after it has greeted, and pass that on. |
| Number the reopenings | Going back to one set of snapshots twice, as a retry does, gives two histories one number. |
| **The suspect compares, and then joins** | See below. |

A server that opens on an operator's word writes a mark under its invocation ID. Greetings list the marks. A suspect that lacks the latest is refused, and is sent the refuser's vector.
If it holds nothing more, it joins that history for the rest of its run, and in the same step closes its links to suspects that have not. So it cannot carry their changes over. Then it greets again.
A disk with more gets no answers, so its gate stays closed, and nothing has to be stored. The mark is one of the ledger's named numbers, so no summary or record changed.

## Whom it does not stop

The plan was to stop every disk with changes from before the reopen. We stop only suspects. A server that kept its disk and its token has not gone back, and its writes were acknowledged.
If an operator reopens three servers while 300 others serve beyond a cut, closing the 300 would lose far more than the mistake did. They merge, as before.
The price is that such a server also brings back a removal that it knew of, which was an operator's order too. And if the reopened servers have never heard of it, they do not hold their trims for it, so both sides may trim before they meet.

Three more servers count as part of the history, whatever marks they lack:

- One that has a mark of its own. Servers that get the order together each write one, and need each other as witnesses.
- One that has had the order, and is about to write its mark.
- One that has had its gate's answers. It then writes its witness list, and would otherwise be refused for that record if a second mark came at that moment.

## What the operator gives up

Before, a snapshot that came late only added its changes. Now it stays closed, so a server finishes every pull that it has begun before it writes its mark, and the status asks for servers that may have later data.

## Numbers

A whole restore that is given up for the old disks has given out numbers that those disks know nothing of. Each host has a note of them, so `reopen` writes one claim for all noted pools that its ledger lacks.
The old disks may open by themselves, if they never met the restore. So the command now goes to serving servers too, which skip only if the note reaches beyond what their own history would have noted. Otherwise each run of the command would cost 16,384 pools.

Skipping at every start would need no command. But it would put a read of the note and a walk of the windows before each revert's first write, and a server on another host could still claim first.
