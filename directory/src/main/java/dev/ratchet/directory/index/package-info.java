/** Which indexes exist, which keys an entry has in them, and sets of IDs read back from them. */
package dev.ratchet.directory.index;
