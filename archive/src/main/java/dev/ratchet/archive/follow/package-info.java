/** The process that keeps an archive's folder in step with the cluster. */
package dev.ratchet.archive.follow;
