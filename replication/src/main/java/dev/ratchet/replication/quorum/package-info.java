/** The few decisions that need the voters: ID pools, the voter set itself, and trimming. */
package dev.ratchet.replication.quorum;
