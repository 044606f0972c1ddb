/** The {@code ratchet} command: its entry point, and the subcommands that no other module owns. */
package dev.ratchet.cli;
