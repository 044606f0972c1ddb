/** How a serving site takes a large backlog in bulk. */
package dev.ratchet.replication.heal;
