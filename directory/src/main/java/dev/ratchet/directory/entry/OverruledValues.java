package dev.ratchet.directory.entry;

import dev.ratchet.directory.index.Catalog;
import dev.ratchet.directory.index.StrayReferences;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Types;
import dev.ratchet.state.AttributeState;
import dev.ratchet.state.RemovedValues;
import dev.ratchet.state.Spellings;
import dev.ratchet.state.StampedValues;
import dev.ratchet.state.StampedValues.Element;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.Removals;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The owners and the like that were removed later in another form: see {@link Binding} and {@link
 * UrlRemovals}.
 */
public final class OverruledValues {
  private OverruledValues() {}

  public static List<byte[]> without(
      List<byte[]> values, @Nullable AttributeState attribute, NameResolver resolver) {
    if (!(attribute instanceof StampedValues set)) {
      return values;
    }
    Set<ByteBuffer> overruled = new HashSet<>();
    of(set, resolver).forEach(element -> overruled.add(ByteBuffer.wrap(element.value())));
    return values.stream().filter(value -> !overruled.contains(ByteBuffer.wrap(value))).toList();
  }

  /**
   * Edits that end them in their own forms, as is needed before their removals are condensed. Each
   * has its value's version, and so undoes no later add.
   */
  public static List<Edit> endings(Entry entry, PublishedState published) {
    if (!entry.row().flawed() && !entry.hasUrls()) {
      return List.of();
    }
    NameResolver resolver = new NameResolver(new EntryFinder(published));
    List<Edit> edits = new ArrayList<>(0);
    for (AttributeState attribute : entry.state().attributes()) {
      AttributeType type = published.catalog().schema().attr(attribute.name()).type();
      if (attribute instanceof StampedValues set) {
        List<Element> overruled = List.of();
        if (set.name().equals(BoundUrls.ATTR.name())) {
          overruled = UrlRemovals.overruled(entry);
        } else if (entry.row().flawed()
            && (Catalog.followsNames(type) || StrayReferences.possibleIn(type))) {
          overruled = of(set, resolver);
        }
        SortedMap<Long, Long> versions = new TreeMap<>();
        overruled.forEach(
            each -> versions.put(set.hash(each.value()), each.stamp().placeVersion()));
        if (!versions.isEmpty()) {
          edits.add(new Edit.Condense(set.name(), Removals.of(versions)));
        }
      }
    }
    return edits;
  }

  private static List<Element> of(StampedValues set, NameResolver resolver) {
    if (set.elements().stream()
        .noneMatch(
            each -> Spellings.isWaiting(each.value()) || RemovedValues.mayHaveMissed(set, each))) {
      return List.of();
    }
    Map<Binding.Target, List<Binding>> removals = new HashMap<>();
    for (Element element : set.elements()) {
      if (Spellings.isRemoval(element)
          && resolver.binding(element.value(), element.stamp()) instanceof Binding removal) {
        removals.computeIfAbsent(removal.target(), _ -> new ArrayList<>(1)).add(removal);
      }
    }
    List<Element> overruled = new ArrayList<>(0);
    for (Element element : set.elements()) {
      if (element.present()
          && resolver.binding(element.value(), element.stamp()) instanceof Binding add
          && (removals.getOrDefault(add.target(), List.of()).stream()
                  .anyMatch(removal -> resolver.overrules(removal, add))
              || isCondensed(add, element, set, resolver))) {
        overruled.add(element);
      }
    }
    return overruled;
  }

  /** A condensed removal does not say who made it, and so counts across no rename. */
  private static boolean isCondensed(
      Binding add, Element element, StampedValues set, NameResolver resolver) {
    if (!add.moves().isEmpty()) {
      return false;
    }
    long version = add.stamp().placeVersion();
    if (add.target().isEntry()
        && set.condensed().covers(set.hash(BoundName.of(add.target().id()).bytes()), version + 1)) {
      return true;
    }
    // A removal's normal form is condensed with one less than its version.
    return RemovedValues.mayHaveMissed(set, element)
        && resolver.waitingForms(element.value(), add).stream()
            .anyMatch(form ->
                set.condensed().covers(Removals.hash(Types.MEMBER.normalize(form)), version));
  }
}
