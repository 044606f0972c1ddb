/** Plays histories on real servers, and judges each answer. Start with {@code Trial}. */
package dev.ratchet.reference.play;
