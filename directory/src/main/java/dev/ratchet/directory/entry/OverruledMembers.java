package dev.ratchet.directory.entry;

import dev.ratchet.directory.published.OverruledLinks;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.model.Stamp;
import dev.ratchet.state.EntryState;
import dev.ratchet.state.MemberLink;
import dev.ratchet.state.NamedMember;
import dev.ratchet.state.Row;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.store.CachedStore;
import dev.ratchet.store.Database;
import dev.ratchet.store.Ids;
import dev.ratchet.store.Keys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The members that were removed later in another form: see {@link Binding}. A group keeps its
 * removed texts for good, so no question here resolves more of them than it has members to ask
 * about.
 */
final class OverruledMembers {
  /** Asking about one member costs about as much as resolving this many texts. */
  private static final int TEXTS_A_MEMBER = 2;

  /** For fewer members than these, the answer is not worth keeping. */
  private static final int FEW_MEMBERS = 16;

  private final EntryFinder lookup;
  private final PublishedState published;
  private final CachedStore store;
  private final NameResolver resolver;

  /** For the first RDN of the last text in this pass. Thousands in a row may share it. */
  private @Nullable RemovedTexts removedLikeLast;

  private byte @Nullable [] lastRdn;

  OverruledMembers(EntryFinder lookup, NameResolver resolver) {
    this.lookup = lookup;
    this.resolver = resolver;
    published = lookup.published();
    store = published.store();
  }

  /** Comes before each read of one group's texts of one kind. */
  void beginPass() {
    removedLikeLast = null;
  }

  /** For a text that is present, stands for {@code referent}, and makes that entry a member. */
  boolean isOverruled(
      long group, MemberKind kind, byte[] key, NamedMember text, Referent referent, long member) {
    byte[] rdn = NameSpans.firstRdn(key);
    if (member != referent.id() && lookup.entry(member) instanceof Entry withUid) {
      // Such a value is stored under whichever RDN its entry had, and no link takes its removal.
      lastRdn = null;
      removedLikeLast = removedTexts(group, kind, () -> new NameSpans(store).add(withUid));
    } else if (removedLikeLast == null || !Arrays.equals(rdn, lastRdn)) {
      lastRdn = rdn;
      removedLikeLast = removedTexts(group, kind, () -> NameSpans.of(store, key, null));
    }
    Binding unlinked =
        referent.namesEntry()
                && store.row(referent.id()) instanceof Row row
                && row.state().link(group, kind) instanceof MemberLink link
                && !link.present()
            ? Binding.toEntry(referent.id(), link.stamp())
            : null;
    return (unlinked != null || removedLikeLast.anyAfter(text.stamp()))
        && MemberText.binding(kind, text, resolver) instanceof Binding add
        && ((unlinked != null && resolver.overrules(unlinked, add))
            || removedLikeLast.overrule(add));
  }

  /** Whether a group holds a live entry by a link that counts. */
  boolean isLinked(long id, long group, MemberKind kind) {
    return id != EntryId.NONE
        && store.row(id) instanceof Row row
        && Ids.contains(row.groups(kind), group)
        && published.tree().shows(id)
        && !isOverruled(row, group, kind);
  }

  private boolean isOverruled(Row member, long group, MemberKind kind) {
    RemovedTexts removed =
        removedTexts(group, kind, () -> new NameSpans(store).add(lookup.entry(member)));
    return removed.anyAfter(EntryState.IMPORTED)
        && member.state().link(group, kind) instanceof MemberLink link
        && link.present()
        && removed.overrule(Binding.toEntry(member.id(), link.stamp()));
  }

  /**
   * Those of a group's linked members, which are in order, whose links do not count.
   *
   * @param usn the applied one, before the members were listed
   */
  long[] links(long group, MemberKind kind, long[] members, long usn) {
    if (!anyRemovedText(group, kind)) {
      return new long[0];
    }
    OverruledLinks kept = published.overruledLinks();
    long[] suspects =
        kept.recall(group, kind) instanceof OverruledLinks.Known known
            ? changedSince(known, group, kind, members)
            : null;
    long[] overruled =
        Arrays.stream(suspects != null ? suspects : suspects(group, kind, members))
            .filter(id -> store.row(id) instanceof Row row && isOverruled(row, group, kind))
            .toArray();
    if (members.length > FEW_MEMBERS) {
      kept.keep(group, kind, new OverruledLinks.Known(usn, overruled));
    }
    return overruled;
  }

