# The audit of reads

## The problem

An administrator could read every password hash, and anyone every home address, and the log had only the bind.

## The design

Each request has a `ReadTrail`. The code that writes an attribute into an answer tells it so, and so does the code that takes a filter, a sort or an assertion. The trail alone decides whether a line is owed. `AuditedReadsTest` holds every way over LDAP against every reason, as one table.

These were weighed on paper, and not built:

| Option | Why not |
|---|---|
| Judge the request alone | `*` would count as a read of every secret, also for someone who gets none. |
| Note each call of `ReadAccess.attribute` | An index answers a filter that finds nothing without any such call, and that answer tells something too. The help desk's page uses this way, since it words values itself. |
| One line for each slice of a long search | A search of 2,000 entries would have no line with its count. |
| Only a line at the end | A client could read nearly all, and stall until the server dies. So a long search has a `search-begun` line first. |

An answer waits until its line is with the kernel, as a bind's does. These lines stay out of the `.writes` file, since anyone can make them.

## Memberships, and the rescues

The first build audited only the attribute that an answer has. But `memberOf` mirrors `member`, and whoever may add a dynamic group can put any filter into its URL. `MembershipClues` now says what else such a read tells of, and the trail judges those attributes like any other.

| Option | Why not |
|---|---|
| Note each attribute that a URL's filter reads as it runs | An index answers a guess that matches nobody without running it. |
| Count only the groups that the answer names | A group that is missing tells as much. The history and the change log also name groups that the entry has left. |
| Count every membership for every scope | Each sign-in's `(member=DN)` would have a line under a rule for one ward. So a filter that names its other end counts for that entry alone. |

The price is lines for reads that told nothing of a rule's scope. `AuditedMembershipsTest` has the table.

`recover` and `undo` say where an entry differs from a copy or from its past, which is a compare. They are rare, so their attributes count for every scope.

## What it costs

`bench speed SEARCH`, 20,000 entries, one server on two cores and the generator on two more, 3 s a run, in turns after one round of warming. The rule names `uid`, so every lookup has a line. Other work shared the cores in the first two rounds. The build before is commit bf57c0ce, which also lacks other changes.

| Lookups a second | Before | No rule | A rule that all match |
|---|---|---|---|
| Round 1 | 51,308 | 57,335 | 57,274 |
| Round 2 | 50,899 | 63,148 | 57,822 |
| Round 3 | 120,106 | 114,954 | 90,144 |

With no rule, the server's processor time for a lookup was no higher than before in any round. **With the rule, the goal of losing at most 15% was missed in the fastest round, which lost 22%.** The other two lost 0% and 8%, but contention may hide the cost there.

### A profile, and a second measurement

With the rule, `perf` put 12.6% of a server's samples in the audit: 3.0% in Jackson's generator, 3.6% in the kernel's write, 1.2% in copying lines for it, and the rest in many small pieces.
The write is the floor, since an answer waits for it. `LineFormat` now encodes a field only when it differs from the line before, and a write's lines are copied once and not three times. The two were not timed apart.

Runs of seconds could not tell 10% from 20% on a busy host. So one load ran throughout, and the rule was added and deleted every half second. Each figure is the median of 22 to 30 such pairs, whose middle half spans 15 to 40 points.

| Server's cores, generator's cores | Before: lookups lost | Now: lookups lost | Now: µs of the network and audit threads for a lookup, without and with the rule |
|---|---|---|---|
| 1, 2 | 7%, 13%, 10% | 11%, 7%, 5% | 9.3 and 10.2; 7.9 and 8.1; 8.7 and 8.4 |
| 2, 1, where the generator is the limit | 3%, from 9 longer pairs | 1% | 8.9 and 9.7 |
| 1, 2, with 16 lookups in flight on each connection | | 5% | 3.6 and 4.1 |
| 2, 1, the same | 22% | **18%** | 3.1 and 4.0 |

So plain lookups lose under 15%, and did before too: the gain is within the noise. **Pipelined lookups on two cores still miss it.** They cost a third as much, and a line costs the same. A server with more cores was not measured.

We guessed that threads lose time sleeping on the log's lock. A spin of 30 µs lost 19% against 20%, as it had [gained nothing for sign-ins](audit-before-answer.md#waiting-for-the-lock), and was not kept.
A first encoder, which went through every character of every line, still had 4% of the samples under the pipelined load.
