/** A simulated cluster with its checkers, which histories, random faults and trials all drive. */
package dev.ratchet.simulator.cluster;
