package dev.ratchet.replication.port;

import dev.ratchet.replication.wire.Message;

/**
 * Ordered, authenticated links between replicas, each carrying messages both ways. The host posts
 * {@code Replica.opened} for a link that was dialled or accepted, then {@code received} for each
 * message, and {@code closed} when it fails, also when a dial fails. The core bounds what it
 * queues.
 */
public interface Network {
  /** Starts a dial and returns the link's number, which no other link of this run has. */
  long connect(String address);

  /** Queues a message. One for a link that has closed is dropped. */
  void send(long link, Message message, boolean betweenSites);

  /** Ends a burst of sends. */
  void flush();

  void close(long link);
}
