package dev.ratchet.directory.apply;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.index.IdSet;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.directory.tree.Tree;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Rdn;
import dev.ratchet.state.Row;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.state.change.Name;
import dev.ratchet.state.change.Op;
import dev.ratchet.state.change.Removals;
import dev.ratchet.store.CachedStore;
import dev.ratchet.store.Family;
import dev.ratchet.store.Ids;
import dev.ratchet.store.Keys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the groups whose member lists a batch changes without editing them, by renaming, moving or
 * deleting a member or one of its ancestors. The {@link AffectedReferrers} are added to them, and
 * so are the entries that move with an ancestor. It reads the store as it is before the batch.
 */
final class AffectedGroups {
  /** Clients' writes wait while these are read. */
  private static final int MAX_DESCENDANTS = 1024;

  private static final int MANY_ROWS = 512;

  private final PublishedState published;

  private final EncodedChanges changes;
  private final IdSet visited = new IdSet();
  private final Ids groups = new Ids();
  private @Nullable Map<Long, List<Name>> namesGiven;

  private AffectedGroups(PublishedState published, EncodedChanges changes) {
    this.published = published;
    this.changes = changes;
  }

  /**
   * In order, or null if too many entries move to read them all.
   *
   * @param reshapes whether the batch may change the names of entries that it does not touch
   */
  static long @Nullable [] of(PublishedState published, EncodedChanges changes, boolean reshapes) {
    int departures = changes.renamed.size() + changes.deleted.size();
    int reads =
        Math.max(changes.vacated.size(), departures + (reshapes ? changes.claims.size() : 0));
    return reads > EncodedChanges.FEW_DEPARTURES
        ? null
        : new AffectedGroups(published, changes)
            .find(
                reshapes,
                DisplacedEntries.of(published, changes, reshapes, /* partlyHeld= */ false));
  }

  private long @Nullable [] find(boolean reshapes, long[] displaced) {
    Ids moved = new Ids().addAll(changes.renamed.toArray()).addAll(changes.deleted.toArray());
    int max = moved.size() + MAX_DESCENDANTS;
    if (reshapes) {
      addRivals(moved.addAll(changes.marked.toArray()));
    }
    int tops = moved.addAll(displaced).size();
    for (int i = 0; i < moved.size() && moved.size() <= max; i++) {
      long id = moved.get(i);
      if (visited.add(id) && (reshapes || Ids.contains(displaced, id))) {
        published.tree().names().children(id, child -> moved.add(child.id()).size() <= max);
      }
    }
    if (moved.size() > max) {
      return null;
    }
    for (int i = tops; i < moved.size(); i++) {
      groups.add(moved.get(i));
    }
    addGroupsOf(moved.sorted());
    // After a crash, a client may have seen a link that this batch makes, but not the move.
    for (int i = 0; i < changes.links.size(); i += 2) {
      if (reshapes || visited.contains(changes.links.get(i + 1))) {
        groups.add(changes.links.get(i));
      }
    }
    long[] referrers = AffectedReferrers.of(published, changes, moved.sorted(), reshapes);
    return referrers != null && addHoldersOfTexts() ? groups.addAll(referrers).sorted() : null;
  }

  /**
   * What the batch itself adds has no row yet. Many rows are read side by side, as from a cold
   * disk.
   */
  private void addGroupsOf(long[] ids) {
    long[] born = changes.newEntries();
    LongStream stored = Arrays.stream(ids).filter(id -> !Ids.contains(born, id));
    (ids.length < MANY_ROWS ? stored : stored.parallel())
        .mapToObj(id -> changes.row(published.store(), id))
        .filter(Objects::nonNull)
        .map(row -> row.groups(null))
        .toList()
        .forEach(groups::addAll);
  }

  /** A member value that is text ends when its DN is vacated. False if a DN is not known here. */
  private boolean addHoldersOfTexts() {
    if (changes.vacated.isEmpty() || !published.anyDanglingName()) {
      return true;
    }
    changes.namedEdits.forEach(named -> groups.add(named.group()));
    for (Op.Vacate vacate : changes.vacated) {
      byte[] dn = vacatedDn(vacate);
      if (dn == null) {
        return false;
      }
      for (MemberKind kind : List.of(MemberKind.MEMBER, MemberKind.UNIQUE_MEMBER)) {
        groups.addAll(published.store().term(Keys.memberNameTerm(kind, dn)));
      }
    }
    return true;
  }

  /** The operation has only a hash. The DN is the entry's own, or one that this batch gave it. */
  private byte @Nullable [] vacatedDn(Op.Vacate vacate) {
    Tree tree = published.tree();
    Stream<Dn> before = Stream.ofNullable(tree.find(vacate.id())).map(found -> found.place().dn());
    Stream<Dn> meanwhile =
        Stream.of(vacate.id())
            .flatMap(id -> namesGiven().getOrDefault(id, List.of()).stream())
            .flatMap(name ->
                Stream.ofNullable(tree.find(name.parent()))
                    .map(parent -> parent.place().dn().child(Rdn.of(name.rdn()))));
    return Stream.concat(before, meanwhile)
        .map(dn -> dn.normalized().getBytes(UTF_8))
        .filter(dn -> Removals.hash(dn) == vacate.dnHash())
        .findFirst()
        .orElse(null);
  }

  /** Every name that the batch gives to each entry. It is seldom needed. */
  private Map<Long, List<Name>> namesGiven() {
    if (namesGiven == null) {
      namesGiven = new HashMap<>();
      for (EncodedChanges.Naming naming : changes.namings) {
        namesGiven.computeIfAbsent(naming.id(), _ -> new ArrayList<>()).add(naming.name());
      }
    }
    return namesGiven;
  }

  /** Those who may win or lose a name as the batch's entries take or leave it. */
  private void addRivals(Ids moved) {
    CachedStore store = published.store();
    List<byte[]> names = new ArrayList<>();
    changes.claims.forEach(claim -> names.add(claim.nameKey()));
    for (long id : moved.toArray()) {
      if (changes.row(store, id) instanceof Row row) {
        names.add(Keys.name(row.parent(), row.name().normalizedRdn()));
      }
    }
    long[] own = moved.sorted();
    for (byte[] name : names) {
      for (long id : Ids.decode(store.database().get(Family.NAMES, name))) {
        if (!Ids.contains(own, id)) {
          moved.add(id);
        }
      }
    }
    moved.addAll(published.tree().derivedChildren(EntryId.LOST_AND_FOUND));
  }
}
