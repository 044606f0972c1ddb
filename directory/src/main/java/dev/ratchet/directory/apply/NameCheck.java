package dev.ratchet.directory.apply;

import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.directory.tree.Anomalies;
import dev.ratchet.model.ByteReader;
import dev.ratchet.state.Row;
import dev.ratchet.state.StateCodec;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.store.Database;
import dev.ratchet.store.Family;
import dev.ratchet.store.Ids;
import dev.ratchet.store.Keys;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The part of a batch that reads the store: who else claims a name, and who has children. Both are
 * nearly always answered by a filter in memory.
 */
final class NameCheck {
  /** Past this, as in a catch-up, it is cheaper to assume the worst than to read each entry. */
  private static final int MAX_ENTRIES_READ = 512;

  private static final int MANY_NAMES = 512;

  /** For each claimed name that deleted entries have had, the claims of the live ones. */
  final Map<ByteBuffer, byte[]> liveClaims = new HashMap<>();

  private final PublishedState published;
  private final Database database;
  private final EncodedChanges changes;
  private final List<byte[]> contested = new ArrayList<>();
  private final Ids suspects = new Ids();

  NameCheck(PublishedState published, EncodedChanges changes) {
    this.published = published;
    this.changes = changes;
    database = published.store().database();
  }

  /** Notes the anomalies, and says whether the batch could change where other entries are shown. */
  boolean run() {
    if (changes.namedEdits.stream()
        .anyMatch(named -> NameKeys.isDangling(named.edit().kind(), named.state()))) {
      published.anyDanglingName = true;
    }
    long[] created = changes.created.sorted();
    findRivals(created);
    findSuspects(created);
    contested.forEach(name -> published.anomalies().contest(name, changes.writes));
    for (long id : suspects.sorted()) {
      published.anomalies().suspect(id, changes.writes);
    }
    return changes.marked.size() > 0
        || !changes.hidden.isEmpty()
        || !contested.isEmpty()
        || suspects.size() > 0
        || mayAffectOthers(changes.renamed)
        || mayAffectOthers(changes.deleted);
  }

  /**
   * Whether any of these childless entries is remembered as a parent, or is an orphan or a rival
   * for a name. An anomaly can last for years, so it must not make unrelated writes costly.
   */
  private boolean mayAffectOthers(Ids leaving) {
    Anomalies anomalies = published.anomalies();
    if (!anomalies.none() && leaving.size() > MAX_ENTRIES_READ) {
      return true;
    }
    for (int i = 0; i < leaving.size(); i++) {
      long id = leaving.get(i);
      if (published.tree().remembersParent(id)
          || (!anomalies.none()
              && published.store().row(id) instanceof Row row
              && anomalies.involve(row.name()))) {
        return true;
      }
    }
    return false;
  }

  private void findRivals(long[] created) {
    List<EncodedChanges.Claim> claims = changes.claims;
    List<byte[]> names = claims.stream().map(EncodedChanges.Claim::nameKey).toList();
    List<byte[]> stored =
        names.size() < MANY_NAMES
            ? names.stream().map(published.store()::name).toList()
            : database.names(names);
    for (int i = 0; i < claims.size(); ) {
      byte[] name = names.get(i);
      Ids claimants = new Ids().read(new ByteReader(stored.get(i)));
      while (i < claims.size() && Arrays.equals(names.get(i), name)) {
        claimants.add(claims.get(i++).id());
      }
      long[] ids = claimants.sorted();
      long[] live =
          ids.length == 1 ? ids : Arrays.stream(ids).filter(id -> lives(id, created)).toArray();
      if (live.length > 1) {
        contested.add(name);
      }
      if (live.length > 0 && live.length < ids.length) {
        liveClaims.put(ByteBuffer.wrap(name), Ids.encode(live));
      }
    }
  }

  private void findSuspects(long[] created) {
    Ids newParents = new Ids();
    changes.claims.forEach(claim -> newParents.add(claim.parent()));
    long[] parents = newParents.sorted();
    for (long parent : parents) {
      if (parent != EntryId.NONE && (!lives(parent, created) || wasDeleted(parent))) {
        suspects.add(parent);
      }
    }
    long[] leaving = changes.leaving();
    if (leaving.length > 0) {
      // A child that came before its parent has made that a suspect already.
      long[] older = Ids.without(leaving, changes.newEntries());
      suspects.addAll(database.parentsAmong(older)).addAll(Ids.intersect(leaving, parents));
    }
  }

  /** Another server's add of such an entry does not bring it back. */
  private boolean wasDeleted(long id) {
    return changes.row(published.store(), id) == null
        && StateCodec.decode(database.get(Family.ENTRIES, Keys.number(id))).deleted();
  }

  private boolean lives(long id, long[] created) {
    return Ids.contains(created, id) || changes.row(published.store(), id) != null;
  }
}
