/** A change's way through one server: batched, sealed, made durable, and shown. */
package dev.ratchet.replication.log;
