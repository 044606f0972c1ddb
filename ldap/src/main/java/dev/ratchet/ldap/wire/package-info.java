/**
 * LDAP messages as bytes (RFC 4511). Envelopes, binds and searches are read in place, because they
 * are nearly all of the traffic; the rest goes to the UnboundID SDK once its nesting is checked.
 */
package dev.ratchet.ldap.wire;
