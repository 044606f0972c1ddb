package dev.ratchet.peer;

import dev.ratchet.replication.wire.Message;

/** Where links report. Calls come from network threads, in order per link, and must not block. */
public interface LinkEvents {
  /** The far end drew the nonce for this link alone. */
  void opened(long link, long nonce);

  void received(long link, Message message);

  /** The dialled server shares the secret, but no format. The link is closed next. */
  default void metOtherRelease(long link) {}

  /** Also for a dial that failed, but not for a link that the replica closed itself. */
  void closed(long link);

  /** That peer refuses links, because this server's address leads it to another. */
  void displaced(String peer);
}
