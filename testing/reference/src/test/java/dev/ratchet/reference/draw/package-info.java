/** Draws histories from seeds, and shrinks those that fail. */
package dev.ratchet.reference.draw;
