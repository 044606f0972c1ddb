/** Makes the directory of one moment from an archive. */
package dev.ratchet.archive.restore;
