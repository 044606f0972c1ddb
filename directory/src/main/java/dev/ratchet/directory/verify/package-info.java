/** What an operator checks: conflicts to put right, and digests that compare servers. */
package dev.ratchet.directory.verify;
