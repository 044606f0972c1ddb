/** What an archive and a server say to each other. */
package dev.ratchet.archive.wire;
