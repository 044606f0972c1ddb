package dev.ratchet.write;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.BusyEntryException;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.recycle.RecycleBin;
import dev.ratchet.model.Write;
import dev.ratchet.schema.Rdn;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.Name;
import dev.ratchet.state.change.Op;
import dev.ratchet.state.change.Provenance;
import dev.ratchet.write.request.JointPart;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.RdnRules;
import dev.ratchet.write.request.Refusal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Edits, renames, deletes and undeletes several entries in one change. Only the state after all of
 * that is checked, so they can exchange names, numbers and unique values in any way.
 */
final class JointOperation implements WriteOperation {
  private final Directory directory;
  private final Reads reads;
  private final Map<Long, JointEntry> entries = new LinkedHashMap<>();
  private final Deletes deletes;
  private final UniqueValues unique;

  JointOperation(ParsedWrite.Joint joint, WriteJob job, Reads reads) throws LDAPException {
    this.reads = reads;
    directory = reads.directory();
    deletes = new Deletes(reads, job.guard().author(), null);
    for (JointPart part : joint.parts()) {
      JointEntry entry = new JointEntry(part, job.guard().forPart(part.asWrite()), reads);
      job.options().requester().hold(entry.before.storedBytes());
      if (entries.put(part.id(), entry) != null) {
        throw Refusal.of(ResultCode.PROTOCOL_ERROR, part.dn() + " is named twice");
      }
    }
    Set<List<Object>> names = new HashSet<>();
    for (JointEntry entry : entries.values()) {
      if (entry.part.fate() == JointPart.Fate.GOES) {
        requireLeaf(entry.before);
        deletes.add(entry.before);
      } else if (entry.part.name() instanceof Name name) {
        requireWayToTop(entry, name);
        if (entry.claimsName()) {
          requireFree(entry.before.id(), name, names);
        }
      }
    }
    requireClaimsFree();
    unique =
        UniqueValues.claimedBy(
            directory, entries.values().stream().flatMap(entry -> entry.gains.stream()).toList());
  }

  private boolean leaves(long id) {
    return entries.get(id) instanceof JointEntry entry
        && (entry.part.fate() == JointPart.Fate.GOES || entry.part.name() != null);
  }

  private void requireLeaf(Entry entry) throws Refusal {
    reads.dependOn(ReadKey.children(entry.id()));
    if (!Arrays.stream(directory.children(entry.id(), entries.size() + 1)).allMatch(this::leaves)) {
      throw Refusal.of(ResultCode.NOT_ALLOWED_ON_NONLEAF, "it has entries below it");
    }
  }

  /**
   * All the entries above its new name must be live afterwards, and none may be the entry itself.
   */
  private void requireWayToTop(JointEntry entry, Name name) throws Refusal {
    int levels = 0;
    long at = name.parent();
    while (at != EntryId.BASE && at != EntryId.CONFIG && at != EntryId.LOST_AND_FOUND) {
      reads.dependOn(ReadKey.place(at));
      JointPart above = entries.get(at) instanceof JointEntry other ? other.part : null;
      if (at == entry.before.id() || ++levels > RdnRules.MAX_LEVELS) {
        throw Refusal.of(ResultCode.UNWILLING_TO_PERFORM, "its parent lies below it");
      } else if (above != null && above.name() instanceof Name given) {
        at = given.parent();
      } else if (!leaves(at) && directory.get(at) instanceof Entry live) {
        at = live.parentId();
      } else {
        throw Refusal.of(ResultCode.UNWILLING_TO_PERFORM, "its parent is deleted");
      }
    }
    levels += directory.base().size() + 1;
    if (levels > entry.before.dn().size()
        && levels + (entry.part.fate() == JointPart.Fate.STAYS ? entry.before.height() : 0)
            > RdnRules.MAX_LEVELS) {
      throw Refusal.of(
          ResultCode.UNWILLING_TO_PERFORM,
          "the move would give an entry a name of more than " + RdnRules.MAX_LEVELS + " levels");
    }
  }

  /** The losers of a conflict do not hold a name, and are marked when its winner leaves. */
  private void requireFree(long id, Name name, Set<List<Object>> given) throws Refusal {
    Rdn rdn = Rdn.of(name.rdn());
    boolean isTaken = !given.add(List.of(name.parent(), RecycleBin.keyOf(rdn, directory)));
    for (Rdn spelling : RdnRules.spellings(rdn, directory.schema())) {
      reads.dependOn(ReadKey.name(name.parent(), spelling.normalized()));
      for (Entry holder : directory.holders(RdnRules.of(name.parent(), spelling))) {
        reads.dependOn(ReadKey.place(holder.id()));
        if (holder.place().hidden()) {
          throw Refusal.of(ResultCode.BUSY, BusyEntryException.BEING_DELETED);
        }
        isTaken |= holder.id() != id && !holder.conflicted() && !leaves(holder.id());
      }
    }
    if (isTaken) {
      throw Refusal.of(ResultCode.ENTRY_ALREADY_EXISTS, "");
    }
  }

  /**
   * A value that an entry has already is let through, so that a clash from a cut blocks nothing.
   */
  private void requireClaimsFree() throws Refusal {
    Map<Claim.Key, List<Claim>> held = new HashMap<>();
    for (JointEntry entry : entries.values()) {
      entry.claims.forEach(
          claim -> held.computeIfAbsent(claim.key(), _ -> new ArrayList<>(1)).add(claim));
    }
    for (JointEntry entry : entries.values()) {
      for (Claim gain : entry.gains) {
        List<Claim> inChange = new ArrayList<>(held.getOrDefault(gain.key(), List.of()));
        inChange.remove(gain);
        if (inChange.stream().anyMatch(other -> other.source().clashesWith(gain.source()))
            || !Arrays.stream(gain.holders(directory)).allMatch(entries::containsKey)) {
          throw Refusal.of(ResultCode.CONSTRAINT_VIOLATION, gain.refusal());
        } else if (gain.number() != null) {
          reads.dependOn(ReadKey.number(gain.key().type(), gain.value()));
        }
      }
    }
  }

  @Override
  public long lastRival(Unshown unshown) {
    return Math.max(
        unique.lastRival(unshown),
        unshown.lastWith(
            op -> entries.get(op.id()) instanceof JointEntry entry && entry.isOutdatedBy(op)));
  }

  @Override
  public @Nullable Entry target() {
    return null;
  }

  @Override
  public Plan plan(@Nullable Entry current, @Nullable PendingEntry pending) {
    long seen = entries.values().stream().mapToLong(entry -> entry.seenVersion).max().orElse(0);
    return new Plan(entries.values().iterator().next().before, List.of(), List.of(), seen);
  }

  @Override
  public long versionToPass() {
    return deletes.seenVersion();
  }

  @Override
  public List<Provenance.Overwritten> overwritten(Plan plan) {
    List<Provenance.Overwritten> overwritten = new ArrayList<>();
    int position = deletes.ops().size();
    for (JointEntry entry : entries.values()) {
      position = entry.describe(position, overwritten);
    }
    return overwritten;
  }

  @Override
  public List<Op> ops(List<Edit> edits, Write.Draft draft, long number) throws Refusal {
    List<Op> ops = new ArrayList<>(deletes.ops());
    for (JointEntry entry : entries.values()) {
      ops.addAll(entry.ops(draft.timeMillis()));
    }
    return ops;
  }
}
