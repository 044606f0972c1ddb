/** The command line of {@code ratchet bench} and {@code ratchet demo}. */
package dev.ratchet.bench.command;
