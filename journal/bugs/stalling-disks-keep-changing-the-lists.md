# Stalling disks keep changing the lists

**Found by** the simulator, with the seed 71050018. A model traced it.

**How it shows.** Some 40 servers with no clients keep writing lists of witnesses and members, so their journals are never equal at one moment. The slewed clocks are not the cause: the first heal, before any slewing, already took 59.8 s.

**Cause.** In that seed one sync in 640 stalls for 512 ms, on every disk. A sync of over 500 ms makes a server [call its disk slow](one-slow-disk-stops-a-whole-site.md) for 2 s or more. Those that it witnesses then change their lists, and change them back, and the site drops it and adds it again.
Each of these records is a sync on all 40 servers, so each stall brings about the next.

| The same seed | First heal |
|---|---|
| As it is, which drops a member after 1.6 s | 59.8 s |
| With the default of 3 s | 25.4 s |
| With the default size of a backlog, in place of one change | Over 37 s, when we stopped it |
| With no disk ever called slow | 7.9 s, and the seed passes with 13 lists of members in all |

**Open.** Two changes would damp it: a disk is slow only after a second long sync, or a server that was slow is taken back only after a wait that grows. The first leaves a site leaning on a disk that hangs. The second is a new timer for every server that recovers, which wants trials at scale. We built neither.
It takes dozens of disks that all stall for half a second, each at its own moments, and real servers have not shown it.

**Test.** None. The figures are for the core of `37e5c204`, where `./ratchet simulate --seed 71050018` takes minutes.

On the core of `ad250889`, the seed 91001778 fails with the same notices in its trace: 35 servers whose disks are called slow in turn. It was the only failure among 7,500 new seeds.
