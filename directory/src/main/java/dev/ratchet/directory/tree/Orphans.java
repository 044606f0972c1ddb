package dev.ratchet.directory.tree;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.index.LookAlikes;
import dev.ratchet.schema.Rdn;
import dev.ratchet.state.EntryState;
import dev.ratchet.state.Row;
import dev.ratchet.state.StateCodec;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.Name;
import dev.ratchet.store.CachedStore;
import dev.ratchet.store.Ids;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The children of LostAndFound. They come from many parents, so their names can clash again, or
 * look alike.
 */
final class Orphans {
  private static final UUID UUID_OF_CONTAINER =
      UUID.fromString("6c6f7374-616e-8466-af75-6e6400000002");

  /** The unmarked orphans, by the normal form of what their RDNs look like. */
  private final Map<String, List<Row>> byLook = new HashMap<>();

  private final NameClaims names;
  private final long[] ids;

  Orphans(CachedStore store, NameClaims names, Anomalies anomalies) {
    this.names = names;
    Ids found = new Ids();
    for (long suspect : anomalies.suspects()) {
      Row row = store.row(suspect);
      if (row == null) {
        names.children(suspect, child -> add(child, anomalies, found));
      } else if (names.inCycle(row)) {
        add(names.ancestry(row).rows().getLast(), anomalies, found);
      }
    }
    ids = found.sorted();
  }

  private boolean add(Row orphan, Anomalies anomalies, Ids found) {
    if (anomalies.hidden().hides(orphan.id())) {
      return true;
    }
    found.add(orphan.id());
    if (!orphan.marked()) {
      byLook.computeIfAbsent(look(orphan.name()), _ -> new ArrayList<>(1)).add(orphan);
    }
    return true;
  }

  /** The container's own record, which is the same on every server and is stored on none. */
  static Row container(DirectoryIdentity identity) {
    EntryState state = new EntryState();
    state.create(UUID_OF_CONTAINER, identity.foundedSeconds());
    state.modified(identity.foundedSeconds());
    state.rename(
        new Name(EntryId.BASE, "cn=LostAndFound", Tree.LOST_AND_FOUND), EntryState.IMPORTED);
    state.load("objectClass", List.of("top".getBytes(UTF_8), "ratchetContainer".getBytes(UTF_8)));
    state.load("cn", List.of("LostAndFound".getBytes(UTF_8)));
    state.load(
        "objectSid",
        List.of((identity.domainSid() + "-" + EntryId.LOST_AND_FOUND).getBytes(UTF_8)));
    return Objects.requireNonNull(Row.live(EntryId.LOST_AND_FOUND, StateCodec.encode(state)));
  }

  long[] ids() {
    return ids;
  }

  /** The orphan that is shown under this RDN. */
  @Nullable Row holder(Rdn rdn) {
    return byLook.getOrDefault(rdn.visible().normalized(), List.of()).stream()
        .filter(orphan -> names.isNamed(orphan.name(), rdn))
        .max(NameClaims.byNameStamp())
        .filter(orphan -> !loses(orphan))
        .orElse(null);
  }

  boolean loses(Row orphan) {
    return rivals(orphan.name())
        .max(NameClaims.byNameStamp())
        .filter(winner -> winner.id() != orphan.id())
        .isPresent();
  }

  /**
   * The orphans with this RDN, and those of other parents with one that looks like it. Look-alikes
   * of one parent were siblings before, and losing that parent changes nothing between them.
   */
  Stream<Row> rivals(Name name) {
    return byLook.getOrDefault(look(name), List.of()).stream()
        .filter(orphan ->
            orphan.parent() == name.parent()
                ? names.areRivals(orphan.name(), name)
                : names.areRivals(LookAlikes.visible(orphan.name()), LookAlikes.visible(name)));
  }

  private static String look(Name name) {
    return LookAlikes.visible(name).normalizedRdn();
  }
}
