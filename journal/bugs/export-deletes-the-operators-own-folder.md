# An export deleted a folder of the operator's

**Found by** a model, trying to break the fix that clears up after killed commands, on real processes. That fix had brought the bug in, and no release has it.

**How it showed.** A data directory was moved aside to `/var/tmp/ratchet-export/data`. `export --data` deleted it, and then failed to read it.

**Cause.** A folder counted as a killed command's if its name began with `ratchet-export` and it had a child called `data`. Those are the names that an operator picks too. The free lock proved nothing, because taking it made the lock file.

**Fix.** The child is called `scratch-that-ratchet-may-delete`. A narrower pattern for the folder's name was rejected: `ratchet-export2027` looks just like a random suffix.

**Test.** `EndedCommandTest.anExportLeavesTheOperatorsOwnFoldersAlone`.
