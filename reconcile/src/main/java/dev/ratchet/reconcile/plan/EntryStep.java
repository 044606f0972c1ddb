package dev.ratchet.reconcile.plan;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.recycle.RecycleBin;
import dev.ratchet.directory.tree.Place;
import dev.ratchet.reconcile.write.Undeletes;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Rdn;
import dev.ratchet.state.change.Name;
import dev.ratchet.write.Claim;
import dev.ratchet.write.ValueSource;
import dev.ratchet.write.request.JointPart;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link JointPart} takes from other entries and leaves to them.
 *
 * @param from the name that the entry has, live or in the recycle bin
 * @param name see {@link JointPart#name}
 * @param frees the keys of the name and the values that it gives up
 */
public record EntryStep(
    long id,
    JointPart.Fate fate,
    Name from,
    @Nullable Name name,
    boolean hasChildren,
    List<Need> needs,
    Set<Object> frees) {
  /** A name or a value, and the other entries that have it. */
  public record Need(Object key, long[] holders, ValueSource source, String refusal) {}

  private record NameKey(long parent, String rdn) {
    static NameKey of(Name name, Directory directory) {
      return new NameKey(name.parent(), RecycleBin.keyOf(Rdn.of(name.rdn()), directory));
    }
  }

  /** Null if the part bears on no other entry. */
  public static @Nullable EntryStep of(
      JointPart part, Entry entry, Set<AttributeType> unique, Directory directory) {
    boolean isLive = part.fate() != JointPart.Fate.RETURNS;
    boolean goes = part.fate() == JointPart.Fate.GOES;
    List<Claim> before = isLive ? Claim.of(entry, unique) : List.of();
    List<Claim> after =
        goes ? List.of() : Claim.of(SchemaCheck.result(entry, part.name(), part.mods()), unique);
    List<Need> needs = new ArrayList<>(1);
    Set<Object> frees = new HashSet<>(2);
    before.forEach(claim -> frees.add(claim.key()));
    after.forEach(claim -> frees.remove(claim.key()));
    if (isLive && (goes || part.name() != null)) {
      frees.add(NameKey.of(entry.name(), directory));
    }
    // A conflict's loser comes back as one.
    if (part.name() instanceof Name name
        && (isLive || !part.newDn().rdn().equals(markedRdn(entry)))) {
      NameKey key = NameKey.of(name, directory);
      frees.remove(key);
      LongStream holders =
          directory.holders(name).stream().filter(it -> !it.conflicted()).mapToLong(Entry::id);
      needs.add(new Need(key, others(holders, entry), ValueSource.STORED, Undeletes.NAME_TAKEN));
    }
    for (Claim gain : Claim.except(after, before)) {
      long[] holders = others(LongStream.of(gain.holders(directory)), entry);
      needs.add(new Need(gain.key(), holders, gain.source(), gain.refusal()));
    }
    return needs.isEmpty() && frees.isEmpty() && part.name() == null
        ? null
        : new EntryStep(
            part.id(),
            part.fate(),
            entry.name(),
            part.name(),
            isLive && entry.hasChildren(),
            List.copyOf(needs),
            Set.copyOf(frees));
  }

  private static Rdn markedRdn(Entry entry) {
    return Place.markedRdn(entry.name().rdn(), entry.uuid());
  }

  private static long[] others(LongStream holders, Entry self) {
    return holders.filter(id -> id != self.id()).toArray();
  }

  /** Whether it does more than edit values. */
  public boolean moves() {
    return fate != JointPart.Fate.STAYS || name != null;
  }

  /** The entries that have what it needs, its parent if that is deleted, and those below it. */
  public LongStream mayWaitFor(Directory directory) {
    LongStream holders = needs.stream().flatMapToLong(need -> LongStream.of(need.holders()));
    if (fate == JointPart.Fate.GOES) {
      return LongStream.of(directory.children(id, Integer.MAX_VALUE));
    }
    return name == null || directory.get(name.parent()) != null
        ? holders
        : LongStream.concat(holders, LongStream.of(name.parent()));
  }

  boolean leaves(long parent) {
    return fate == JointPart.Fate.GOES || (name != null && name.parent() != parent);
  }
}
