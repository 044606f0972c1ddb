package dev.ratchet.cli.operator;

import com.unboundid.ldap.sdk.SearchResultEntry;
import dev.ratchet.admin.api.Undo.CopiedValues;
import dev.ratchet.admin.api.Undo.EntryCopy;
import dev.ratchet.admin.api.Undo.EntryOutcome;
import dev.ratchet.admin.api.Undo.EntryOutcomes;
import dev.ratchet.admin.api.Undo.Mirrored;
import dev.ratchet.admin.api.Wording;
import dev.ratchet.directory.storage.Ids;
import dev.ratchet.ldif.LiveImport;
import dev.ratchet.model.ByteReader;
import dev.ratchet.schema.Attr;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Gives the cluster what one {@link SyncSearch} brings, and keeps what it refuses for another try.
 */
final class Follower {
  private record Refused(EntryCopy copy, EntryOutcome outcome) {}

  private final OneServer.Session session;
  private final LiveImport rules;
  private final CopyBatch batch = new CopyBatch();

  /** By entryUUID. Only an entry's latest state is kept. */
  private final Map<String, Refused> refused = new LinkedHashMap<>();

  /** A hash of each entryUUID that came before the end of the refresh. */
  private @Nullable Ids seen = new Ids();

  private long changed;

  Follower(OneServer.Session session, LiveImport rules) {
    this.session = session;
    this.rules = rules;
  }

  void store(UUID uuid, SearchResultEntry entry) throws IOException {
    Map<Attr, List<byte[]>> attributes = rules.read(entry);
    if (attributes == null) {
      remove(uuid);
      return;
    }
    if (seen != null) {
      seen.add(hash(uuid));
    }
    List<CopiedValues> copied = new ArrayList<>();
    attributes.forEach(
        (attr, values) -> copied.add(CopiedValues.of(attr.name(), values, List.of())));
    add(new EntryCopy(uuid.toString(), entry.getDN(), "", copied));
  }

  void remove(UUID uuid) throws IOException {
    add(new EntryCopy(uuid.toString(), "", "", List.of()));
  }

  /**
   * Deletes what the old server did not send. Returns false if that freed a name for another entry:
   * the groups that were found equal may have held the deleted one, and must be compared again.
   */
  boolean endRefresh() throws IOException {
    flush();
    long[] sent = Objects.requireNonNull(seen).sorted();
    seen = null;
    List<UUID> extra = new ArrayList<>();
    try (var in = new DataInputStream(new BufferedInputStream(session.stream("foreign-uuids")))) {
      for (byte[] bytes = in.readNBytes(16); bytes.length > 0; bytes = in.readNBytes(16)) {
        ByteReader halves = new ByteReader(bytes);
        UUID uuid = new UUID(halves.fixed64(), halves.fixed64());
        if (!Ids.contains(sent, hash(uuid))) {
          extra.add(uuid);
        }
      }
    }
    for (UUID uuid : extra.reversed()) {
      remove(uuid);
    }
    flush();
    return !retry();
  }

  /** Sends the refused entries again for as long as that helps, and returns whether it did. */
  boolean retry() throws IOException {
    int atFirst = refused.size();
    for (int before = Integer.MAX_VALUE; refused.size() < before; ) {
      before = refused.size();
      for (Refused each : List.copyOf(refused.values())) {
        add(each.copy);
      }
      flush();
    }
    return refused.size() < atFirst;
  }

  void flush() throws IOException {
    List<EntryCopy> copies = batch.take();
    if (copies.isEmpty()) {
      return;
    }
    List<EntryOutcome> outcomes =
        session.post("mirror", new Mirrored(copies), EntryOutcomes.class).outcomes();
    for (int i = 0; i < copies.size(); i++) {
      EntryOutcome outcome = outcomes.get(i);
      changed += outcome.done().isEmpty() ? 0 : 1;
      if (outcome.problem().isEmpty()) {
        refused.remove(copies.get(i).uuid());
      } else {
        refused.put(copies.get(i).uuid(), new Refused(copies.get(i), outcome));
      }
    }
  }

  long changed() {
    return changed;
  }

  /** A line for each entry that differs from the old server's. */
  List<String> problems() {
    return refused.values().stream()
        .map(each -> Wording.safe(each.outcome.dn() + ": " + each.outcome.problem()))
        .toList();
  }

  private void add(EntryCopy copy) throws IOException {
    if (batch.add(copy)) {
      flush();
    }
  }

  private static long hash(UUID uuid) {
    return (uuid.getMostSignificantBits() * 0x9E3779B97F4A7C15L + uuid.getLeastSignificantBits())
        >>> 1;
  }
}
