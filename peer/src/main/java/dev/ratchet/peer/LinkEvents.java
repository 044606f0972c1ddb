package dev.ratchet.peer;

import dev.ratchet.replication.wire.Message;

/** Where links report. Calls come from network threads, in order per link, and must not block. */
public interface LinkEvents {
  void opened(long link);

  void received(long link, Message message);

  /** Also for a dial that failed, but not for a link that the replica closed itself. */
  void closed(long link);
}
