package dev.ratchet.directory.verify;

import dev.ratchet.directory.apply.NameKeys;
import dev.ratchet.directory.index.Catalog;
import dev.ratchet.directory.index.Index;
import dev.ratchet.directory.index.PieceCheck;
import dev.ratchet.directory.index.Postings;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.state.Ber;
import dev.ratchet.state.NamedMember;
import dev.ratchet.state.Row;
import dev.ratchet.state.RowSummaries;
import dev.ratchet.state.SharedRecord;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.store.CachedStore;
import dev.ratchet.store.Database;
import dev.ratchet.store.Family;
import dev.ratchet.store.Ids;
import dev.ratchet.store.Keys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Checks against an entry's stored record what this server answers its clients from: the cache, the
 * remembered names of parents, the name index, the kept member lists, the index keys and the
 * substring lists.
 *
 * <p>The result is the entry's <i>faults</i>: bytes that say what is shown amiss, so that servers
 * which are wrong in different ways differ too. A sound server has none. Stale keys are no fault,
 * since every read checks its candidates against their records.
 */
final class DerivedState {
  /** So many IDs take their turn with the substring indexes together, since they share lists. */
  private static final int NEIGHBOURS = 256;

  private final PublishedState published;
  private final CachedStore store;
  private final LongPredicate groupLives;
  private final LongPredicate withKeys;

  /** {@code withKeys} picks the entries whose index keys are looked up. */
  DerivedState(PublishedState published, LongPredicate groupLives, LongPredicate withKeys) {
    this.published = published;
    this.groupLives = groupLives;
    this.withKeys = withKeys;
    store = published.store();
  }

  private static byte[] nameKey(Row row) {
    return Keys.name(row.parent(), row.name().normalizedRdn());
  }

  /** For each of some neighbouring entries, the claims to its name that are quick to find. */
  List<byte[]> claims(List<Row> rows) {
    List<byte[]> keys = rows.stream().map(DerivedState::nameKey).toList();
    List<byte[]> claims = new ArrayList<>(store.database().base().getAll(Family.NAMES, keys));
    int[] late =
        IntStream.range(0, rows.size()).filter(i -> lacks(claims.get(i), rows.get(i))).toArray();
    if (late.length > 0) {
      Database near =
          store.database().around(Arrays.stream(late).mapToLong(i -> rows.get(i).id()).toArray());
      List<byte[]> above = near.names(Arrays.stream(late).mapToObj(keys::get).toList());
      for (int i = 0; i < late.length; i++) {
        claims.set(late[i], above.get(i));
      }
    }
    return claims;
  }

  /**
   * A change may have overtaken the caller's reads, so a fault counts only if it is found again.
   *
   * @param row null if the entry is not live
   * @param claims its {@link #claims}, which mostly spare asking every layer
   */
  byte[] faults(long id, @Nullable Row row, byte[] claims) {
    byte[] faults =
        find(id, row, claims).length == 0
            ? Database.NONE
            : published.betweenBatches(() -> find(id, store.uncachedRow(id), Database.NONE));
    if (row != null && row.isGroup()) {
      for (MemberKind kind : MemberKind.values()) {
        if (kind.namesEntries()) {
          faults = Keys.join(faults, published.memberLists().wronglyKept(id, kind));
        }
      }
      faults = Keys.join(faults, published.memberLists().wronglyKeptUids(id, () -> storedUids(id)));
      faults = Keys.join(faults, unindexedMembers(id));
    }
    return faults;
  }

  private List<byte[]> storedUids(long group) {
    List<byte[]> uids = new ArrayList<>();
    namedMembers(
        group,
        (key, value) -> {
          if (Keys.kindOf(key) == MemberKind.MEMBER_UID) {
            uids.add(value);
          }
        });
    return uids;
  }

  /** The keys of the members by name whose filter would not find the group. */
  private byte[] unindexedMembers(long group) {
    Predicate<byte[]> unindexed = key -> !finds(Keys.termOf(NameKeys.posting(key)), group);
    List<byte[]> suspects = new ArrayList<>();
    namedMembers(
        group,
        (key, _) -> {
          if (withKeys.test(Keys.hash(key)) && unindexed.test(key)) {
            suspects.add(key);
          }
        });
    ByteWriter faults = new ByteWriter(0);
    for (byte[] key : suspects) {
      if (published.betweenBatches(
          () -> unindexed.test(key) && isMember(key) && store.uncachedRow(group) != null)) {
        faults.bytes(key);
      }
    }
    return faults.toArray();
  }

  private boolean isMember(byte[] key) {
    byte[] stored = store.database().get(Family.NAMES, key);
    return stored.length > 0 && NamedMember.decode(stored).present();
  }

  /** Visits the key and the value of each that is not removed. */
  private void namedMembers(long group, BiConsumer<byte[], byte[]> visitor) {
    store
        .database()
        .scanNames(
            Keys.namedMembers(group),
            at -> {
              NamedMember member = NamedMember.decode(at.value());
              if (member.present()) {
                visitor.accept(at.key(), member.value());
              }
              return true;
            });
  }

