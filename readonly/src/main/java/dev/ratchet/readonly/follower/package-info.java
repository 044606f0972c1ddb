/** A read-only server: its copy of the directory, its few passwords, and its link to a source. */
package dev.ratchet.readonly.follower;
