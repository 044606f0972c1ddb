/** Commands that work on a running cluster, through its servers' admin interfaces. */
package dev.ratchet.cli.operator;
