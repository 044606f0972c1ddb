# Numbers that mean one change on every server

## The problem

Apache Syncope's connector stopped with "Unable to locate the replication change log". It keeps one integer, and asks whichever server its balancer picks for the next hundred. A USN cannot be that integer: each server has its own, and a revert uses them again.

Reading the connector gave three more demands. It takes an empty block for the end, so numbers must be dense, even those that a caller may not see. It keeps them in 32 bits. And it looks each entry up on the server that it asked, and passes over one that is not there yet.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Each server numbers its own journal, as 389 Directory Server does | Ties the connector to one server, and skips changes after a revert. |
| The owner numbers every write | A trip to the owner for each write, and none in a site that is cut off. |
| The owner writes whole records into the directory | A second store of every value on all servers, with tombstones, in backups. |
| Number the entries that the feed reports, and read their values at the time of the search | The least code. But `changes` would differ from day to day, writes would merge, and each edit of a large group would list it whole. The feed's baseline is also one server's USN, so a new publisher would send everything since the import. |
| Publish only cuts of the vector, and have each server derive the records between two | The smallest. But a record needs the names of its time, and what the conflicts did. Those depend on a state that no server keeps, so two servers would derive different records. |
| **Cuts that list their records, and leave the values in the history** | Chosen. |

## The design

A *cut* says how far each run is numbered, and has an item for each number. An item has the entry, its name at that point, and the (run, USN) of the event that has its values. Only values that name entries, and outcomes, are in the cut itself.

**Where cuts are kept.** The latest is one attribute of `cn=config`, and the earlier ones are that attribute's history. So they need no store, expiry or repair of their own, and a backup has the last number. Each links to a logarithmic number of earlier ones.

**Who writes them.** Any keeper of the history, by a compare-and-set at the owner. We first meant the owner to publish, but it may keep no history, and a publisher needs no office if only one cut can follow another. An owner that is reverted, cloned or replaced is then the [old problem](one-owner.md): a conditional write shows only once most voters hold it. The owner shows all that the keeper did before it writes, so a cut never names a change that could be lost without it.

**When.** Only when a reader asks beyond the last number, and for ten minutes after. The price is that the publisher's directory may be days ahead of the cut that it makes.

**An exact copy.** `Cutter` plays the events on an imagined copy, compares what they touched with the directory, and adds a record for each difference. So it knows no rule of merging. It leaves a difference alone if a change beyond the cut explains it, since that change gets a cut too. Where the copy has an entry is worked out from stamps and the history. The exceptions, such as a conflict's loser, travel in the cuts.

**Layers and servers without a history.** A keeper that has mounted layers has holes, and publishes nothing until another has filled them. Other servers ask the nearest keeper, and wait until they show what it showed. If three rounds of all keepers find the hole everywhere, the log begins again.

**Never skipping.** The history counted expired changes as recorded, which was enough for its gaps by time. A late event can expire before an earlier one, so each run now has the USN up to which its events may be gone, and suppliers pass that on. A log that begins again leaves out one number, which stops even a consumer that had read everything. A number beyond the last fails only after a new cut has proved that this server is not just behind.

**After a whole restore** nobody knows how many numbers were given out. A bound by time and rate would be exact, but at 10,000 a second a backup of three days would pass 2^31. So the log jumps by 100 to 400 million, at random, and the manual gives the limit.

**Rights** are applied by the server that is asked. [Their design](stopping-a-reader.md) came later.

## What we got wrong

- We meant to give the entries below a renamed one a `modrdn` under their new name, which a tree can replay. The real connector cannot use `entryUUID` for a delete, so it goes by DN and needs the old one.
- The model found three kinds of value that no index lists by entry: those below a deleted entry, those that pass to its namesake, and imported text that does so under a former name. A unit that moves or goes now costs a pass over the indexes of names.
- A hidden unit's old name showed once the unit was renamed, since rules follow entries and we judged by name. Items now carry the parent's ID.
- Each cut counted as a change of the configuration. Every server read its rules again, and every source reviewed all passwords of its read-only servers. Only the children of `cn=config` count now.
- We began the log again only when a definition was removed. Swapping an attribute's two names removes none, and changes what entries show.

## What a second model found

- **A lifted read rule was silent.** A reader never got the entries that it uncovered. We had thought that one caller cannot be stopped, since all share the numbers. But the server that is asked can refuse to pass a number. A rule's change now gets a number of its own, and a search from a lower bound stops there unless an administrator makes it. It stops likewise at an edit that lets the caller into or out of an admitted group. Beginning the log again would have been less code, but stops administrators too and throws the records away.
- **Looking at the root DSE began the numbering.** UnboundID's `getRootDSE` names both numbers beside `+`, and an anonymous client could do the same. Each then waited for a conditional write. Now only a caller who may read the log does that, and only without `+`. The price is that a consumer which polls with `+` must still search.
- **The root's three attributes came with `*`, and not with `+`.** They were looked up in the standard schema, which lacks the supplied definitions.
- **A hidden attribute's old values showed once its entry had left the rule's scope.** The parent of the record's time now has a say too. Judging by the old name as well would cover a unit that moves, but would hide values for good below a renamed unit that a deeper rule opens.
- **The DNs that a copy had not been told** were those below a renamed unit. Their `modrdn` came at the end of the cut, after their other records in it. It now comes before the first.

## Measured

Three servers, the load and the consumer shared three cores of a busy host, with 100,000 entries and `bench shift`'s writes. The servers were still compiling. This was before keepers went on unasked, and before cuts stopped counting as configuration.

