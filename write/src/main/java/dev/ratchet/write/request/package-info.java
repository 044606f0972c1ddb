/**
 * What a caller hands to the write path and gets back, with the checks that need no stored entry.
 */
package dev.ratchet.write.request;
