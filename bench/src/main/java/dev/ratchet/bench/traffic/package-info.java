/** Counts what Ratchet servers send each other, from their metrics, by pair of sites. */
package dev.ratchet.bench.traffic;
