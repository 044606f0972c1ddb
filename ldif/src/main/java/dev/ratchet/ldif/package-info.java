/** Moving a directory in and out: LDIF import and export, and the readers of schema files. */
package dev.ratchet.ldif;
