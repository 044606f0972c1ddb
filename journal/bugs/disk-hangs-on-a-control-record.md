# A disk that hung on a control record stopped a site of two

**Found by.** A search of 1,500 simulated histories in which one server of a site of two stalls, the WAN is cut, and servers are reverted. It was aimed at [standby witnesses](../standby-witness.md).
In six, the other site saved alone less than 5 s after the cut. That was within the promise, since a stalled disk had confirmed nothing for 3 s before. But the mate should have taken the WAN link within one.

**How it showed.** In a scripted history, a disk hung for a minute with a control record as its first unsynced change. In a site of two, none of the mate's writes was saved meanwhile. In a site of three, writes waited up to 3.7 s.

**Cause.** A server calls its disk [slow](one-slow-disk-stops-a-whole-site.md) only if a mate has synced the same changes quickly. But it sends nothing while a control record of its own is unsynced, so no mate could.
It went on pulsing as serving, and stayed a member. A presence follows a server's writes within seconds, so a quiet server often syncs such a record by itself.

**Fix.** While it may send nothing, it counts a mate's syncs instead. Three in a row during one of its own make it slow. Two would not do: on a shared array a change may wait for two syncs.
With five writes a second, the site of two now waits 1 to 3.7 s and fails none, and the site of three up to 1.6 s.

**Test.** `HungDiskHistoriesTest`. The random seeds slow no single disk, which is why they never met it.
