package dev.ratchet.reconcile.undo;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.EntryFinder;
import dev.ratchet.directory.entry.NameResolver;
import dev.ratchet.directory.entry.OverruledValues;
import dev.ratchet.directory.index.Catalog;
import dev.ratchet.history.EventText;
import dev.ratchet.reconcile.api.EntryValue;
import dev.ratchet.schema.Attr;
import dev.ratchet.security.policy.BoundValues;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The stored values that an undo takes out of an attribute, and those that it puts back. One name
 * can be stored in several forms, while a write can name only the name, and so removes them all.
 */
record NameEdits(List<byte[]> going, List<byte[]> coming) {
  /**
   * Leaves a name alone if it shows, and would without the author in another form. But if only the
   * author's form gives a right, the name goes, and the other form is among those to come.
   */
  NameEdits byMeaning(Subject subject, Attr attr, Directory directory) {
    if (going.isEmpty() || !Catalog.followsNames(attr.type())) {
      return this;
    }
    Meanings meanings = new Meanings(attr.type(), directory.schema(), new EventText(directory));
    List<byte[]> standing =
        OverruledValues.without(
            subject.stored(attr),
            subject.entry().state().attribute(attr.name()),
            new NameResolver(new EntryFinder(directory.published())));
    Set<ByteBuffer> goingForms = AttributePast.keys(going);
    Set<Object> leaving = going.stream().map(meanings::of).collect(Collectors.toSet());
    leaving.retainAll(standing.stream().map(meanings::of).collect(Collectors.toSet()));
    List<byte[]> wanted = new ArrayList<>(coming);
    standing.stream()
        .filter(value -> !goingForms.contains(ByteBuffer.wrap(value)))
        .filter(value -> leaving.contains(meanings.of(value)))
        .forEach(wanted::add);
    Set<Object> staying =
        wanted.stream()
            .filter(value -> !wouldGainRight(attr, value, directory))
            .map(meanings::of)
            .filter(leaving::contains)
            .collect(Collectors.toSet());
    Predicate<byte[]> changes = value -> !staying.contains(meanings.of(value));
    return new NameEdits(
        going.stream().filter(changes).toList(), wanted.stream().filter(changes).toList());
  }

  /**
   * Written again, a value that was older than its entry could give that a right. One with a UID
   * gives none.
   */
  static boolean wouldGainRight(Attr attr, byte[] stored, Directory directory) {
    return BoundValues.ATTRIBUTES.contains(attr)
        && EntryValue.partsOf(attr, stored).uid().isEmpty()
        && !BoundValues.isBound(attr, stored, directory);
  }
}
