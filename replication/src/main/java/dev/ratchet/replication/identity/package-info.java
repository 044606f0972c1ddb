/** Who a run is: its invocation ID, whether it is suspect, and when it must end. */
package dev.ratchet.replication.identity;
