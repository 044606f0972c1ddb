/** Everything unpredictable that a replica needs, and what it reports about itself. */
package dev.ratchet.replication.port;
