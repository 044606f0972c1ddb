/**
 * Turns a client's request into a stamped change. A request is prepared on the caller's thread,
 * then checked on the replica's thread against the applied entries plus the journal's unapplied
 * tail.
 */
package dev.ratchet.write;