  /** Those of some neighbouring entries that a substring search would miss, in order. */
  long[] missedBySubstrings(List<Row> rows) {
    List<Row> sample = rows.stream().filter(row -> withKeys.test(row.id() / NEIGHBOURS)).toList();
    long[] suspects = unlisted(sample);
    return suspects.length == 0
        ? suspects
        : published.betweenBatches(() ->
            unlisted(
                Arrays.stream(suspects)
                    .mapToObj(store::uncachedRow)
                    .filter(Objects::nonNull)
                    .toList()));
  }

  private long[] unlisted(List<Row> rows) {
    Catalog catalog = published.catalog();
    long[] unlisted = PieceCheck.unlisted(store.database(), catalog, rows);
    // A rebuilt index takes the old one's place without a batch.
    return catalog.equals(published.catalog()) ? unlisted : new long[0];
  }

  private byte[] find(long id, @Nullable Row row, byte[] claims) {
    ByteWriter faults = new ByteWriter(0);
    checkCachedRecord(id, row, faults);
    if (row != null) {
      published.tree().misremembered(row).forEach(faults::bytes);
      checkName(row, claims, faults);
      if (withKeys.test(id)) {
        checkListing(row, faults);
        terms(row).stream().filter(term -> !finds(term, id)).forEach(faults::bytes);
      }
    }
    return faults.toArray();
  }

  private void checkCachedRecord(long id, @Nullable Row row, ByteWriter faults) {
    if (store.cachedRecord(id) instanceof byte[] cached
        && (row == null || !Arrays.equals(cached, row.bytes()))) {
      compare(shared(Row.live(id, cached)), shared(row), faults);
    }
    if (store.summaries().cachedPage(RowSummaries.firstOfPage(id)) instanceof byte[] page) {
      compare(summary(RowSummaries.find(page, id)), summary(row), faults);
    }
  }

  private static void compare(byte[] shown, byte[] stored, ByteWriter faults) {
    if (!Arrays.equals(shown, stored)) {
      faults.bytes(shown);
    }
  }

  private byte[] shared(@Nullable Row row) {
    ByteWriter out = new ByteWriter();
    if (row != null) {
      SharedRecord.write(row, groupLives, out);
    }
    return out.toArray();
  }

  private byte[] summary(@Nullable Row row) {
    ByteWriter out = new ByteWriter();
    if (row != null) {
      row.name().write(out.flag(row.marked()));
      memberTerms(row).forEach(out::bytes);
    }
    return out.toArray();
  }

  private void checkName(Row row, byte[] claims, ByteWriter faults) {
    byte[] key = nameKey(row);
    if ((lacks(claims, row) && lacks(store.database().get(Family.NAMES, key), row))
        || (store.cachedName(key) instanceof byte[] cached && lacks(cached, row))) {
      faults.bytes(key);
    }
  }

  private static boolean lacks(byte[] claims, Row row) {
    return !Ids.contains(Ids.decode(claims), row.id());
  }

  /** A listing of children passes over the layers that do not name the parent. */
  private void checkListing(Row row, ByteWriter faults) {
    if (store.database().widening(row.id()).stream().noneMatch(part -> lists(part, row))) {
      faults.fixed64(row.parent());
    }
  }

  private static boolean lists(Database part, Row row) {
    byte[] key = nameKey(row);
    boolean[] listed = {false};
    part.scanNames(
        key,
        at -> {
          listed[0] = Arrays.equals(at.key(), key) && !lacks(at.value(), row);
          return false;
        });
    return listed[0];
  }

  /** Those by which an equality filter, or a listing of one of its groups, must find the entry. */
  private List<byte[]> terms(Row row) {
    List<byte[]> terms = memberTerms(row);
    terms.add(Keys.uuidTerm(row.uuid()));
    Catalog catalog = published.catalog();
    byte[] ber = row.bytes();
    for (int at = row.attributesOffset(); at < row.attributesEnd(); at = Ber.end(ber, at)) {
      AttributeType type = catalog.attr(ber, at).type();
      if (catalog.ready(type, false) instanceof Index index) {
        Ber.values(ber, at).stream()
            .map(type::prepare)
            .filter(value -> Postings.covers(type, value))
            .forEach(value -> terms.add(Keys.term(index.number(), value)));
      }
    }
    return terms;
  }

  private List<byte[]> memberTerms(Row row) {
    List<byte[]> terms = new ArrayList<>();
    for (MemberKind kind : MemberKind.values()) {
      Arrays.stream(row.groups(kind))
          .filter(groupLives)
          .forEach(group -> terms.add(Keys.membersTerm(group, kind)));
    }
    return terms;
  }

  private boolean finds(byte[] term, long id) {
    return store.database().widening(id).stream()
            .anyMatch(part -> Ids.contains(part.postings(term, id, 1), id))
        && !store.cachedTermLacks(term, id);
  }
}
