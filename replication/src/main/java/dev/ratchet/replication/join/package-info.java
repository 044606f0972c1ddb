/** How a run comes to serve: the gate, and the copy that replaces a disk too old to catch up. */
package dev.ratchet.replication.join;
