/** Copies a peer's data to a server that is empty or too far behind. */
package dev.ratchet.transfer.seed;
