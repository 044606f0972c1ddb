# No server gave a backup when every disk was full

**Found by** a model, testing real servers with full disks.

**How it showed.** With two sites and every disk below `min-free-space`, each server refused `backup` and `export`, and said to ask another.

**Cause.** [An earlier fix](backup-of-a-full-site-lacks-saved-writes.md) refused on every full disk, without asking whether any server had more.

**Fix.** A full server asks the others. It gives the copy if every site answers, every disk is full, and no server has all that it has and more. If two sites each hold writes that the other could not take, each gives a copy of its own, as during a cut.

**Test.** `FullDiskCopyTest.ifEveryDiskIsFullAServerWithTheLastWritesGivesACopy`.
