# epoll, not io_uring; BoringSSL, not the JDK

**Problem.** With one request in flight on each connection, 55% of a search is kernel time, most of it `send`. With a new TLS
connection for each sign-in, the handshake is nearly everything. Commit `45f0367` has all the variants behind system properties.

Method: 1M entries, a warm cache, 4 pinned cores, `bench speed` with 64 sessions, a busy shared machine. The variants ran in turn.

| Per second | epoll (chosen) | io_uring |
|---|---|---|
| Searches, four runs | 281,000-325,000 | 258,000-293,000 |
| Pipelined, two runs | 694,000; 890,000 | 703,000; 719,000 |
| Sign-ins on a new connection, two runs | 30,000; 40,000 | 46,000; 49,000 |

The guess was that batched submission would cut the kernel's share. It did not: on loopback the cost is TCP and waking the client,
not entering the kernel. io_uring won on new connections, where the server was not saturated and epoll was already at four times
OpenLDAP's 8,000. Many container runtimes forbid it, so it would have been a second path to keep.

| StartTLS sign-ins, P-256, two runs | Per second | Server µs each |
|---|---|---|
| The JDK | 4,550; 4,580 | 790 |
| BoringSSL with Netty's defaults | 6,250; 6,750 | 530 |
| Without delegated tasks or certificate compression (chosen) | 7,430; 7,670 | 465 |
| The same without X25519MLKEM768 | 7,910; 9,780 | 375 |
| OpenLDAP, between those runs | 3,370-4,800 | 560-800 |

The post-quantum key exchange stays, at a fifth of the handshake: these connections carry passwords that may be in use for years.

BoringSSL takes a key that belongs to another certificate and fails only at the handshake, which would break every client in the
middle of a renewal. Each new pair is therefore tried with a handshake in memory.

**No gain: huge pages** (a wrong conclusion: see `cost-of-a-search.md`). Half of a pipelined search was memory misses in the entry cache. With the cache and heap on huge pages the
cost was 6.0-6.4 µs a search against 6.3, perhaps because the host backs the guest with small ones.
