# A restarted archive opened a restored site

**Found by** a tester, who tried to break the archive's new judgement of each server.

**How it showed.** One of three sites was down. Another lost its WAN and had its disks put back, and the archive was restarted meanwhile. That site opened, and a deleted user signed in.

**Cause.** The pieces say what has reached every site, and that stands still while a site is away. What each server had held beyond it was only in memory.

**Fix.** While it stands still, the archive keeps the rest in `witness.held`. The file is not synced. If a power cut of the archive's own machine loses it, the archive knows only what the pieces say.

**Not chosen.** A server that the archive does not remember could be asked for every write that the archive has. After a power cut of everything, sites that each lack another's last writes might then wait for each other. That was weighed on paper.

**Test.** `ArchiveTest.alsoIfTheArchiveHasRestartedSince`. The simulator's archive keeps its memory through a stop, so it could not see this.
