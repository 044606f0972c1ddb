/** What a journal amounts to: its vector, lineage, servers, voters and claims. */
package dev.ratchet.replication.ledger;
