/** One named checker for each promise and one for liveness, and the envelope in which they hold. */
package dev.ratchet.simulator.check;
