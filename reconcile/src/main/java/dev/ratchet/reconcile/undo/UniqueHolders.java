package dev.ratchet.reconcile.undo;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.reconcile.plan.Holders;
import dev.ratchet.reconcile.plan.MovePlanner;
import dev.ratchet.reconcile.plan.SchemaCheck;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.security.policy.Configuration;
import dev.ratchet.write.request.Mod;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;

/**
 * The values of unique attributes that the author has passed from one entry to another. Each holder
 * gives its value up before any entry gets one back, so that chains and swaps need no order. Safe
 * for any thread.
 */
final class UniqueHolders {
  private record Held(long holder, Attr attr, ByteBuffer identity) {}

  private final Directory directory;
  private final Set<AttributeType> types;
  private final Set<Held> wanted = ConcurrentHashMap.newKeySet();
  private final Set<Held> givenUp = ConcurrentHashMap.newKeySet();

  UniqueHolders(Directory directory) {
    this.directory = directory;
    types = new Configuration(directory).uniqueTypes();
  }

  boolean covers(String attribute) {
    return types.contains(directory.schema().attr(attribute).type());
  }

  /** Notes who has the values that an entry is to get back, or to be undeleted with. */
  void note(Subject subject) {
    for (AttributeType type : types) {
      List<byte[]> values = new ArrayList<>(subject.toMake(type, true));
      if (subject.tombstone() != null) {
        values.addAll(subject.entry().values(type.attr()));
      }
      for (byte[] value : values) {
        others(subject.entry(), type.attr(), value)
            .forEach(holder -> wanted.add(held(holder, type.attr(), value)));
      }
    }
  }

  LongStream holders() {
    return wanted.stream().mapToLong(Held::holder).distinct().sorted();
  }

  /** The removals of the wanted values that it has from the author, and can do without. */
  List<Mod> toGiveUp(Subject holder) {
    List<Mod> mods = new ArrayList<>();
    for (AttributeType type : types) {
      for (byte[] value : holder.toMake(type, false)) {
        if (!holder.past().isAuthorsAlone()
            && wanted.contains(held(holder.entry().id(), type.attr(), value))) {
          mods.add(new Mod(Mod.Kind.DELETE, type.attr(), List.of(value)));
          if (SchemaCheck.refusalOf(holder.entry(), mods) != null) {
            mods.removeLast();
          }
        }
      }
    }
    return mods;
  }

  void gaveUp(Entry holder, Mod removal) {
    givenUp.add(held(holder.id(), removal.attr(), removal.values().getFirst()));
  }

  /** A dry run still finds such a value in the entry. */
  boolean hasGivenUp(long holder, Attr attr, byte[] value) {
    return !givenUp.isEmpty() && givenUp.contains(held(holder, attr, value));
  }

  /** Whether another entry keeps the value. One that is renamed may leave it with its name. */
  boolean isTaken(Entry entry, Attr attr, byte[] value, MovePlanner moves) {
    return types.contains(attr.type())
        && others(entry, attr, value)
            .anyMatch(holder -> !moves.moves(holder) && !hasGivenUp(holder, attr, value));
  }

  private LongStream others(Entry entry, Attr attr, byte[] value) {
    return Holders.of(directory, attr.type(), value).filter(holder -> holder != entry.id());
  }

  private Held held(long holder, Attr attr, byte[] value) {
    return new Held(holder, attr, directory.schema().identity(attr.type(), value));
  }
}
