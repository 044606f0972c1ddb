/**
 * Figures for large clusters: bytes, crossings and delays that follow from the protocol. Simulated
 * servers take no CPU time, and links have no bandwidth limit.
 */
package dev.ratchet.simulator.trial;
