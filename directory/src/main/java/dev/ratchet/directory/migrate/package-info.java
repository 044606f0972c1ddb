/**
 * What is done about the data of earlier releases. {@link dev.ratchet.directory.migrate.Migrations}
 * lists it.
 */
package dev.ratchet.directory.migrate;
