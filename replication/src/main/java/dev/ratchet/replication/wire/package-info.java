/** The messages between replicas, and their encoding. */
package dev.ratchet.replication.wire;
