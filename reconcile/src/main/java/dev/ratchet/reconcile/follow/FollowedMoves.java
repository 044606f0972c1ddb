package dev.ratchet.reconcile.follow;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.reconcile.api.Following.Places;
import dev.ratchet.reconcile.api.Following.Step;
import dev.ratchet.reconcile.api.Following.Steps;
import dev.ratchet.reconcile.api.Undo.EntryCopy;
import dev.ratchet.reconcile.plan.MovePlanner;
import dev.ratchet.reconcile.plan.MovePlanner.Move;
import dev.ratchet.reconcile.write.Undeletes;
import dev.ratchet.schema.Dn;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.Name;
import dev.ratchet.write.request.RdnRules;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;

/**
 * Has the {@link MovePlanner} order the adds, renames and deletes of a followed server that were
 * refused.
 */
public record FollowedMoves(Directory directory) {
  public Steps plan(Places places) {
    MovePlanner planner = new MovePlanner(directory);
    Map<Long, String> uuids = new HashMap<>();
    for (EntryCopy copy : places.entries()) {
      long id = idOf(copy.uuid());
      Name from = planner.nameOf(id);
      uuids.put(id, copy.uuid());
      if (!copy.dn().isEmpty()) {
        planner.add(new Move(id, from, wantedName(copy), false));
      } else if (from != null) {
        planner.add(new Move(id, from, null, false));
      }
    }
    return new Steps(
        planner.waves().stream()
            .flatMap(List::stream)
            .map(move -> new Step(Objects.requireNonNull(uuids.get(move.id())), move.spare()))
            .toList());
  }

  /** A copy has no parentUuid if its parent is the base, or is hidden on the old server. */
  private Name wantedName(EntryCopy copy) {
    Dn dn = Undeletes.dn(copy.dn());
    long parent =
        !copy.parentUuid().isEmpty()
            ? idOf(copy.parentUuid())
            : directory.get(dn.parent()) instanceof Entry above ? above.id() : EntryId.NONE;
    return RdnRules.of(parent, dn.rdn());
  }

  /** An entry that is yet to be added needs only an ID that no live one has. */
  private long idOf(String uuid) {
    UUID parsed = UUID.fromString(uuid);
    return directory.get(parsed) instanceof Entry live ? live.id() : EntryId.copied(parsed, 0);
  }
}
