/** Searches of {@code cn=changelog}, in the form of draft-good-ldap-changelog. */
package dev.ratchet.ldap.changelog;
