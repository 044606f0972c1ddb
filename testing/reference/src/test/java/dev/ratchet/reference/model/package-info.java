/**
 * What the manual says that clients see, given the writes that their server has. It uses nothing of
 * the product. Start with {@code Model}.
 */
package dev.ratchet.reference.model;
