package dev.ratchet.directory.apply;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.entry.BoundName;
import dev.ratchet.directory.entry.NameSpans;
import dev.ratchet.directory.index.Index;
import dev.ratchet.directory.index.StrayReferences;
import dev.ratchet.directory.index.UpperRdns;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.directory.tree.FormerNames;
import dev.ratchet.state.Row;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.state.change.Op;
import dev.ratchet.store.CachedStore;
import dev.ratchet.store.Ids;
import dev.ratchet.store.Keys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the entries that a batch leaves with other managers, owners or members by name, without
 * editing them. It reads the store as it is before the batch.
 */
final class AffectedReferrers {
  /** Clients' writes wait while these are read. */
  private static final int MAX_REFERRERS = 4096;

  private static final int MAX_NAMESAKES = 1024;

  private AffectedReferrers() {}

  /**
   * Null if they are too many, or cannot be listed.
   *
   * @param moved the entries whose shown names may change
   * @param reshapes whether an entry that the batch adds may be shown under another name. The
   *     values that waited for its own name then follow it there.
   */
  static long @Nullable [] of(
      PublishedState published, EncodedChanges changes, long[] moved, boolean reshapes) {
    CachedStore store = published.store();
    List<Index> indexes =
        published.catalog().ofNames().stream()
            .filter(index -> !index.ready() || !store.emptyIndexes().isEmpty(index.number()))
            .toList();
    List<byte[]> strays =
        store.emptyIndexes().isEmpty(Keys.BOUND_INDEX)
            ? List.of()
            : StrayReferences.terms(store, published.catalog().schema());
    if (indexes.isEmpty()
        && strays.isEmpty()
        && !published.anyDanglingName()
        && changes.referrers.size() == 0) {
      return new long[0];
    }
    // No index finds the values that lie below a container and name no entry.
    if (changes.heldNames.size() > EncodedChanges.FEW_DEPARTURES
        || changes.heldNames.stream()
            .anyMatch(op ->
                op.event() == Op.HeldName.Event.RENAME_OF_CONTAINER || movesValuesBelow(op, store))
        || (!changes.heldNames.isEmpty() && !UpperRdns.complete(published.catalog()))
        || !indexes.stream().allMatch(Index::ready)) {
      return null;
    }
    NameSpans spans = new NameSpans(store);
    changes.heldNames.forEach(op -> spans.add(op.name().normalizedRdn()));
    if (reshapes) {
      changes.namings.forEach(naming -> spans.add(naming.name().normalizedRdn()));
    }
    for (long id : moved) {
      spans.addFormer(id);
      if (changes.row(store, id) instanceof Row row) {
        spans.add(row.name().normalizedRdn());
      }
    }
    Ids found = new Ids();
    strays.forEach(term -> found.addAll(store.postings(term, 0, MAX_REFERRERS + 1)));
    // The values that are bound to these entries, and those that lie below them.
    List<byte[]> values = new ArrayList<>();
    if ((reshapes || changes.renamed.size() > 0)
        && !addBelow(spans, new FormerNames(store), values)) {
      return null;
    }
    Arrays.stream(moved).forEach(id -> values.add(BoundName.of(id).bytes()));
    for (Index index : indexes) {
      for (int i = 0; i < values.size() && found.size() <= MAX_REFERRERS; i++) {
        byte[] term = Keys.term(index.number(), values.get(i));
        found.addAll(store.postings(term, 0, MAX_REFERRERS + 1));
      }
      var _ = spans.collect(index, found, MAX_REFERRERS);
    }
    if (published.anyDanglingName()) {
      for (int i = 0; i < values.size() && found.size() <= MAX_REFERRERS; i++) {
        for (MemberKind kind : List.of(MemberKind.MEMBER, MemberKind.UNIQUE_MEMBER)) {
          byte[] term = Keys.memberNameTerm(kind, values.get(i));
          found.addAll(store.postings(term, 0, MAX_REFERRERS + 1));
        }
      }
      var _ =
          spans.collect(MemberKind.MEMBER, found, MAX_REFERRERS)
              && spans.collect(MemberKind.UNIQUE_MEMBER, found, MAX_REFERRERS);
    }
    if (found.size() > MAX_REFERRERS || changes.referrers.size() > EncodedChanges.FEW_DEPARTURES) {
      return null;
    }
    long[] live =
        Arrays.stream(found.sorted()).filter(id -> changes.row(store, id) != null).toArray();
    // After a crash, a client may have seen a value that this batch writes, but not the move.
    return new Ids().addAll(live).addAll(changes.referrers.toArray()).sorted();
  }

  /**
   * The values below a deleted entry show the name that its delete had seen. So a delete that has
   * raced a rename, or another delete under another name, moves them.
   */
  private static boolean movesValuesBelow(Op.HeldName op, CachedStore store) {
    if (op.event() != Op.HeldName.Event.DELETE) {
      return false;
    }
    return store.row(op.id()) instanceof Row live
        ? !live.name().equals(op.name())
        : new FormerNames(store)
            .of(op.id()).stream().anyMatch(was -> was.byDelete() && !was.name().equals(op.name()));
  }

  /**
   * Adds what the values below the names are indexed as. One that is bound below a deleted entry
   * has passed to a namesake. False if they cannot be listed.
   */
  private static boolean addBelow(NameSpans spans, FormerNames formerNames, List<byte[]> values) {
    int namesakes = 0;
    values.add(UpperRdns.tooDeep());
    for (byte[] rdn : spans.rdns()) {
      values.add(UpperRdns.below(rdn));
      for (long id : formerNames.deletedAs(rdn, MAX_NAMESAKES + 1)) {
        if (++namesakes > MAX_NAMESAKES
            || formerNames.hadChildren(id)
            || formerNames.of(id).stream()
                .anyMatch(was -> !Arrays.equals(was.name().normalizedRdn().getBytes(UTF_8), rdn))) {
          return false;
        }
        values.add(BoundName.of(id).bytes());
      }
    }
    return true;
  }
}
