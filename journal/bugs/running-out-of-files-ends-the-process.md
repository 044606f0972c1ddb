# Running out of descriptors ended the process

**Found by.** A model, in stress testing of unchanged 0.4.0 servers.

**How it showed.** With just a few descriptors free, the server ended with "another server is using".

**Cause.** `DataDirectory` kept its lock if the step after it failed, and the next try met that lock. `PinnedDirectory` lost a descriptor in the same
way.

**Fix.** Both close what they opened on any failure. The thread that watches the disk also outlives an error in listing a directory.

**Test.** `FewDescriptorsTest`.
