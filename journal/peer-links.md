# One pinned certificate, BoringSSL, and a seed copy that corrupted files

**Status:** partly replaced by [Taking trust away from a running cluster](rotating-the-secret.md) and [One transfer for layers and seeds](one-transfer.md).

**Problem.** Peers need mutual TLS, a clone must join with no operator step, and all of it lies on
the path from a revert to serving, in a cold JVM.

**Options.**
- A certificate per server, issued at start from the cluster's authority. Every clone would need the
  authority's key anyway, so it adds no security, and it puts Bouncy Castle and a key generation on
  the start-up path. Not built.
- Every server presents the authority's own certificate and pins it (chosen). There is no key store,
  no path validation and no expiry, which matters with clocks a day off. A certificate issued for
  LDAPS cannot pose as a peer. The price: one server's access cannot be revoked alone.

BoringSSL was chosen over the JDK's TLS for bulk speed without measuring the JDK. It keeps its random
state per thread, so a new event loop per run is all that a token change needs.

**Measured** (cold JVM without an AOT cache, a busy shared machine, 16 runs): loading the secret
97-131 ms, native libraries and Netty's classes 323-516 ms, listening 95-142 ms, the probe of the own
address 58-86 ms. The libraries can load on a spare thread. A 1 GiB copy over loopback, both ends in
one process: 419-1,191 MB/s.

**A bug that the unit test missed.** The 40 MB test copy always matched, but 4 of 9 copies of 1 GiB
differed from their source, with no error. The file writer read Netty slices on its own thread, and a
slice shares one internal cursor with the buffer that the event loop is still filling. The event loop
now hands over a private `ByteBuffer` view; 16 of 16 copies then matched. Compare the bytes in every
speed measurement.
