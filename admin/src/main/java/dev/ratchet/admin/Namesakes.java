package dev.ratchet.admin;

import dev.ratchet.admin.api.Undo.CopiedValues;
import dev.ratchet.admin.api.Undo.EntryCopy;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.change.EntryId;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.EntryFinder;
import dev.ratchet.directory.entry.NameResolver;
import dev.ratchet.directory.entry.Referent;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Filter;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * A backup's copy without the DN values that are older than the entries which they name, unless the
 * live entry still has them. Written again, they would refer to those, and might give them a role.
 *
 * @param leftOut a line for each attribute that had any
 */
record Namesakes(EntryCopy copy, List<String> leftOut) {
  static Namesakes remove(EntryCopy given, Directory directory, Predicate<Attr> wanted) {
    Entry live = directory.get(UUID.fromString(given.uuid()));
    List<CopiedValues> attributes = new ArrayList<>();
    List<String> leftOut = new ArrayList<>(0);
    for (CopiedValues values : given.attributes()) {
      Attr attr = directory.schema().attr(values.name());
      List<String> kept = new ArrayList<>(values.base64());
      List<String> uuids = new ArrayList<>(values.uuids());
      Set<String> late = new HashSet<>(values.lateUuids());
      if (wanted.test(attr) && attr.type().holdsNames() && !attr.type().operational()) {
        Predicate<Entry> wouldGain =
            named -> live == null || !refersTo(live, attr, named, directory);
        Set<String> takers = new HashSet<>();
        kept.clear();
        followWaiting(values, directory, kept::add, takers::add);
        uuids.forEach(takers::remove);
        uuids.addAll(takers);
        late.addAll(takers);
        kept.removeIf(value ->
            Dn.parseOrNull(Base64.getDecoder().decode(value)) instanceof Dn dn
                && directory.get(dn) instanceof Entry named
                && wouldGain.test(named));
        uuids.removeIf(uuid ->
            late.contains(uuid)
                && directory.get(UUID.fromString(uuid)) instanceof Entry named
                && wouldGain.test(named));
      }
      int gone = values.base64().size() - kept.size() + values.uuids().size() - uuids.size();
      if (gone > 0) {
        leftOut.add(
            "left out %d of %s, whose entries are newer than the values".formatted(gone, attr));
      }
      attributes.add(
          new CopiedValues(
              values.name(), kept, uuids, List.of(), Map.of(), values.part(), values.parts()));
    }
    return new Namesakes(
        new EntryCopy(
            given.id(),
            given.uuid(),
            given.dn(),
            given.parentUuid(),
            attributes,
            given.createdSeconds(),
            given.withParent()),
        leftOut);
  }

  /**
   * Gives what each plain value has become since the backup: a text under today's names, or the
   * entryUUID of the first entry to take its name, or nothing if that one is deleted.
   */
  private static void followWaiting(
      CopiedValues values, Directory directory, Consumer<String> texts, Consumer<String> uuids) {
    NameResolver resolver = new NameResolver(new EntryFinder(directory.published()));
    for (String value : values.base64()) {
      if (!(values.waiting().get(value) instanceof String form)) {
        texts.accept(value);
        continue;
      }
      byte[] stored = Base64.getDecoder().decode(form);
      long taker = resolver.idOf(stored);
      if (taker == EntryId.NONE) {
        texts.accept(
            resolver.resolve(stored) instanceof Referent now
                ? Base64.getEncoder().encodeToString(now.shown())
                : value);
      } else if (directory.get(taker) instanceof Entry named) {
        uuids.accept(named.uuid().toString());
      }
    }
  }

  /** The answer goes by a name, so it counts only if the entry has kept that. */
  private static boolean refersTo(Entry live, Attr attr, Entry named, Directory directory) {
    boolean answer = live.hasValue(Filter.Equal.of(attr, named.dn()));
    return (directory.get(named.id()) instanceof Entry now && !now.dn().equals(named.dn()))
        ? refersTo(live, attr, now, directory)
        : answer;
  }
}
