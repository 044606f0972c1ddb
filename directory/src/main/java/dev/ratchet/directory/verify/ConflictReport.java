package dev.ratchet.directory.verify;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.index.Catalog;
import dev.ratchet.directory.index.Index;
import dev.ratchet.directory.search.Access;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Domain;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Types;
import dev.ratchet.schema.View;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.Removals;
import dev.ratchet.store.Family;
import dev.ratchet.store.Ids;
import dev.ratchet.store.Keys;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What an operator may have to put right after both sides of a partition have written. There may be
 * many, and large, so entries are read only as each stream is consumed.
 */
public final class ConflictReport {
  /** An entry under a marked name, and the one that has its plain name, if any still does. */
  public record Conflict(Entry loser, @Nullable Entry winner) {}

  /** Entries that share a value which should be unique. */
  public record Clash(String attribute, String value, List<Entry> entries) {}

  @SuppressWarnings("ArrayRecordComponent") // They are never compared.
  private record Term(byte[] key, Ids holders) {}

  private static final long[] NO_IDS = {};

  private ConflictReport() {}

  public static Stream<Conflict> conflicts(Directory directory) {
    return entries(directory, directory.published().tree().conflicted())
        .map(loser ->
            new Conflict(
                loser, directory.get(loser.dn().parent().child(Dn.of(loser.name().rdn()).rdn()))));
  }

  /** The entries directly under LostAndFound. */
  public static Stream<Entry> orphans(Directory directory) {
    return entries(directory, directory.children(EntryId.LOST_AND_FOUND, Integer.MAX_VALUE));
  }

  /** How many entries have lost their name, their parent, or both. */
  public static long displaced(Directory directory) {
    return Stream.concat(conflicts(directory).map(Conflict::loser), orphans(directory))
        .mapToLong(Entry::id)
        .distinct()
        .count();
  }

  /** Reads the whole uidNumber index and every posixGroup. */
  public static Stream<Clash> numberClashes(Directory directory) {
    Index classes =
        Objects.requireNonNull(directory.published().catalog().ready(Types.OBJECT_CLASS, false));
    byte[] groups =
        Keys.term(classes.number(), Types.OBJECT_CLASS.normalize("posixGroup".getBytes(UTF_8)));
    return Stream.concat(
        clashes(directory, Types.UID_NUMBER, null),
        clashes(directory, Types.GID_NUMBER, directory.published().store().term(groups)));
  }

  private static Stream<Clash> clashes(
      Directory directory, AttributeType type, long @Nullable [] among) {
    int index = Objects.requireNonNull(directory.published().catalog().ready(type, false)).number();
    return shared(directory, index, among, _ -> NO_IDS).stream()
        .flatMap(term ->
            among(
                directory,
                term.holders.toArray(),
                type,
                value -> Arrays.equals(Keys.term(index, value), term.key)));
  }

  /**
   * The entries that share a sAMAccountName or a userPrincipalName, be it stored or taken from a
   * uid. Reads the whole index of all three.
   */
  public static Stream<Clash> signInClashes(Directory directory) {
    Catalog catalog = directory.published().catalog();
    int uids = Objects.requireNonNull(catalog.ready(Types.UID, false)).number();
    List<Term> ofUids = shared(directory, uids, null, _ -> NO_IDS);
    return Stream.of(View.ACCOUNT_NAME, View.PRINCIPAL_NAME)
        .flatMap(view -> {
          AttributeType type = view.attr(directory.schema()).type();
          Function<String, long[]> byUid =
              name ->
                  (view == View.ACCOUNT_NAME ? name : Domain.localPart(name, directory.base()))
                          instanceof String uid
                      ? directory
                          .published()
                          .store()
                          .term(Keys.term(uids, Types.UID.prepare(uid.getBytes(UTF_8))))
                      : NO_IDS;
          List<Term> stored =
              catalog.ready(type, false) instanceof Index index
                  ? shared(directory, index.number(), null, byUid)
                  : List.of();
          return Stream.concat(ofUids.stream(), stored.stream())
              .flatMap(term -> among(directory, term.holders.sorted(), type, _ -> true));
        });
  }

  /** The terms of an index that have several holders, counting the {@code others} of each value. */
  private static List<Term> shared(
      Directory directory, int index, long @Nullable [] among, Function<String, long[]> others) {
    List<Term> terms = new ArrayList<>();
    Runnable dropLastUnlessShared =
        () -> {
          if (!terms.isEmpty() && terms.getLast().holders.sorted().length < 2) {
            terms.removeLast();
          }
        };
    directory
        .published()
        .store()
        .database()
        .sweep(
            Family.INDEX,
            Keys.index(index),
            Keys.index(index + 1),
            at -> {
              byte[] key = at.key();
              if (among == null || Ids.contains(among, Keys.lastNumber(key))) {
                byte[] term = Keys.termOf(key);
                if (terms.isEmpty() || !Arrays.equals(terms.getLast().key, term)) {
                  dropLastUnlessShared.run();
                  int start = Keys.INDEX_NUMBER_BYTES;
                  String value = new String(term, start, term.length - start - 1, UTF_8);
                  terms.add(new Term(term, new Ids().addAll(others.apply(value))));
                }
                terms.getLast().holders.add(Keys.lastNumber(key));
              }
              return true;
            });
    dropLastUnlessShared.run();
    return terms;
  }

  /** Reads the whole index of each type, or every entry if it has none. */
  public static Stream<Clash> uniqueClashes(Directory directory, Set<AttributeType> types) {
    return types.stream()
        .flatMap(type ->
            directory.published().catalog().ready(type, false) != null
                ? clashes(directory, type, null)
                : among(directory, suspects(directory, type), type, _ -> true));
  }

  /** The entries that have a value with the same hash as another. */
  private static long[] suspects(Directory directory, AttributeType type) {
    Map<Long, Long> firstHolders = new HashMap<>();
    Ids suspects = new Ids();
    Cursor all =
        directory.search(
            Objects.requireNonNull(directory.get(EntryId.BASE)),
            Scope.SUBTREE,
            new Filter.Present(type.attr()),
            Access.ALL);
    while (!all.done()) {
      if (all.next() instanceof Entry entry) {
        for (byte[] value : entry.values(type.attr())) {
          if (firstHolders.putIfAbsent(Removals.hash(type.prepare(value)), entry.id())
              instanceof Long first) {
            suspects.addAll(new long[] {first, entry.id()});
          }
        }
      }
    }
    return suspects.sorted();
  }

  /** {@code wanted} is given each value in its prepared form. */
  private static Stream<Clash> among(
      Directory directory, long[] ids, AttributeType type, Predicate<byte[]> wanted) {
    Map<ByteBuffer, Clash> byValue = new LinkedHashMap<>();
    entries(directory, ids)
        .forEach(entry -> {
          for (byte[] value : entry.values(type.attr())) {
            if (wanted.test(type.prepare(value))) {
              byValue
                  .computeIfAbsent(
                      ByteBuffer.wrap(type.prepare(value)),
                      _ -> new Clash(type.name(), new String(value, UTF_8), new ArrayList<>()))
                  .entries
                  .add(entry);
            }
          }
        });
    return byValue.values().stream().filter(clash -> clash.entries.size() > 1);
  }

  private static Stream<Entry> entries(Directory directory, long[] ids) {
    return LongStream.of(ids).mapToObj(directory::get).flatMap(Stream::ofNullable);
  }
}
