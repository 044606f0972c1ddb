# One count of guesses, with the read-only servers

## The problem

Full servers [share their guesses](shared-guesses.md). A read-only server counted alone and in memory, and told its source only by repeating each bind. Five scripts showed what followed:
a restart lifted its lockout, a lockout that its site could not save missed it, and in three ways typos that were not in a row locked an account.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Pass every bulletin on to the followers | A bulletin has 32 bits of a fast hash of the typo, salted with the stored hash. A follower has that hash, so its thief could find typos at the speed of SHA-256, and the password from those. |
| Send only sign-ins and lockouts, and let each side count its own guesses | Whoever can pull the clinic's cable gets a new set of guesses with each cut. |
| Keep a queue of events for each follower, and a log on its disk | Both need limits and compaction, and a new source must know what the last one had sent. |
| **Trade each changed account's whole sheet** | See below. |

A *sheet* has the account's last sign-in, its guesses since, and its lockout, all dated. Merging is idempotent, so an echo is no news and ends there. Each server numbers its changes, and a link keeps one number each way. A new link starts from 0, and the file on the disk is the same page from 0.
A source takes and gives only the accounts whose passwords that follower holds, and no date ahead of its own time.

Tags are cut to 10 bits on a sheet. That is enough to count a phone's old password once, through echoes and restarts. A thief who tries 500 typos of each candidate keeps 40% of the candidates. Two different guesses count as one with a chance of 1 in 1,024.

An idle poll waits for up to 500 ms, so a change of a sheet now ends that wait too. We had hoped to delete the rule that a follower's own lockout, while it has a source, only leaves passwords to that source. But three typos with sign-ins between them fit between two polls, and a lockout ends connections for good, so it stays.

## A lockout that spans a sign-in

A server used to void the guesses as it locked, so late news of a sign-in among them changed nothing. Now it keeps them. A sign-in at or after the first of them lifts a lockout that is not saved, and the later guesses count again.
We first wanted only a sign-in *between* the guesses to do that. But a sheet has only the last sign-in, and bulletins go newest first, so the outcome would have depended on the order of the news.

A lockout is saved only after a round to the other sites, which brings that news. No sign-in waits for it.
That alone failed on real servers whose line suddenly took a second each way: the round gave the silent site up before the news had crossed. So a lockout now waits 3 s for a site that does not answer.

A sign-in is announced only if its server knows of guesses. So each server also remembers recent sign-ins, in 65,536 places, and announces one when an older guess turns up.

## The upgrade

Before format 6 a read-only server hears of no sign-ins elsewhere, so its count may hold typos that were not in a row. It used to keep that count in its file, and to send it once the format moved.
On real servers, three typos at a clinic, each followed by a sign-in at the hub, then locked the account everywhere. That took a restart of all full servers together, which made them forget those sign-ins.
Now only a server whose copy was made under format 6 keeps or sends its count. The switch to that copy starts the count again.

## What is left

- A sign-in on one side of a cut does not end the guesses of the other if its server has restarted, or has reused its place, before the heal. Remembering every sign-in for good would be a write for each.
- A lockout that a cut-off read-only server makes now holds everywhere after the heal, as a cut-off site's does.
- The file is written ten times a second while sheets change, so a crash can lose the last guesses, or in a cut the sign-in that ended them. A disk that may have gone back does not use it.
- A connection that signed in during a cut still cannot write once its password has expired. No event helps: the source would have to give a ticket for an expired password on the follower's word.
