package dev.ratchet.directory.entry;

import dev.ratchet.directory.index.Catalog;
import dev.ratchet.directory.index.StrayReferences;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Types;
import dev.ratchet.state.Ber;
import dev.ratchet.state.LaterLockout;
import dev.ratchet.state.Row;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The attributes in one {@link Entry}'s record, as they are shown. Each is worked out at most once.
 */
final class StoredAttributes {
  /** With more names than fit in these, some entry among them is nearly always being changed. */
  private static final int MANY_NAMES_BYTES = 8 << 10;

  private final Entry entry;
  private final EntryFinder lookup;
  private final Row row;
  private @Nullable List<Attribute> stored;
  private @Nullable List<Attribute> attributes;
  private @Nullable Map<Attr, NamedValues> named;
  private @Nullable Attribute ends;
  private boolean hasReadEnds;
  private @Nullable Attribute urls;

  StoredAttributes(Entry entry, EntryFinder lookup) {
    this.entry = entry;
    this.lookup = lookup;
    row = entry.row();
  }

  boolean anyNamesEntries() {
    return anyInRow((attr, ber, offset, _) -> namesEntries(attr, ber, offset));
  }

  List<Attribute> shown() {
    if (attributes == null) {
      List<Attribute> shown = new ArrayList<>(stored().size());
      for (Attribute attribute : stored()) {
        if (shown(attribute) instanceof Attribute values) {
          shown.add(values);
        }
      }
      attributes = shown;
    }
    return attributes;
  }

  @Nullable Attribute get(Attr attr) {
    return find(attr) instanceof Attribute found ? shown(found) : null;
  }

  boolean hasUrls() {
    return anyInRow((attr, _, _, _) -> attr.equals(BoundUrls.ATTR));
  }

  NamedValues named(Attr attr) {
    return find(attr) instanceof Attribute found
            && namesEntries(found.attr(), found.ber(), found.berOffset())
        ? named(found)
        : NamedValues.NONE;
  }

  private NamedValues named(Attribute attribute) {
    if (named == null) {
      named = new HashMap<>();
    }
    Supplier<NamedValues> resolve =
        () -> NamedValues.of(attribute, entry, new NameResolver(lookup));
    return named.computeIfAbsent(
        attribute.attr(),
        _ ->
            attribute.berLength() < MANY_NAMES_BYTES
                ? resolve.get()
                : lookup.namesFor(entry.id(), resolve));
  }

  private @Nullable Attribute shown(Attribute attribute) {
    if (attribute.attr().equals(ShownEnds.ATTR)) {
      if (!hasReadEnds) {
        ends = new ShownEnds(lookup).attribute(entry);
        hasReadEnds = true;
      }
      return ends;
    } else if (attribute.attr().equals(BoundUrls.ATTR)) {
      if (urls == null) {
        urls = new BoundUrls(lookup).attribute(entry, attribute);
      }
      return urls;
    }
    return namesEntries(attribute.attr(), attribute.ber(), attribute.berOffset())
        ? named(attribute).shown()
        : attribute;
  }

  private @Nullable Attribute find(Attr attr) {
    List<Attribute> all = stored();
    for (int i = 0; i < all.size(); i++) {
      if (all.get(i).attr().equals(attr)) {
        return all.get(i);
      }
    }
    return null;
  }

  /** The values that name entries are still as they are stored. */
  private List<Attribute> stored() {
    if (stored == null) {
      List<Attribute> all = new ArrayList<>(24);
      anyInRow((attr, ber, offset, length) -> !all.add(new Attribute(attr, ber, offset, length)));
      if (row.flawed() || has(all, LaterLockout::involves) || LaterLockout.mayBeMarkedIn(row)) {
        ShownValues.mend(all, entry.state(), entry.name(), entry.schema());
      }
      ShownValues.join(all, entry);
      if (lookup.catalog().hasOwnAliases()) {
        RenamedAttribute.mend(all, entry);
      }
      if (has(all, StoredCopies::involves)) {
        new StoredCopies(all, entry.state()).mend();
      }
      if (entry.conflicted()) {
        ShownValues.mark(all, entry.name(), entry.dn().rdn(), entry.schema());
      }
      stored = all;
    }
    return stored;
  }

  private static boolean has(List<Attribute> attributes, Predicate<Attr> sought) {
    for (int i = 0; i < attributes.size(); i++) {
      if (sought.test(attributes.get(i).attr())) {
        return true;
      }
    }
    return false;
  }

  boolean any(Predicate<Attr> wanted, Attribute.Test test) {
    if (entry.conflicted()
        || row.flawed()
        || wanted.test(Types.PWD_ACCOUNT_LOCKED_TIME.attr())
        || wanted.test(Types.NS_ACCOUNT_LOCK.attr())
        || wanted.test(Types.PWD_END_TIME.attr())
        || mayHaveAliases()) {
      return stored().stream().anyMatch(each -> wanted.test(each.attr()) && passes(each, test));
    }
    return anyInRow((attr, ber, offset, length) ->
        wanted.test(attr)
            && (dependsOnEntries(attr, ber, offset)
                ? passes(new Attribute(attr, ber, offset, length), test)
                : test.test(attr, ber, offset, length)));
  }

  private boolean mayHaveAliases() {
    Catalog catalog = lookup.catalog();
    return catalog.hasOwnAliases()
        && anyInRow((attr, _, _, _) -> Catalog.hasOwnAliases(attr.type()));
  }

  private boolean passes(Attribute attribute, Attribute.Test test) {
    return shown(attribute) instanceof Attribute shown
        && test.test(shown.attr(), shown.ber(), shown.berOffset(), shown.berLength());
  }

  boolean hasManyNames(Predicate<Attr> wanted, int max) {
    byte[] bytes = row.bytes();
    for (int at = row.attributesOffset(), end; at < row.attributesEnd(); at = end) {
      end = Ber.end(bytes, at);
      // A value takes two bytes at least.
      if (end - at > 2 * max && Ber.count(bytes, at) > max) {
        Attr attr = lookup.catalog().attr(bytes, at);
        if (dependsOnEntries(attr, bytes, at) && wanted.test(attr)) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean anyInRow(Attribute.Test test) {
    Catalog catalog = lookup.catalog();
    byte[] bytes = row.bytes();
    for (int at = row.attributesOffset(), end; at < row.attributesEnd(); at = end) {
      end = Ber.end(bytes, at);
      if (test.test(catalog.attr(bytes, at), bytes, at, end - at)) {
        return true;
      }
    }
    return false;
  }

  private static boolean dependsOnEntries(Attr attr, byte[] ber, int offset) {
    return namesEntries(attr, ber, offset)
        || attr.equals(ShownEnds.ATTR)
        || attr.equals(BoundUrls.ATTR);
  }

  private static boolean namesEntries(Attr attr, byte[] ber, int offset) {
    return Catalog.followsNames(attr.type())
        || (StrayReferences.possibleIn(attr.type()) && StrayReferences.anyBound(ber, offset));
  }
}
