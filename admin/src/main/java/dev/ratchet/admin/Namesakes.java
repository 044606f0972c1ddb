package dev.ratchet.admin;

import dev.ratchet.admin.api.Undo.CopiedValues;
import dev.ratchet.admin.api.Undo.EntryCopy;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Filter;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;

/**
 * A backup's copy without the DN values that referred to no entry there and name one now. Written
 * again, they would refer to it, and might give it a role.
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
      if (wanted.test(attr) && attr.type().holdsNames() && !attr.type().operational()) {
        kept.removeIf(value ->
            Dn.parseOrNull(Base64.getDecoder().decode(value)) instanceof Dn dn
                && directory.get(dn) != null
                && (live == null || !live.hasValue(Filter.Equal.of(attr, dn))));
      }
      int gone = values.base64().size() - kept.size();
      if (gone > 0) {
        leftOut.add(
            "left out %d of %s, whose entries are newer than the values".formatted(gone, attr));
      }
      attributes.add(
          new CopiedValues(values.name(), kept, values.uuids(), values.part(), values.parts()));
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
}
