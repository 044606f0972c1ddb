package dev.ratchet.directory.dynamic;

import dev.ratchet.directory.entry.DerivedAttributes;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.FilterTarget;
import dev.ratchet.schema.ValueTest;
import org.jspecify.annotations.Nullable;

/** An entry as a filter sees it, with its stored memberships and its computed ones. */
record GroupedEntry(Entry entry, FilterTarget stored, Memberships memberships)
    implements FilterTarget {
  @Override
  public Dn dn() {
    return entry.dn();
  }

  @Override
  public boolean anyValue(Attr attr, ValueTest test) {
    if (memberships.isDateOfGroup(entry, attr)) {
      return memberships.latest().passes(entry, attr, test);
    }
    return stored.anyValue(attr, test)
        || memberships.computed(entry, attr, Integer.MAX_VALUE).stream().anyMatch(test::test);
  }

  @Override
  public boolean has(Attr attr) {
    return stored.has(attr) || !memberships.computed(entry, attr, 1).isEmpty();
  }

  @Override
  public boolean withholds(Filter term) {
    return stored.withholds(term);
  }

  @Override
  public FilterTarget negated() {
    return new GroupedEntry(entry, stored.negated(), memberships);
  }

  @Override
  public boolean hasValue(Filter.Equal term) {
    if (memberships.isDateOfGroup(entry, term.attr())) {
      return anyValue(term.attr(), term);
    } else if (stored.hasValue(term)) {
      return true;
    } else if (term.attr().equals(Memberships.MEMBER_OF)) {
      return named(term.dn()) instanceof Entry other
          && memberships.reader().entry(other)
          && memberships.asGroup(other) instanceof DynamicGroup group
          && group.includes(entry, memberships.reader());
    }
    return DerivedAttributes.memberKind(term.attr()) != null
        && memberships.asGroup(entry) instanceof DynamicGroup group
        && group.members().equals(term.attr())
        && named(term.dn()) instanceof Entry other
        && group.includes(other, memberships.reader());
  }

  @Override
  public boolean inChain(Attr attr, Dn dn) {
    if (stored.inChain(attr, dn)) {
      return true;
    }
    if (!(named(dn) instanceof Entry other) || !memberships.reader().entry(other)) {
      return false;
    }
    return attr.equals(Memberships.MEMBER_OF)
        ? memberships.nestedGroupsOf(entry, attr.type()).containsKey(other.id())
        : DerivedAttributes.memberKind(attr) != null
            && memberships.derived(entry).contains(attr)
            && memberships.nestedGroupsOf(other, attr.type()).containsKey(entry.id());
  }

  private @Nullable Entry named(@Nullable Dn dn) {
    return dn == null ? null : memberships.directory().get(dn);
  }
}
