package dev.ratchet.directory.entry;

import dev.ratchet.directory.change.MemberKind;
import dev.ratchet.directory.state.MemberLink;
import dev.ratchet.directory.state.NamedMember;
import dev.ratchet.directory.state.Row;
import dev.ratchet.directory.storage.CachedStore;
import dev.ratchet.directory.storage.Database;
import dev.ratchet.directory.storage.Ids;
import dev.ratchet.directory.storage.Keys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The members that were removed later in another form: see {@link Binding}. */
final class OverruledMembers {
  private final EntryFinder lookup;
  private final CachedStore store;
  private final NameResolver resolver;

  /**
   * By target, for the first RDN of the last text in this pass. Thousands in a row may share it.
   */
  private Map<Binding.Target, List<Binding>> removedLikeLast = Map.of();

  private byte @Nullable [] lastRdn;

  OverruledMembers(EntryFinder lookup) {
    this.lookup = lookup;
    store = lookup.published().store();
    resolver = new NameResolver(lookup);
  }

  /** Comes before each read of one group's texts of one kind. */
  void beginPass() {
    lastRdn = null;
  }

  /** For a text that is present, and stands for {@code referent}. */
  boolean isOverruled(
      long group, MemberKind kind, byte[] key, NamedMember text, Referent referent) {
    byte[] rdn = NameSpans.firstRdn(key);
    if (!Arrays.equals(rdn, lastRdn)) {
      lastRdn = rdn;
      removedLikeLast =
          removedTexts(group, kind, key, null).stream()
              .collect(Collectors.groupingBy(Binding::target));
    }
    List<Binding> removals = new ArrayList<>(0);
    if (referent.namesEntry()
        && link(referent.id(), group, kind) instanceof MemberLink link
        && !link.present()) {
      removals.add(Binding.toEntry(referent.id(), link.stamp()));
    }
    if ((removals.isEmpty() && removedLikeLast.isEmpty())
        || !(resolver.binding(text.value(), text.stamp()) instanceof Binding add)) {
      return false;
    }
    removals.addAll(removedLikeLast.getOrDefault(add.target(), List.of()));
    return removals.stream().anyMatch(removal -> resolver.overrules(removal, add));
  }

  /** The entries whose links to a group do not count, in order. */
  long[] links(long group, MemberKind kind) {
    Ids ids = new Ids();
    if (anyRemovedText(group, kind)) {
      scan(
          group,
          kind,
          Database.NONE,
          null,
          removal -> {
            if (endsLink(removal, group, kind)) {
              ids.add(removal.target().id());
            }
          });
    }
    return ids.sorted();
  }

  /** The groups whose links to an entry do count, in order. */
  long[] groupsOf(Entry member, MemberKind kind) {
    long[] groups = member.row().groups(kind);
    if (!lookup.published().anyDanglingName()) {
      return groups;
    }
    byte[] key = MemberTexts.key(member.dn());
    return Arrays.stream(groups)
        .filter(group ->
            removedTexts(group, kind, key, member).stream()
                .noneMatch(removal ->
                    removal.target().id() == member.id() && endsLink(removal, group, kind)))
        .toArray();
  }

  /** The highest version that an add of a value may have to beat, besides its own form's. */
  long version(long group, MemberKind kind, byte[] key, @Nullable Entry holder) {
    return removedTexts(group, kind, key, holder).stream()
        .mapToLong(removal -> removal.stamp().version())
        .max()
        .orElse(0);
  }

  private boolean endsLink(Binding removal, long group, MemberKind kind) {
    long id = removal.target().id();
    return removal.target().isEntry()
        && link(id, group, kind) instanceof MemberLink link
        && link.present()
        && resolver.overrules(removal, Binding.toEntry(id, link.stamp()));
  }

  private @Nullable MemberLink link(long member, long group, MemberKind kind) {
    return store.row(member) instanceof Row row ? row.state().link(group, kind) : null;
  }

  /** At least those that may be shown as a normalized value, which is the name of its holder. */
  private List<Binding> removedTexts(
      long group, MemberKind kind, byte[] key, @Nullable Entry holder) {
    List<Binding> removals = new ArrayList<>(0);
    if (anyRemovedText(group, kind)) {
      NameSpans.of(store, key, holder)
          .visit(
              UnaryOperator.identity(),
              (from, to) -> {
                scan(group, kind, from, to, removals::add);
                return true;
              });
    }
    return removals;
  }

  private boolean anyRemovedText(long group, MemberKind kind) {
    if (!kind.namesEntries() || !lookup.published().anyDanglingName()) {
      return false;
    }
    lookup.readBeyondRecord();
    return store.termHead(Keys.removedMemberNamesTerm(group, kind)).length > 0;
  }

  private void scan(
      long group, MemberKind kind, byte[] from, byte @Nullable [] to, Consumer<Binding> removals) {
    new Members(lookup)
        .scan(
            group,
            kind,
            from,
            to,
            (_, stored) -> {
              NamedMember text = NamedMember.decode(stored);
              if (!text.present()
                  && resolver.binding(text.value(), text.stamp()) instanceof Binding removal) {
                removals.accept(removal);
              }
              return true;
            });
  }
}
