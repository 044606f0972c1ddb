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

  /**
   * Whether part of a message has come and the rest is on its way. It ends soon after the bytes
   * stop, or once the message has been posted.
   */
  boolean isArriving(long link);

  void close(long link);
}
