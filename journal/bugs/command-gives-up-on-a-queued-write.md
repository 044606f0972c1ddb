# Command gives up on a queued write

**Found by.** A model found it, reading the code.

**How it showed.** A write may queue for a slow WAN for 60 s. After 30 s a command or the console would say "too busy", and the write could then be saved.

**Cause.** Operators' writes were awaited with the time limit of a question to the replica.

**Fix.** They wait for the write's own outcome, which has its own limit. The console waits five minutes for a change, as the commands do.

**Test.** `ReplicasTest` covers the wait. No test queues a command's write for 30 s.
