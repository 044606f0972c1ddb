# Witness lists that stand until they are named

**Problem.** Of a server's witness lists, only the highest version counted. A reverted server wrote its next list "two versions on", in the hope of passing whatever its lost runs had left. Lost runs can be any number of versions ahead.
Their list then [hid the one in use](bugs/lone-server-asks-the-witness-of-a-lost-run.md), or [made a sound server a suspect](bugs/one-server-copied-forward-after-a-reopen-closes-all.md).

**Options.** Only the last was built.

| Option | Why not |
|---|---|
| A larger step, or the time as the version. | Each lost run takes the same step, and clocks are reverted too. |
| `reopen` begins an epoch. | A disk from the given-up history would stay closed until an operator emptied it. So would a sound server that was only switched off, and its saved writes would be lost. |
| `reopen` writes a mark, and lists without it count for nothing. | It does not help where no `reopen` was needed, as with the lone server. |
| **A list names the lists that it retires.** | Chosen. Lists of wards and of remote witnesses already work so. |

**How it works.** From format 5 on, a `WitnessList` record goes before each server entry. A gate asks the witnesses of every list that stands. A server that finds a second list at its address writes its own again, and so retires both.

A strange list used to be proof of a revert. It still is, if it has this server's invocation ID, or its author took over a list with that ID. Any other comes from before this identity's gate, which has fetched what there was to fetch.

**A wrong guess.** The first version excused a strange list only if it arrived while the server ran. A new kind of random fault, a copy forward past a `reopen`, failed 2 of 400 seeds: the old disk's journal was trimmed, so a sound server copied it, and met the list at its next start.
A server now finds its own list by its invocation ID.

**Other counters.** A removal was written 1,000 versions above the server's last known list, so 1,001 unseen lists undid it. It now goes to the next multiple of 2^32, which needs no new format.
Voter sets, member lists and owners' claims take no margin: each is one above the last, and counts only after a ballot.

**Cost.** One more record for each change of list, and one for each address in the summary. Each server writes its list once when the cluster moves to format 5. A gate may wait for the witnesses of a lost list too, if it is reverted again before it has retired that list.

**A test that the new record upset.** `BulkHealTest.aSiteThatFellBackOnAReplayReturnsToLayers` allows a heal 8 s, and it now took 8.7 s. Over eight seeds it took 6.7 to 11.0 s before the change, and 6.7 to 11.1 s after, so its one seed had been lucky.
Five of those seconds were the pause before a source whose fetches had failed was tried again. That pause is now 3 s, and the same seeds take 4.4 to 8.1 s.

**What is left.** `reopen` still marks nothing. A disk from the history that it gave up brings back that history's writes, and also its removals, voters and members. If those name servers that are gone, an operator has to remove or readmit them.
The script `disk-from-before-a-reopen-removes-a-serving-server` shows it. These were weighed later, and none was built.

| Option | Finding |
|---|---|
| Keep every disk that lacks the mark closed, as after a whole restore. | A single revert would need an operator. |
| Empty every reverted disk that lacks the mark. | A server that was away at the `reopen` and got a new token would lose writes that nobody gave up. |
| The mark names the servers that answered. A disk of theirs that lacks it gives nothing to its peers, and is replaced by a copy. | It looks sound. It needs the marks in the greeting, and a server that sets a sound disk aside by itself, which none does today. |

