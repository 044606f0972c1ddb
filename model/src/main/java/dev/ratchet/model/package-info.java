/** Values and contracts shared by the replication core, the directory and the LDAP front end. */
package dev.ratchet.model;
