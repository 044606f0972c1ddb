/**
 * The wiring of one server process. A {@link dev.ratchet.server.Server} is a series of runs; each
 * run opens the disk, the store and the peer port afresh, and drives one replica on one thread.
 */
package dev.ratchet.server;
