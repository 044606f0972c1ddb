/** Random search: each seed draws a cluster, its hardware, a workload and a series of faults. */
package dev.ratchet.simulator.explore;
