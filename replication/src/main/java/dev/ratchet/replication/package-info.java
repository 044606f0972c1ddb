/**
 * The replication core. It has no threads, sockets, files or clocks: {@link
 * dev.ratchet.replication.Replica} takes events and acts through the ports, so that a simulator
 * runs the same code as a server.
 */
package dev.ratchet.replication;
