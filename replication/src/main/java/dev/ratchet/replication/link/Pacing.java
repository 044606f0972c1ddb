package dev.ratchet.replication.link;

import dev.ratchet.replication.wire.Message.Changes;

/** What admission needs to know of this server's site. */
public interface Pacing {
  /** The round trip that a change waits for its copy in another site, or 0 if it does not wait. */
  long offSiteMillis();

  /** Whether that round trip is so long that the site's own copies are made in its shadow. */
  boolean hasSlack();

  /** Whether the tree brings every change in time, so that the ring need only confirm it. */
  default boolean goesByTree() {
    return hasSlack() || (isPaced() && offSiteMillis() > 0);
  }

  /** The least time between two sends that a client waits for. */
  long pauseMillis();

  /** Whether the root paces the site's rounds, so that what no round needs should wait. */
  boolean isPaced();

  /** A USN that is shown here and awaited from the rest of the site, or {@code Long.MAX_VALUE}. */
  long laggingUsn();

  /** A peer's message has added the journal's changes after a USN. */
  void admitted(Peer sender, Changes message, long afterUsn);

  /** A message that a client waits for has brought nothing new. */
  void repeated(Peer sender);

  /** Part of a backlog has entered the site, and the other servers are to keep up with it. */
  void backlogEntered();
}
