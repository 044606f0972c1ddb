package dev.ratchet.readonly.follower;

import dev.ratchet.readonly.link.Link;
import dev.ratchet.readonly.link.Messages;

/** A link to a full server that has said how it stands to this server's copy. */
record Contact(Link link, String address, String site, Messages.Comparison comparison)
    implements AutoCloseable {
  @Override
  public void close() {
    link.closeOnceAnswered();
  }
}