  /** The members, or the entries that the removed texts stand for if those are fewer. */
  private long[] suspects(long group, MemberKind kind, long[] members) {
    List<byte[]> removed = new ArrayList<>();
    long[] left = {(long) TEXTS_A_MEMBER * members.length};
    StoredTexts.scan(
        lookup,
        group,
        kind,
        Database.NONE,
        null,
        (_, stored) -> {
          NamedMember text = NamedMember.decode(stored);
          return (text.present() || removed.add(text.value())) && --left[0] >= 0;
        });
    if (left[0] < 0) {
      return members;
    }
    Ids targets = new Ids();
    removed.forEach(value -> targets.add(resolver.idOf(value)));
    return targets.sorted();
  }

  /**
   * The entries whose links may count otherwise than they did, or null if the history is too short.
   */
  private long @Nullable [] changedSince(
      OverruledLinks.Known known, long group, MemberKind kind, long[] members) {
    long[] changed = published.history().membersChangedSince(known.usn(), group, members);
    List<byte[]> edited = published.history().texts().editedSince(known.usn(), group, kind);
    if (changed == null || edited == null) {
      return null;
    }
    Ids suspects = new Ids().addAll(known.members()).addAll(changed);
    edited.forEach(key -> suspects.add(resolver.idOf(key)));
    return suspects.sorted();
  }

  /** The groups whose links to an entry do count, in order. */
  long[] groupsOf(Entry member, MemberKind kind) {
    long[] groups = member.row().groups(kind);
    return published.anyDanglingName()
        ? Arrays.stream(groups).filter(group -> !isOverruled(member.row(), group, kind)).toArray()
        : groups;
  }

  /** The highest stamp that an add of a value may have to beat, besides its own form's. */
  Stamp lastRemoval(long group, MemberKind kind, byte[] key, @Nullable Entry holder) {
    return removedTexts(group, kind, () -> NameSpans.of(store, key, holder)).latest;
  }

  private RemovedTexts removedTexts(long group, MemberKind kind, Supplier<NameSpans> spans) {
    List<NamedMember> removed = new ArrayList<>(0);
    if (anyRemovedText(group, kind)) {
      spans
          .get()
          .visit(
              UnaryOperator.identity(),
              (from, to) -> {
                StoredTexts.scan(
                    lookup,
                    group,
                    kind,
                    from,
                    to,
                    (_, stored) -> {
                      NamedMember text = NamedMember.decode(stored);
                      return text.present() || removed.add(text);
                    });
                return true;
              });
    }
    return new RemovedTexts(kind, removed);
  }

  private boolean anyRemovedText(long group, MemberKind kind) {
    if (!kind.namesEntries() || !published.anyDanglingName()) {
      return false;
    }
    lookup.readBeyondRecord();
    return store.termHead(Keys.removedMemberNamesTerm(group, kind)).length > 0;
  }

  /** Some removed texts. Only those that are later than an add in question are resolved. */
  private final class RemovedTexts {
    /** The latest last. */
    private final List<NamedMember> unresolved;

    private final Map<Binding.Target, List<Binding>> resolved = new HashMap<>();
    private final MemberKind kind;
    private final Stamp latest;

    RemovedTexts(MemberKind kind, List<NamedMember> texts) {
      this.kind = kind;
      texts.sort(Comparator.comparing(NamedMember::stamp));
      unresolved = texts;
      latest = texts.isEmpty() ? EntryState.IMPORTED : texts.getLast().stamp();
    }

    boolean anyAfter(Stamp stamp) {
      return latest.beats(stamp);
    }

    boolean overrule(Binding add) {
      while (!unresolved.isEmpty() && unresolved.getLast().stamp().beats(add.stamp())) {
        NamedMember text = unresolved.removeLast();
        if (MemberText.binding(kind, text, resolver) instanceof Binding removal) {
          resolved.computeIfAbsent(removal.target(), _ -> new ArrayList<>(1)).add(removal);
        }
      }
      return resolved.getOrDefault(add.target(), List.of()).stream()
          .anyMatch(removal -> resolver.overrules(removal, add));
    }
  }
}
