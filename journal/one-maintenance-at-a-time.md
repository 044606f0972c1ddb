# One maintenance at a time

**The lock.** A run locks its progress file, which the kernel frees when it dies. That misses a run from another directory or machine, so a run also claims every server that answers, every 3 s.
A claim is in memory and lasts 30 s. A run waits for another's claim instead of failing at once, because a revert to a memory snapshot brings back the claim of the run that took it.
A run that is paused for longer loses its claims, and notices before its next wave.

**The command.** `setsid` and a signal to the group would be the shortest way to end it, but ssh and sudo then have no terminal to ask on. A walk of the descendants misses orphans.
So each run of a command has an ID in its environment, and its processes are those with that ID and their descendants. The progress file has the ID, so `--resume` ends what is left.
For SIGKILL, a shell waits on a pipe from the JVM, and starts the same code when that closes. A command that succeeds may leave a daemon behind, such as a server that it has started.
