# A backlog that can be checked

## The problem

Four hours of writes take half an hour over LDAP, so the first long trial [generated them](packed-journal.md#on-separate-machines) with a script that was not kept.
`bench` then called 351 answers wrong. We guessed that the script was at fault, but a fault of the bulk path would have looked the same.

## The verdict

The script put random users into random roles, and left about 4,000 of them there. `bench` allows a user only one role, one team and one cover group.

We made those group edits again, on 1M entries. They changed the groups of 5,101 users, so 58 of about 9,200 sign-ins should have been called wrong.
56 were, and all 40 that `bench` listed were of those users. The servers had been right.

## What we built

Comparing replicas would not have settled it, since all of them take a backlog in by the same code. So each generated write is a function of its place.
All cores can make them, and the check works out what they must leave without a record of them.

- Each key has one writing server. Otherwise two resets of a busy user in one millisecond would be ordered by their servers' names.
- Stamps are of the present, so that they beat what clients wrote before. The versions inside the values are spread over the past, so that they compress as real ones do.
- A delete takes a device whose age is a quarter of the time so far, which is the mean in `bench shift`. `StoreBenchmark` deletes after 4,096 adds, so a round cancels nearly all of them.
  That flatters it: its 3.1 µs a change are 4.2 with the real mix.
- The hashes are real, so that users can sign in. libsodium mapped memory for each, and 10M changes took 346 s on four cores. With the memory kept, 21.5M take 130 s.

With 21.5M such changes on 20M entries, and 1,963,637 more from clients, no answer was wrong. The reverted server and a source were equal, and held all that the backlog must leave.

## What it found

A server ran out of memory while a whole lab started. Two servers that were both far behind had answered each other's questions in the middle of their pulls, and prepared to open.
From then on every change stays in memory for the write checks, but only a serving server paced its pulls. Now a server does not prepare while it pulls a long backlog from its site, and
one that has prepared is paced too. Small labs never showed it. The simulator did at once, when the source started about two seconds late (`LateSourceTest`).

That test once failed, on a build that differed only in the timing of the founding: one server held over half of the backlog. The simulator has no races, and that build is gone. The likely cause, by reading:
a gate that waits for its mate to confirm admits one more message every 50 to 150 ms, to break a standstill, and the mate may itself have stopped pulling while it waits for another site. That lasts until the site saves alone.
The write checks now drop their tail at 32 MB, so it can no longer fill the heap. With layers, and the source 1.5 to 2.2 s late in six runs, no server held more than 8 changes.

## The changes that servers write

The generator went on writing format 3 while servers moved on, and nothing compared the two. A real load's journal showed four differences:

- Each change ends in a provenance. A reset's has the old description and time, and the stamp of the password that it found.
- A reset has six edits, and not three. The policy also empties `sambaNTPassword` and `ratchetLockoutEnd`, and restates `pwdAccountLockedTime`. **So no real reset was a `PlainOp`**, and that fast path had served only the generator.
- A delete records the name that it gives up, where the generator wrote a hash of it.
- A fleet has 320 origins, and the generator had four unless it was asked to be realistic.

| Way to mend it | Verdict |
|---|---|
| Send each write through `Writer` | Not built. It needs the store to hold every earlier change, and three servers peak at 30,000 writes a second: 24 minutes for four hours (computed), against one. |
| Spell the edits here, encode them with `Payload` and `Provenance`, and hold them against a real journal | Chosen. `GeneratedBacklogTest` blanks the values of both, and wants each generated shape among the real ones, and nine in ten real changes among the generated shapes. |

| Bytes for each change | Before | After, Zipf | After, uniform |
|---|---|---|---|
| Payload, with 200,000 entries | 135 | 225 | 218 |
| Packed in the journal, likewise | 38 | 78 | 77 |
| In unmerged layers, with 40M entries | 41 | Not measured | 53 |

The real load had 197 and 36 bytes, from three servers and with hashes of 28 random bytes, not 48. We take most of the doubling to be the 320 run IDs in resets' lineages, but did not measure that apart.
Four hours of unmerged layers have 2,300 MB and not 1,790, so **their floor at 1 Gbit/s moves from 14.3 to 18.4 s**.
Unless it is `--realistic`, a backlog's stamps still lie within seconds of each other, which packs a little better than real ones.
