package dev.ratchet.ldap.feed;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.ldap.wire.BerWriter;
import java.util.List;
import java.util.UUID;

/**
 * For a client that keeps its entries by entryUUID, and so can take them in any order.
 *
 * @param held what the client has until the pass ends
 */
record PlainDelivery(FeedView view, FeedWriter writer, FeedCookie held, boolean refreshing)
    implements Delivery {
  PlainDelivery holding(FeedCookie other) {
    return new PlainDelivery(view, writer, other, refreshing);
  }

  @Override
  public void entry(Entry entry, BerWriter out) {
    if (view.read(entry) instanceof FeedView.Shown now) {
      writer.entry(entry.uuid(), now.entry().dnBytes(), now.attributes(), refreshing, out);
    }
  }

  @Override
  public void gone(List<UUID> uuids, BerWriter out) {
    writer.gone(uuids, held, out);
  }
}
