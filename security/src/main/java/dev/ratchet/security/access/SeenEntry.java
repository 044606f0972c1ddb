package dev.ratchet.security.access;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Attribute;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.FilterTarget;
import dev.ratchet.schema.Types;
import dev.ratchet.schema.ValueTest;
import dev.ratchet.schema.View;
import dev.ratchet.state.change.MemberKind;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.LongStream;

/**
 * An entry as one caller's filter sees it: a chain leads only through values that they can read,
 * and only the children and the named entries that they can see count.
 *
 * @param underNot whether a term that is false helps the filter to match
 */
record SeenEntry(Entry entry, ReadAccess access, Directory directory, boolean underNot)
    implements FilterTarget {
  SeenEntry(Entry entry, ReadAccess access, Directory directory) {
    this(entry, access, directory, false);
  }

  /** Whether the attribute's values are made from other entries, without naming them. */
  static boolean sumsUpOthers(Attr attr) {
    return SeenChildren.counts(attr) || attr.view() == View.TOKEN_GROUPS;
  }

  List<byte[]> summary(Attr attr) {
    return SeenChildren.counts(attr)
        ? new SeenChildren(entry, access, directory).values(attr)
        : new SeenGroups(entry, access, directory).sids();
  }

  @Override
  public Dn dn() {
    return entry.dn();
  }

  @Override
  public boolean anyValue(Attr attr, ValueTest test) {
    if (sumsUpOthers(attr)) {
      return summary(attr).stream().anyMatch(test::test);
    } else if (hidesGroupsIn(attr)) {
      return entry.attribute(attr) instanceof Attribute whole
          && access.asSeen(entry, whole) instanceof Attribute seen
          && seen.anyValue(test);
    }
    return entry.anyValue(
        attr,
        access.hidesNamesIn(attr)
            ? (bytes, offset, length) ->
                test.test(bytes, offset, length)
                    && !access
                        .hiddenNames()
                        .hides(Arrays.copyOfRange(bytes, offset, offset + length))
            : test);
  }

  private boolean hidesGroupsIn(Attr attr) {
    return attr.type().equals(Types.MEMBER_OF) && access.hiddenGroupsOf(entry) != null;
  }

  @Override
  public FilterTarget negated() {
    return new SeenEntry(entry, access, directory, !underNot);
  }

  @Override
  public boolean withholds(Filter term) {
    if (underNot && access.hiddenChains().mayMiss(term, entry)) {
      return true;
    }
    return (!(term instanceof Filter.Leaf leaf)
            || leaf.attr().type().equals(Types.MEMBER_OF)
            || leaf.attr().view() == View.TOKEN_GROUPS)
        && access.hiddenGroupsOf(entry) instanceof HiddenMemberships hidden
        && hidden.withholds(term);
  }

  @Override
  public boolean has(Attr attr) {
    return (sumsUpOthers(attr) || hidesGroupsIn(attr) || access.hidesNamesIn(attr))
        ? FilterTarget.super.has(attr)
        : entry.has(attr);
  }

  @Override
  public boolean hasValue(Filter.Equal term) {
    return sumsUpOthers(term.attr())
        ? anyValue(term.attr(), term)
        : entry.hasValue(term)
            && !(access.hidesNamesIn(term.attr()) && access.hiddenNames().hides(term.value()));
  }

  @Override
  public boolean inChain(Attr attr, Dn dn) {
    if (!entry.inChain(attr, dn) || (access.hidesNamesIn(attr) && access.hiddenNames().hides(dn))) {
      return false;
    }
    if (!(directory.get(dn) instanceof Entry other)) {
      return true;
    }
    // A member is followed upwards, since a group may be huge.
    return MemberKind.of(attr.name()) != null
        ? leads(other, entry, attr, this::groups) || entry.hasValue(Filter.Equal.of(attr, dn))
        : leads(entry, other, attr, at -> named(at, attr));
  }

  private List<Entry> groups(Entry member) {
    return LongStream.of(member.groups())
        .mapToObj(directory::get)
        .filter(Objects::nonNull)
        .toList();
  }

  private List<Entry> named(Entry holder, Attr attr) {
    return holder.values(attr).stream()
        .map(Dn::parseOrNull)
        .filter(Objects::nonNull)
        .map(directory::get)
        .filter(Objects::nonNull)
        .filter(next -> !attr.type().equals(Types.MEMBER_OF) || access.membership(holder, next))
        .toList();
  }

  private boolean leads(Entry from, Entry to, Attr attr, Function<Entry, List<Entry>> step) {
    Set<Long> met = new HashSet<>();
    ArrayDeque<Entry> open = new ArrayDeque<>(List.of(from));
    for (Entry at = open.poll(); at != null; at = open.poll()) {
      for (Entry next : step.apply(at)) {
        if (next.id() == to.id()) {
          return true;
        } else if (met.add(next.id())
            && access.entry(next)
            && access.attribute(next, attr.type())) {
          open.add(next);
        }
      }
    }
    return false;
  }
}
