/** The entries of one server: applying changes to them, reading and searching them. */
package dev.ratchet.directory;
