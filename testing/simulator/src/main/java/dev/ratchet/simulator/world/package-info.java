/**
 * Simulated time, machines, disks and network behind the replication core's ports. One thread runs
 * it all, and every choice comes from one seeded generator.
 */
package dev.ratchet.simulator.world;
