/**
 * A cluster of ordinary server processes on one machine, and a mock of their hypervisor: it
 * snapshots, reverts, clones, pauses and partitions them from outside. All of a lab's state is in
 * its directory, so any number of programs can drive it. Linux only.
 */
package dev.ratchet.lab;
