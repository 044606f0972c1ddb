/** A client's write and a client's session: the second copy, the sequencer, and session waits. */
package dev.ratchet.replication.write;
