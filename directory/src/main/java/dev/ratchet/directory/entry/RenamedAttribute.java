package dev.ratchet.directory.entry;

import static java.util.stream.Collectors.toSet;

import dev.ratchet.directory.index.Catalog;
import dev.ratchet.model.Stamp;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Rdn;
import dev.ratchet.schema.Schema;
import dev.ratchet.state.AttributeState;
import dev.ratchet.state.EntryState;
import dev.ratchet.state.RemovedValues;
import dev.ratchet.state.Spellings;
import dev.ratchet.state.StampedValues;
import dev.ratchet.state.change.Name;
import dev.ratchet.state.change.Removals;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An attribute that a record holds under several names, because it got a new first name. A replace
 * or a delete under one name also ends the earlier values under another, which its server may not
 * have known.
 */
public final class RenamedAttribute {
  /** What the record holds under one name. The removals go by their bytes. */
  private record Part(
      String name,
      List<Map.Entry<byte[], Stamp>> values,
      @Nullable Stamp replaced,
      Map<ByteBuffer, Stamp> removed,
      Removals condensed,
      @Nullable Spellings spellings) {}

  private final AttributeType type;
  private final Schema schema;
  private final List<Part> parts = new ArrayList<>(2);

  private RenamedAttribute(AttributeType type, Schema schema) {
    this.type = type;
    this.schema = schema;
  }

  /** Takes the ended values out of attributes that {@link ShownValues#join} has made one. */
  static void mend(List<Attribute> attributes, Entry entry) {
    for (int at = attributes.size() - 1; at >= 0; at--) {
      Attribute attribute = attributes.get(at);
      List<byte[]> ended = endedValues(attribute.attr(), entry::state, entry.schema());
      if (!ended.isEmpty()) {
        AttributeType type = attribute.attr().type();
        Set<ByteBuffer> normal = ended.stream().map(value -> normal(type, value)).collect(toSet());
        List<byte[]> values = attribute.values();
        values.removeIf(value -> normal.contains(normal(type, value)));
        attributes.remove(at);
        if (!values.isEmpty()) {
          attributes.add(at, Attribute.of(attribute.attr(), values));
        }
      }
    }
  }

  /** Whether a record may hold the type's values under several names. */
  public static boolean isPossible(AttributeType type, Schema schema) {
    return Catalog.hasOwnAliases(type) && schema.hadOtherFirstName(type);
  }

  /** The stored values that do not show only because of an edit under another name. */
  public static List<byte[]> endedValues(Attr attr, Supplier<EntryState> record, Schema schema) {
    if (!isPossible(attr.type(), schema)) {
      return List.of();
    }
    EntryState state = record.get();
    List<AttributeState> held =
        state.attributes().stream().filter(each -> schema.attr(each.name()).equals(attr)).toList();
    if (held.size() < 2) {
      return List.of();
    }
    RenamedAttribute stored = new RenamedAttribute(attr.type(), schema);
    held.forEach(stored::add);
    Map<ByteBuffer, Boolean> ended = stored.ended();
    return stored.parts.stream()
        .flatMap(part -> part.values.stream())
        .map(Map.Entry::getKey)
        .filter(value -> ended.getOrDefault(normal(attr.type(), value), false))
        .filter(value ->
            !(state.name() instanceof Name name
                && NamedValues.isPartOf(Rdn.of(name.rdn()), attr.type(), value)))
        .toList();
  }

  private void add(AttributeState attribute) {
    String name = attribute.name().split(";", 2)[0];
    List<Map.Entry<byte[], Stamp>> values = new ArrayList<>();
    Map<ByteBuffer, Stamp> removed = new HashMap<>();
    switch (attribute) {
      case AttributeState.Whole whole -> {
        whole.values().forEach(value -> values.add(Map.entry(value, whole.stamp())));
        parts.add(new Part(name, values, whole.stamp(), removed, Removals.NONE, null));
      }
      case StampedValues set -> {
        Spellings.standing(set, type).forEach(it -> values.add(Map.entry(it.value(), it.stamp())));
        set.elements().stream()
            .filter(Spellings::isRemoval)
            .forEach(it -> removed.put(ByteBuffer.wrap(it.value()), it.stamp()));
        Stamp replaced = RemovedValues.hasForgotten(set) ? null : set.replaced();
        parts.add(
            new Part(name, values, replaced, removed, set.condensed(), new Spellings(set, type)));
      }
    }
  }

  /** By each value's normal form, whether it has ended under all the names that have it. */
  private Map<ByteBuffer, Boolean> ended() {
    Map<ByteBuffer, Boolean> ended = new HashMap<>();
    for (Part part : parts) {
      for (var value : part.values) {
        boolean isEnded =
            parts.stream()
                .filter(other -> !other.name.equals(part.name))
                .anyMatch(other ->
                    lastEnding(other, value.getKey(), value.getValue())
                        >= schema.addedAsName(part.name, other.name));
        ended.merge(normal(type, value.getKey()), isEnded, Boolean::logicalAnd);
      }
    }
    return ended;
  }

  /**
   * The time of the part's last edit that ends such a value, or -1. It must be later by the clock
   * too, since a conditional write's edits of two names need not lie at one place.
   */
  private long lastEnding(Part part, byte[] value, Stamp written) {
    long condensed =
        Math.max(
            part.condensed.versionOf(Removals.hash(value)),
            part.spellings == null ? -1 : part.spellings.lastCondensed(value));
    Stamp respelt = part.spellings == null ? null : part.spellings.lastRemoval(value);
    return Stream.of(part.replaced, part.removed.get(ByteBuffer.wrap(value)), respelt)
        .flatMap(Stream::ofNullable)
        .filter(edit -> edit.beats(written) && edit.timeMillis() > written.timeMillis())
        .mapToLong(Stamp::timeMillis)
        .reduce(
            condensed > Math.max(written.version(), written.timeMillis()) ? condensed : -1,
            Math::max);
  }

  private static ByteBuffer normal(AttributeType type, byte[] value) {
    return ByteBuffer.wrap(type.normalize(value));
  }
}
