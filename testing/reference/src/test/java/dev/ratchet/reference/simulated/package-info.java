/** The real write path above the simulator's cores. Start with {@code SimulatedSeed}. */
package dev.ratchet.reference.simulated;
