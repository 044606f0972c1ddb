# An audit line is written before its answer

## The problem
A thread wrote the audit log every 50 ms, so a killed server lost the lines of sign-ins that it had answered. And one file held everything, so refused sign-ins,
which anyone can cause, rotated the administrator's writes away.

## Options for the crash
The last was built first.

| Option | Why not |
|---|---|
| Answer once the log's thread has written | No network thread could ever block. But each sign-in would cross threads twice. |
| Append through a memory map | No system call, but the file would end in zeros, which `tail -f` and log shippers cannot follow. A fault on a frozen disk blocks all the same. |
| One write for each answer | A busy thread would make dozens a turn. |
| **One write for each turn of a network thread** | Audited answers are held until the turn's end. The first of them writes every queued line. Searches are not held. |

At first the network thread made that write itself, and the others waited at most 100 ms for it. But the one thread that was inside a write when the disk froze
[stayed there with all its clients](bugs/frozen-audit-disk-blocks-a-network-thread.md). A write to a file cannot be given a time limit, so the first option came back, for each turn and not for each answer:
the turn's end wakes the log's writer, and the network thread serves on until the writer calls it back. A third thread, which never touches the disk, ends all waits after about a quarter of a second.
Answers then stop waiting until a write has been prompt again. They never wait for a pipe.

## Options for the flood
Separate files for sign-ins and writes would break whatever reads today's file. Saving the writes from a file that is about to be dropped means reading every line again.
So the file still has everything, and the log's thread copies what was *done* into a second one. Refused writes are left out of that, since anyone can cause those too.

## What it costs
In one process, a sign-in with `{SSHA512}` took 4.8 µs of CPU, and 6.2 µs with a write of its own, which is the worst case. Of that, the check for second factors and hours, added at the same time, is 0.2 µs.
On real servers, with a search before and after each bind, on a host with a load of 50 on 32 cores:

| Sessions | 0.5.0, µs of CPU for each sign-in | Now |
|---|---|---|
| 2, four rounds | 138 to 152 | 157 to 164 |
| 64, the last four rounds | 40 to 71 | 46 to 88 |

The second row is all noise. The first shows about a tenth more, which the write alone does not explain. That build had the release's other changes too, and they were not measured apart.

Those numbers are from before the log had a writer of its own, which adds two wake-ups to a turn. A power cut can still lose a second.

## The writer's thread cost a quarter of the sign-ins
[A later comparison](cost-of-exact-rules.md) found sign-ins a quarter slower than 0.5.0's. We traced it with throw-away switches in one server, so that variants took turns every second.
The load was 64 connections that search and bind, on 100,000 entries and 4 cores of a host with a load of about 60. Each figure is the median of four or five seconds, and only those in one column compare.

| Thousands of sign-ins a second | First sitting | Second |
|---|---|---|
| 0.5.0, whose answers do not wait | 53 (37 to 73) | 48 (37 to 61) |
| The log's writer, woken once a turn | 26 (26 to 46) | 35 (27 to 41) |
| The same, with answers that do not wait | 48 | |
| The writer is woken only when the thread has nothing else to serve | 32 | |
| The writer has a slice of 0.1 ms, so that it takes a core at once | 28 | |
| **The network thread writes** | 40 | **48** (34 to 71) |
| The same, only when it has nothing else to serve | | 39 |
| That, spinning for the log's lock | | 43 |

We had blamed the CPU time of two wake-ups. It is the waiting that costs: with the writer, a third of the cores stood idle while every connection waited for its line.
Gathering nearly halved the wake-ups, and in a third sitting gained nothing (42 against 39).

So the network thread writes again, and the frozen disk is met another way. The thread steps out of its loop for the write, at the end of a turn, where it holds nothing of any connection.
If it is still out after 50 to 100 ms, a stand-in thread runs the loop until it returns (`LoopWithStandIn`). A stand-in never writes, and nor does a thread that cannot get the log's lock within a millisecond.
Both ask the log's writer as before, and the watch still ends their waits.

What it costs: when the audit disk freezes, one thread's searches wait up to 100 ms, once. A disk that is merely slow delays them by each write. And it leans on Netty asking `inEventLoop` for the loop's thread,
which `LoopWithStandInTest` and `FrozenAuditLogTest` check. On a real server under 64 clients, a pipe that nobody read took the log's place for 3 s. A stand-in served on, no answer was wrong, and it ended when the pipe was read.

Afterwards we put OpenLDAP on the same cores and data, in five alternating runs of 2 s, with the host's load at about 150. The medians were 128,000 searches a second against 31,000, at 16 µs of CPU against 50.
Sign-ins were 45,000 against 17,000, at 50 µs against 99. On so busy a host, trust the CPU times. The largest piece left in a sign-in's own code is a tenth, for judging the account again at the first request after its bind.

## Waiting for the lock
On a quiet machine with 64 clients, sign-ins were 51,000 to 55,000 a second, against 0.5.0's 63,000 to 71,000. Their CPU time was level, so we suspect a wait: network threads slept on this log's lock, for a write that takes a few microseconds.
We had them spin for 30 µs first. That was a guess. On a busy host, five turns each gave 16,000 to 34,000 with the spin and 19,000 to 26,000 without, and 0.5.0 gave 15,000 to 25,000.
The quiet machine gave 41,000 to 55,000 with the spin, against 0.5.0's 49,000 to 64,000. So it gained nothing, and is gone.

One profile of each release's network threads then showed 12% more CPU time, if the time in `send` is taken as the measure of the work done.

| Samples | 0.5.0 | Now |
|---|---|---|
| All | 3,696 | 4,140 |
| `send` | 1,684 | 1,692 |
| The search | 566 | 602 |
| The bind, without formatting its line | 705 | 824 |
| Formatting the line | 0 | 126 |
| Writing the lines | 0 | 132 |

So nearly three fifths of the difference is this log's work, which has moved to those threads, and a quarter is the bind's other work.
