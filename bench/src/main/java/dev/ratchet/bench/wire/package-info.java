/**
 * A non-blocking LDAP client that costs far less than a server: requests are encoded straight into
 * a reused buffer, and responses are read where they lie.
 */
package dev.ratchet.bench.wire;
