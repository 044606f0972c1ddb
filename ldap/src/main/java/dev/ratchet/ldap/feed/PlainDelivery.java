package dev.ratchet.ldap.feed;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.ldap.wire.BerWriter;
import java.util.List;
import java.util.UUID;

/**
 * For a client that keeps its entries by entryUUID, and so can take them in any order.
 *
 * @param held what the client has until the round ends
 */
record PlainDelivery(FeedWriter writer, FeedCookie held, boolean refreshing) implements Delivery {
  @Override
  public void entry(Entry entry, BerWriter out) {
    writer.entry(entry.uuid(), entry.dnBytes(), writer.shown(entry), refreshing, out);
  }

  @Override
  public void gone(List<UUID> uuids, BerWriter out) {
    writer.gone(uuids, held, out);
  }
}
