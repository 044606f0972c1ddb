# Where a slow request's time went

## The problem

Trials of 0.5.0 had sign-ins of 0.6 to 15 s, and a histogram was all that they left. Each cause took another run with a profiler or a patched build.
A fleet's trial cannot be repeated like that, and an operator has only the one morning.

## What we built

A request carries a `Timeline`. Whoever hands it on names the next stage. One that is answered in its first turn takes the network thread's last reading of the clock,
so it costs one small object and no further reading. A write costs about eight readings, against tens of microseconds of other work.

| Question | Options | Chosen |
|---|---|---|
| How are stages recorded? | Flight Recorder's events begin and end on one thread, and its start takes longer than a server's. A tracing library makes several objects for each span. | A table of sums in the request, made only at its first wait. |
| The replication core has no clock. | Pass times through its ports. | It only tells each write what it waits for (`WriteProgress`), and the front end looks at the clock. |
| The longest wait is often in the socket, before the server has seen the request. | The length of the thread's last turn misses a thread that had no core. Receive timestamps need `recvmsg`, which Netty's TCP reads do not use. | `TCP_INFO` has the age of the newest input. It is asked only after 10 ms without a turn, when the thread was idle or is late anyway. |
| When did the collector pause? | Its notifications come on another thread, after the answer. | Network threads read its total at most once a millisecond. |
| What is logged? | A threshold of 20 ms logs every healthy write of a far site. A setting has to be found before the incident. | The worst of each operation in 5 s, if it is three times the mean. The metrics count all. |

## What it does not see

The time after the answer is made: the audit log's write, and the socket. A slow audit disk shows as `network_queue` of the requests behind.
A TLS handshake is no request. A page that a network thread reads itself counts as `work`.
