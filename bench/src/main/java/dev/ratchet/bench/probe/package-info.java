/** Measurements made with plain LDAP requests beside a load, and the check that follows it. */
package dev.ratchet.bench.probe;
