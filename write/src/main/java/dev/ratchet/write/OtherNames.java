package dev.ratchet.write;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Schema;
import dev.ratchet.state.AttributeState;
import dev.ratchet.state.change.Edit;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Where else a record may keep an attribute's values: under what was their type's first name when
 * they were written, or in the other encoding. They stay there until they are removed, so that an
 * edit stamps no value that its request does not name.
 */
final class OtherNames {
  private final Entry entry;
  private final Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);

  /** The attributes with values whose stored names are not the schema's, by what they are now. */
  static Map<Attr, List<String>> formerNames(Entry entry, Schema schema) {
    Map<Attr, List<String>> former = new HashMap<>(0);
    for (AttributeState held : entry.state().attributes()) {
      Attr now = schema.attr(held.name());
      if (!held.name().equalsIgnoreCase(now.name()) && !held.values().isEmpty()) {
        former.computeIfAbsent(now, _ -> new ArrayList<>(1)).add(held.name());
      }
    }
    return former;
  }

  OtherNames(
      Attr attr, @Nullable Attr otherEncoding, Entry entry, Map<Attr, List<String>> formerNames) {
    this.entry = entry;
    if (otherEncoding != null) {
      // Another server may be adding values there.
      names.add(otherEncoding.name());
      names.addAll(formerNames.getOrDefault(otherEncoding, List.of()));
    }
    names.addAll(formerNames.getOrDefault(attr, List.of()));
  }

  long version() {
    return names.isEmpty() ? 0 : names.stream().mapToLong(entry::version).max().orElse(0);
  }

  /**
   * Ends under these names what the edits end under the attribute's own, or add there again.
   *
   * @param idle gets the edits that only move a value
   */
  List<Edit> removals(List<Edit> own, Collection<Edit> idle) {
    List<Edit> edits = new ArrayList<>(0);
    for (String name : names) {
      Set<ByteBuffer> held =
          values(name).stream().map(ByteBuffer::wrap).collect(Collectors.toSet());
      for (Edit edit : own) {
        switch (edit) {
          case Edit.Replace _ -> edits.add(new Edit.Replace(name, List.of()));
          case Edit.Value it when !it.present() ->
              edits.add(new Edit.Value(name, it.value(), false));
          case Edit.Value it when held.contains(ByteBuffer.wrap(it.value())) -> {
            edits.add(new Edit.Value(name, it.value(), false));
            idle.addAll(List.of(it, edits.getLast()));
          }
          case Edit.RemovedSpellings it -> edits.add(new Edit.RemovedSpellings(name, it.hashes()));
          default -> {}
        }
      }
    }
    return edits;
  }

  /** All that are stored under these names. */
  List<byte[]> values() {
    return names.isEmpty()
        ? List.of()
        : names.stream().flatMap(name -> values(name).stream()).toList();
  }

  private List<byte[]> values(String name) {
    return entry.state().attribute(name) instanceof AttributeState held ? held.values() : List.of();
  }
}
