package dev.ratchet.ldap.feed;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.sync.Baseline;
import dev.ratchet.directory.sync.ChangedEntries;
import dev.ratchet.ldap.results.Matches;
import dev.ratchet.ldap.wire.BerWriter;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One pass of a {@link Feed}: the entries that are gone, and then those to store. */
final class FeedPass {
  private static final int UUIDS_A_MESSAGE = 1024;
  private static final int UUID_BYTES = 40;

  private final Directory directory;
  private final FeedView view;
  private final Function<Baseline, Delivery> deliveries;
  private final boolean refreshing;
  private final int sizeLimit;
  private Delivery delivery;
  private @Nullable ChangedEntries changes;
  private @Nullable Matches all;
  private List<List<UUID>> gone = List.of();
  private long[] present = {};
  private int goneSent;
  private int presentSent;
  private int entriesSent;

  /** Without {@code changes}, it sends the whole result. */
  FeedPass(
      Directory directory,
      FeedView view,
      Function<Baseline, Delivery> deliveries,
      @Nullable ChangedEntries changes,
      boolean refreshing,
      int sizeLimit)
      throws LDAPException {
    this.directory = directory;
    this.view = view;
    this.deliveries = deliveries;
    this.changes = changes;
    this.refreshing = refreshing;
    this.sizeLimit = sizeLimit;
    all = changes == null ? view.all() : null;
    delivery = deliveries.apply(changes == null ? Baseline.NOTHING : changes.baseline());
  }

  boolean whole() {
    return all != null;
  }

  boolean sentAny() {
    return goneSent + entriesSent > 0;
  }

  long heldBytes() {
    return (changes == null ? 0 : changes.heldBytes())
        + (all == null ? 0 : all.heldBytes())
        + delivery.heldBytes()
        + UUID_BYTES * gone.stream().mapToLong(List::size).sum()
        + (long) Long.BYTES * present.length;
  }

  /** Does a little work, and returns whether any is left. */
  boolean step(BerWriter out) throws LDAPException {
    if (changes instanceof ChangedEntries gathering) {
      if (!gathering.step()) {
        changes = null;
        take(gathering);
      }
    } else if (goneSent < gone.size()) {
      delivery.gone(gone.get(goneSent++), out);
    } else if (all instanceof Matches matches && !matches.done()) {
      send(matches.next(), out);
    } else if (presentSent < present.length) {
      // One that has left the result meanwhile is in the next pass.
      Entry entry = directory.get(present[presentSent++]);
      send(entry != null && view.content.includes(entry) ? entry : null, out);
    } else {
      return delivery.finish(out);
    }
    return true;
  }

  private void take(ChangedEntries gathered) throws LDAPException {
    if (!gathered.unknown()) {
      gone = gathered.gone(UUIDS_A_MESSAGE);
      present = gathered.present();
    } else if (refreshing) {
      all = view.all();
      delivery = deliveries.apply(new Baseline(0, gathered.baseline().displaced()));
    } else {
      throw Feed.refreshRequired("these changes cannot be listed one by one");
    }
  }

  private void send(@Nullable Entry entry, BerWriter out) throws LDAPException {
    if (entry != null) {
      if (entriesSent++ == sizeLimit) {
        throw new LDAPException(
            ResultCode.SIZE_LIMIT_EXCEEDED, "over " + sizeLimit + " entries match");
      }
      delivery.entry(entry, out);
    }
  }
}
