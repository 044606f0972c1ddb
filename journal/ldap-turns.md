# One token read a turn, and one read at a time on a connection

**Problem.** The token has to be read between receiving a request and answering it. A read costs about 5 µs, and a whole
warm search about 5 µs pipelined, so one read a request would halve the rate. And a session must not go backward even when
its requests are pipelined, while a long search must not starve anyone.

**The token.** Socket events only mark a connection ready. After each round of I/O the network thread reads the token once and
serves the ready connections; completions from other threads come in by the same door. So the rule holds by construction, in
one method. The read is 5-7% of the threads' time with one request in flight on each of 64 connections, 11% with a new
connection for each bind, and about 1% pipelined. Queueing the turn as an ordinary Netty task was rejected on paper: a task
that queues itself again keeps the thread from its sockets.

**Order.** Three designs were considered, and only the last was built.
- Everything concurrent, as in OpenLDAP. A pipelined read may then miss the write before it.
- Strictly one request at a time. Simple, but a scan then blocks a client that shares one connection among its sign-ins.
- Reads wait for earlier updates, and a long search takes turns with later requests in slices, never beside them. Entries reach
  the wire in the order in which they were read. Paged and sorted searches keep IDs and read each entry again, so a later page
  cannot be older than the session's own write.

The price: a read behind a write on one connection waits for the witness, and pipelined updates of one entry go one at a time.

**Bugs on the way.** The first version gave a long search its next slice as soon as the last was sent, so waiting requests never
started; the overtaking test caught it. Reading the code later showed that a large sort could wait for ever for memory that only
it could free.

**Scans beside sign-ins.** 1M entries, 4 cores, 32 unindexed scans at once, a busy shared machine, one run: flat-out sign-ins
were 62,000/s against 75,000-87,000 without, and at 10,000 reads/s the sign-in p99 was 9 ms.