| | |
|---|---|
| From a write's answer until another server's log had it, at 1,000 writes a second | 0.01 to 0.80 s, in 49 tries |
| Reading 89,609 records with `ldapsearch`, four times | 38,000, 41,000, 49,000 and 50,000 a second |
| The same on four servers | 27,000 to 35,000 |
| Numbering that backlog | 16,000 a second, and 10,000 on four servers |
| A cut's bytes for each number | 38, with cuts of about 600 |
| All servers' CPU seconds for 10 s of writes, unread and read in turn | 30.6 and 29.5, 26.5 and 28.0, 23.9 and 24.0 |
| The writes' median in the same runs, in ms | 17 and 23, 11 and 22, 6 and 9 |

The consumer's own work is in those medians, since it shared the cores. At 3,000 writes a second, four servers overloaded the three cores with or without a reader. Writes then took over 10 s, and the log up to 11 s more. So the 2 s are not shown at the brief's rate.

Five servers in two sites took 4,970 writes on 100 names, through a partition, four reverts, a clone and a pause, while two readers went from server to server. Each of 7,986 numbers read the same everywhere, and the copy that the records gave was exact. In 73 records the DN was not the last that the copy had been told, for the reason above. Of 40 polls, 16 took over 2 s. A second run, on the final code and with two reverts, was exact in 6,584 numbers, and 10 of 59 polls took over 2 s. We did not note which fault each had met. Once that cluster was quiet, a write could be read on another server within 0.23 s, in 12 tries.

### At 3,000 writes a second

Servers, load and consumer had five cores, but other work took a tenth to a half of them, and none was idle. So these runs show neither that the targets hold, nor that they fail on servers with room. There were 100,000 entries and almost no reads. The consumer polled every 0.1 s, and each row has all runs in their order.

| | Three servers | Two servers |
|---|---|---|
| The writes' median with no reader, in s | 1.3, 1.4 | 0.05, 0.03, 0.02 |
| The same with a reader | 1.0, 1.5, 1.8 | 0.25, 3.4, 2.0 |
| All servers' CPU seconds for 15 s, with no reader | 67, 62 | 47, 43, 42 |
| The same with a reader | 65, 55, 62 | 44, 42, 43 |
| From a write's answer until the consumer had it: median and worst, in s | 5.2 and 6.0, 3.7 and 4.3, 3.1 and 6.4 | 2.3 and 3.2, 4.9 and 6.0, 4.4 and 5.4 |

The runs with a reader came last, since numbering goes on for ten minutes. On two servers the other work doubled just then, so the writes' times cannot be compared. A cut is a conditional write, so the log is always later than the writes are.

Records that had numbers were read at 21,000 to 35,000 a second. Unread backlogs of 135,000 to 300,000 changes were read at 8,300 to 9,700 a second, and the numbering thread used 33 to 56 µs for each. The rest was waiting for a core, and 74 ms for each cut of 5,000 to be saved. Its profile is flat: a third plays the events, a quarter compares values, and a seventh looks for referrers.

Commit b4874dbf reads a backlog's entries ahead on several threads. That cut their share of the thread from 22% to 13%, but the runs differed by more, so it was taken out. Larger cuts would save most of the 74 ms, but a cut's events are all in memory, photos included.

### On cores of their own

A second model had three cores with no other work, for two servers, the load and the consumer. It ran 28bb17a7 and cbcfefec in turn, to see what [judging by names](stopping-a-reader.md) costs. The rest of the host was busy.

`bench shift` at 3,000 writes a second still overloaded those cores. Its writes' medians were 0.2 to 8.2 s. The log's were 9.3, 7.6 and 4.2 s before, and 12.9, 4.5 and 2.2 s after, with a worst case of 15 s. They fell as the servers compiled, so they compare nothing.

The table has a lighter load, with no sign-ins or reads. It is 85% replaces on Zipf keys, 10% new members and 5% adds. It left 3 to 10% of the cores idle. We counted the numbers and looked for gaps, but did not compare values.

| | Before | After |
|---|---|---|
| From a write's answer until the consumer had it, at 3,000 a second: median and worst, in s | 0.45 and 1.5, 0.47 and 1.0, 0.32 and 0.86 | 2.6 and 3.5, 0.40 and 0.89, 0.35 and 0.88 |
| The same in the warm-up, 25 s after the load began | 1.05 and 1.9 | 5.8 and 9.4 |
| The writes' median in the three runs, in ms | 24, 17, 13 | 57, 18, 12 |
| The numbering thread's µs for each write in them | 28, 30, 30 | 32, 31, 29 |
| An unread backlog of about 49,000 after a start, in thousands a second | 22.0, 21.5, 15.3 | 15.8, 18.5, 17.2 |
| The same records read again | 48, 47, 41 | 54, 57, 65 |
| The same by a reader under two rules | 41, 37, 33 | 36, 36, 37 |
| An unread backlog of 99,000 of `bench shift`'s writes, once, while profiled | 12.5 | 10.9 |

So the 2 s hold on warm servers that keep up with their writes, and not on cold or overloaded ones. The later build's warm-up was worse, but its servers were behind with the writes themselves, and shared the cores with the earlier build's. Numbering a backlog may be a tenth or a fifth slower, though the runs overlap. It stays under the aim of 20,000.

None of the profile's 75 commonest frames was in `RightsChanges`, so that has under 4%. Of 266 samples, 43% played the events, 31% compared values and 14% looked for referrers. The largest single cost, at 26%, is reading and decoding each entry's state once for each cut. No small change removes that, so we made none.

## What is left

- Numbering a backlog takes one thread.
- A new attribute stops every consumer, as it does the feed's, though most new ones change no entry.
- In the model a list stands in for the owner, and only the administrator reads. `ChangeLogRightsTest` has the other readers, on one server.
