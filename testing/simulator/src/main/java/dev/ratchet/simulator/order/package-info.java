/** Races plain and conditional writes, and checks that one order explains what clients saw. */
package dev.ratchet.simulator.order;
