# Damage before an archive's backup makes that backup unusable

**Found by** a model that read the code.

A damaged piece refused moments after the next backup, if both lay in one joined file.

**Cause.** A joined file can be read only from its beginning.

**Fix.** Each start begins a new file. Files that 0.8.0 joined stay as they are.

**Test.** `ArchiveTest.aBackupNeedsNoFileWithEarlierPieces`.
