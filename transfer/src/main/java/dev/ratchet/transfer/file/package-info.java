/** The one way in which files pass between servers, be they layers or a seed. */
package dev.ratchet.transfer.file;
