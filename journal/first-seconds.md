# The first seconds of serving, at 40M entries

**Problem.** Sign-in p99 through a revert had been measured only at 10M entries, on one machine, with five writes a second. We ran it
at 40M, and gave the reverted server all its clients at the moment that it opened. They waited for seconds.

**Method.** Three servers with 4 cores, 8 GB, a heap of 3 GB and `cache-size = 3G`, over StartTLS. One generator loads two of them, and
another, with 128 reading and 128 writing sessions, loads the third. The third is reverted with an empty page cache, and later the second is killed.
In a *flip*, the second generator's fallback is cut as soon as the port opens. Otherwise its sessions come back over 15 s.

The flips ran before a server at its gate stopped holding up its site's reads, and the gradual returns after.
[Performance](serving-figures-to-0.5.0.md#sign-ins-through-a-revert-and-a-kill) has the runs.

## On separate machines, the cores run out first

The machines were virtual, on hosts so busy that they withheld up to half of the CPU time, and their network is a tunnel that uses
the same cores. At 2,500 uniform reads a second, a server spent 0.8 core in the disk pool, 0.45 on the network threads and 0.9 on the tunnel. That is 300 µs
in the pool for a read that takes 45 to 60 µs in a tight loop. The profile is flat: `pread` 14%, then unpacking, `memcpy`, `malloc` and RocksDB's index searches.
Every step seems to miss the processor's caches. So 5,000 reads and 3,000 writes a second do not fit in four such cores, and sign-ins fail.

We looked for a cheaper cold read. Variants took turns every 4 s in one load of 3,000 reads a second, on two servers.

| | Cores in the LDAP threads | Median second's sign-in p99, ms |
|---|---|---|
| The pool as it is | 1.47 | 56 |
| A pool that reuses the thread that finished last | 1.57 | 72 |
| That, and entries' blocks stay out of RocksDB's cache | 1.54 | 56 |
| Reads on the network threads | 1.31 | 60 |
| That, and the blocks stay out | 1.29 | 48 |
| `malloc` on huge pages (one server against another) | the same | |

The hand-off is a ninth of the cost, and nothing else moved it, so the pool stays as it is. These were throw-away switches, with no commit.

What was waste, and is gone:
- A sign-in's third request read the user's name from the disk, though its first had just found the entry. It now takes the same guess as the bind.
- Weighing a request parsed its session token as BER, and so threw an exception for each cold read and each write: 5% of the network threads' time.
- The scrub read each table, of up to 100 MB, at the disk's full speed and rested afterwards. It now reads 256 kB at a time, past the page cache. Its own gain was not measured.
- Reading ahead took the machine's memory for its own, whatever other programs used.

## The flip is slow because the code is interpreted

On a quiet machine, with no limit on memory or disk, the flip still gave a worst 5 s of 3.1 to 5.0 s, and the queue took 15 to 25 s to drain. It does not
depend on the size: 2M entries on one 8-core machine show it too, and settle at 2 to 20 ms. In the first 2 s, 91% of the network threads' Java time was in the interpreter.
Thousands of methods become hot at once, there is one thread of the quick compiler, and it shares the cores with everything that waits for it.

The first second's sign-in p99 at 5,000 reads a second, on two such machines. Identical runs gave 1.4 to 3.4 s, so only large differences count.

| | Seconds |
|---|---|
| As it is | 2.3; 2.9 |
| 8 threads in the disk pool, so that it cannot crowd out the compiler | 2.7; 3.9 |
| No pool | 4.0; 3.7 |
| A start-up cache trained with cold reads and 256 TLS sessions | 2.5; 2.7 |
| The optimising compiler stays off the idle policy while it has work ("Fill the cache on four threads, and keep the compiler out while it has work", since undone) | The same: 2.3; 2.9 against 2.2; 2.9 |
| Nine compiler threads | 1.9; 2.9 |
| Six, and thresholds that ignore the queue's length (`Tier3LoadFeedback=100`) | 1.6; 2.3 |
| Six, no replayed profiles, and higher thresholds for the optimising compiler | 1.4; 2.4 |
| The quick compiler alone | 1.3; 1.4 |

We had expected the pool and the training to matter. No flag comes near the target, and the better ones rest on two runs, so none was taken. What would
mend it is a start-up cache that holds compiled code, which Java 25 does not have, or clients that come back gradually.

The second works. With the sessions coming back over 15 s, the first second's p99 was 148 and 142 ms, and later seconds' 4 to 43. So the HAProxy recipe
now has `slowstart`, though we did not time it through HAProxy. On the separate machines, even a failover to a warm server cost 0.3 to 1.1 s, for some 400 TLS handshakes at once.
We did not separate the generator's share of that from the server's.

## Beside OpenLDAP, just after a start

With 1M entries, the cache warmer rested nine tenths of the time until a client missed, and had one thread for the entries. Clients that came after 5 s
found it cold: 15,000, 43,000 and 97,000 searches a second in their first three spells of 2 s. Its threads already run only on idle cores, so the rests are gone and there are four of them.
With the rests gone, two runs gave 73,000 and 23,000 in the first spell, on a noisy machine. The rest of the ramp is the compiler's, as above.
[Performance](serving-figures-to-0.5.0.md#reads-beside-openldap-and-389-ds) has the ratios, which miss their targets.

With 10M entries in 2 GB we are no faster than OpenLDAP, although its files are six times as large. That disk answered from its host's memory, so both were
probably bound by the cores or by the client; we did not profile it. A miss costs us an index seek and the unpacking of two blocks, and costs it a few page faults.
