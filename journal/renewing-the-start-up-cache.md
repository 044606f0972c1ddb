# A start-up cache on another JDK

## The problem

A cache fits only the JDK build that made it, and nearly every installation has another. The JVM passed over it in silence. A small server's start then took 3.3 to 3.6 s of CPU, against 1.1 to 1.3.
The JVM also takes a cache that was made from another jar, and runs the old classes.

## Options

| Option | Verdict |
|---|---|
| Turn on the JVM's own warning | It reaches only the log, mends nothing, and misses the changed jar. |
| Ship a JDK in the package | Every security update of Java would need a release. |
| Record during a real run | The cache is written at a clean exit, which it delays, and a revert has none. |
| Train in the package's installer | It misses later updates of Java, and the archive. |
| **The launcher checks, and the server trains once it serves** | No start waits. It took 100 s at the lowest priority on a busy host, with OpenJDK 25.0.2 for a build by Temurin 25.0.3. |

The check compares the JDK's `release` file and the jar's time with the build's record, and starts no program. Only if they differ does it take a checksum, so a copy that lost its times keeps its caches.

The training is the build's own, so a production machine runs three small servers on loopback for that time. They are the first to be killed if memory runs out.
The commands' caches are not renewed: root must not run classes from a file that the server's user can write.
