# Auditing whole sites, freezes and flipped bits

**Status:** partly replaced by [The audit judges by the network, and not by the servers](audit-by-the-network.md).

**Problem.** The audit passed on 0.3.0, which lost writes in a site's revert, answered from stale servers, carried out abandoned
resets and spread flipped bits. It had no fault that lost two servers, and judged clients without the session control only on one address.

**A site's loss has an exception.** A write may be lost if the site had said that it was cut off, and a busy host cuts a site off by accident.

- Excusing such writes would leak into every other check: sessions that saw them, the crowd's timeline, the intake's model. Not built.
- Chosen: freeze the whole site, read its logs, and kill it only if none says that it is cut off. Otherwise thaw it and try again. Nothing is excused.
- Loopback has no delay, so a write is in the other site's socket almost at once. The other sites therefore stall first and crash with the site, which
  empties their sockets. One revert and one wipe of 0.3.0 then lost 14 saved entries and members.

**Stale answers.** The old views order two values only if their writes are a second apart, and 0.3.0's window is milliseconds. Within a site, a write that began after
another's acknowledgement has seen it, which orders them exactly. Ordinary clients seldom change servers, so a pool writes on one and reads on the next.
On 0.3.0, 2% to 7% of a run's judged answers were stale.

**Merged values.** We first only added `mail` to the groups' workload. It found nothing on 0.3.0, even with a partition. Two adds sent to two servers
before either is answered lose a value there in seconds.

**Flipped bits.** The first flips, at random places, found nothing on 0.3.0: the file was gone within ten seconds, or nothing wrong was read from it. A flip inside a room's
number, which a roll call must read, showed it kept and copied to a rebuilt server. Spread and repair are judged from the files themselves, by the 64 bytes around the bit,
so they do not depend on what a server says. `never_served` has failed only on forgeries: 0.3.0 closed the connection instead, which `in_time` reported.

**Mixed clusters.** Each start used to draw a release. The format moves forward for good once all servers are new, so servers now upgrade one way, apart from a revert to the first snapshot.

**What it found.** A session that had read just before its site was lost got busy (51) for ever, though no write was lost. A thawed server answered without a saved
write when all the rest of its site was down (6 of 6), and never when one was left (0 of 12). A server whose witnesses were all in other sites went stale for the whole of a WAN cut,
beside a connected neighbour that saved writes. On a busy host, one answer in 171,206 was stale with no fault at either server.
After the fixes, runs aimed at the first three passed, with eight losses of a site among them. The last is too rare for those runs to show that it is gone.

**Three wrong findings.** We took a barrier to mean that a split site is connected again, but its markers went round by another site, 0.3 s before the two servers met.
Rooms were first given a `description`, which the check of copies took for half a write. Markers that a whole restore rightly undid were reported as lost.
