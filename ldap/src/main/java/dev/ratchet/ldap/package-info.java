/**
 * The LDAPv3 front end: sockets, TLS, framing, controls and the order of a connection's requests.
 * What an operation means is decided by the directory and security modules.
 */
package dev.ratchet.ldap;
