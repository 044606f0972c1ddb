/** The values that a journal holds, and their encoding. */
package dev.ratchet.replication.record;
