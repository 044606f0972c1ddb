/** The connection between a read-only server and a full one, and all that they say on it. */
package dev.ratchet.readonly.link;
