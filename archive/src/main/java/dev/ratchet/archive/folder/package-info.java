/** An archive's files. See journal/archive.md. */
package dev.ratchet.archive.folder;
