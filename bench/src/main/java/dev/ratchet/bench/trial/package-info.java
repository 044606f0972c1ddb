/** Scenarios in which a lab plays the host: it reverts, clones, kills and cuts off under load. */
package dev.ratchet.bench.trial;
