/** Runs the production replication core as a whole cluster, in one thread, from one seed. */
package dev.ratchet.simulator;
