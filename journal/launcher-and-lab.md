# The launcher and the lab

## One jar, replaced by rename
A rebuild must not hurt servers that run from the previous build. A JVM opens the jars on a class
path lazily, so with `lib/*.jar` a running server could load a class from a newer build hours
later. Options: a directory for each build behind a symbolic link (needs garbage collection, and
links survive some copies badly), or one shaded jar that the JVM holds open. We took the jar. Native
libraries lie beside it, so no start unpacks RocksDB's into /tmp.

There is no Maven wrapper, because it fixes a download address. `./ratchet` asks for Maven instead.

## What a snapshot is
Copying a running server's directory gives a torn copy, which tests re-seeding and not a revert. The
lab stops every thread (SIGSTOP, then waits until /proc shows each one stopped), copies, and
resumes. The pause is visible to the cluster as a frozen witness, so it must be short: table files
and sealed journal segments are hard-linked. A table that is still being written is not immutable,
and a link to it would keep growing inside the snapshot; /proc/PID/fd says which those are.

The first servers of a small lab get real copies. With links, a script that damages a table file on
one server to test recovery would damage all of them at once.

## The verb's own start-up counts
`lab revert` is inside the main number for anyone who times it from outside. It took 0.33 s before
doing anything. The guess was JVM start-up, but a start-up cache changed nothing: picocli is
compiled for Java 5, which the cache does not archive, and it then reflects over all 13 verbs. The
plain forms of `revert`, `clone` and `start` now skip it. Its start-up cache is trained on a revert. The
copy is made while the killed process is torn down (110 ms), and the old disk is deleted after the start.

The verb also took 300 ms to exit after it had started the server. A JVM waits that long for
threads in native code, and the thread that waits for a child process is one. The server is now
started through a shell that exits at once, so no child is left after the start.
