/** Real servers but for the replication core, and the clients that talk to them. */
package dev.ratchet.reference.server;
