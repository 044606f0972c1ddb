/**
 * The import. Entries are spooled in segments as they come, member names are resolved once all are
 * known, and each segment and each index then becomes table files that are moved into the store.
 */
package dev.ratchet.directory.load;
