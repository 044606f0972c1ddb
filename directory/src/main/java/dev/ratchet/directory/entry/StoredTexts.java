package dev.ratchet.directory.entry;

import dev.ratchet.directory.published.EndedTexts;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.state.NamedMember;
import dev.ratchet.state.Spellings;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.store.Database;
import dev.ratchet.store.Keys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads the member values that are kept as text, each under a key of its group. */
final class StoredTexts {
  /** Passing fewer ended texts than these costs less than a seek. */
  private static final int MIN_ENDED_RUN = 16;

  /** A longer run is noted in parts, since each edit of the group spoils the part being read. */
  private static final int MAX_ENDED_RUN = 1024;

  private final EntryFinder lookup;
  private final PublishedState published;
  private final NameResolver resolver;
  private final OverruledMembers overruled;

  StoredTexts(EntryFinder lookup) {
    this.lookup = lookup;
    published = lookup.published();
    resolver = new NameResolver(lookup);
    overruled = new OverruledMembers(lookup, resolver);
  }

  /** Visits the keys and records of a group's texts, from a key on and before another. */
  static void scan(
      EntryFinder lookup,
      long group,
      MemberKind kind,
      byte[] from,
      byte @Nullable [] to,
      BiPredicate<byte[], byte[]> visitor) {
    if (kind.namesEntries() && !lookup.published().anyDanglingName()) {
      return;
    }
    lookup.readBeyondRecord();
    lookup
        .published()
        .store()
        .database()
        .scanNames(
            Keys.namedMember(group, kind, from),
            at -> {
              byte[] whole = at.key();
              byte[] key = Keys.memberKeyOf(whole);
              return Keys.kindOf(whole) == kind
                  && (to == null || Arrays.compareUnsigned(key, to) < 0)
                  && visitor.test(key, at.value());
            });
  }

  /** Visits all of a group's texts, removed ones too. */
  void all(long group, MemberKind kind, Predicate<MemberText> visitor) {
    overruled.beginPass();
    scan(
        lookup,
        group,
        kind,
        Database.NONE,
        null,
        (key, stored) -> visitor.test(current(group, kind, key, NamedMember.decode(stored))));
  }

  /** The stored forms of those of a group's texts that no client has removed. */
  List<byte[]> values(long group, MemberKind kind) {
    List<byte[]> values = new ArrayList<>(0);
    scan(
        lookup,
        group,
        kind,
        Database.NONE,
        null,
        (key, stored) -> {
          NamedMember member = NamedMember.decode(stored);
          return !member.present() || isVacated(key, member) || values.add(member.value());
        });
    return values;
  }

  void shown(long group, MemberKind kind, Predicate<MemberText> visitor) {
    shown(group, kind, Database.NONE, null, visitor);
  }

  /** Visits those that are shown, from a key on and before another. It skips {@link EndedTexts}. */
  void shown(
      long group,
      MemberKind kind,
      byte[] from,
      byte @Nullable [] to,
      Predicate<MemberText> visitor) {
    overruled.beginPass();
    for (byte[] next = from; next != null; ) {
      next = new Stretch(group, kind, visitor).read(next, to);
    }
  }

  @Nullable MemberText get(long group, MemberKind kind, byte[] key) {
    lookup.readBeyondRecord();
    overruled.beginPass();
    byte[] stored = published.store().name(Keys.namedMember(group, kind, key));
    return stored.length == 0 ? null : current(group, kind, key, NamedMember.decode(stored));
  }

  private MemberText current(long group, MemberKind kind, byte[] key, NamedMember member) {
    Edit.MemberName value =
        new Edit.MemberName(kind, key, member.value(), true).since(member.began());
    if (!member.present() || (kind.namesEntries() && isVacated(key, member))) {
      return MemberText.ended(value, member.stamp());
    }
    MemberText text = MemberText.of(value, member.stamp(), resolver);
    return kind.namesEntries()
            && text.referent() instanceof Referent referent
            && Spellings.isWaiting(member.value())
            && overruled.isOverruled(group, kind, key, member, referent, text.member())
        ? MemberText.ended(value, member.stamp())
        : text;
  }

  private boolean isVacated(byte[] key, NamedMember member) {
    return MemberTexts.vacated(published, key) >= member.stamp().version();
  }

  /** One pass of an iterator, from where no range of ended texts lies up to the next. */
  private final class Stretch {
    private final EndedTexts ranges = published.history().endedTexts();
    private final long usn = published.appliedUsn();
    private final long group;
    private final MemberKind kind;
    private final Predicate<MemberText> visitor;

    /** The ended texts that it has just passed lie in [runFrom, runTo). */
    private byte[] runFrom = Database.NONE;

    private byte[] runTo = Database.NONE;
    private int run;
    private boolean runJoinsRange;
    private byte @Nullable [] resume;

    Stretch(long group, MemberKind kind, Predicate<MemberText> visitor) {
      this.group = group;
      this.kind = kind;
      this.visitor = visitor;
    }

    /** Returns the key to go on from, or null at the end. */
    byte @Nullable [] read(byte[] from, byte @Nullable [] to) {
      byte[] skippedTo = ranges.endOfRangeAt(whole(from));
      runJoinsRange = skippedTo != null;
      runFrom = skippedTo == null ? from : Keys.memberKeyOf(skippedTo);
      byte[] range = ranges.nextRange(whole(runFrom));
      scan(
          lookup,
          group,
          kind,
          runFrom,
          to,
          (key, stored) -> {
            if (range != null && Arrays.compareUnsigned(whole(key), range) >= 0) {
              resume = runTo = Keys.memberKeyOf(range);
              runJoinsRange = true;
              return false;
            }
            return visit(key, NamedMember.decode(stored));
          });
      endRun();
      return resume;
    }

    private boolean visit(byte[] key, NamedMember member) {
      long before = published.appliedUsn();
      MemberText text = current(group, kind, key, member);
      if (!text.present() && isEnded(key, member, before)) {
        runTo = Keys.next(key);
        resume = ++run < MAX_ENDED_RUN ? null : runTo;
        return resume == null;
      }
      endRun();
      runFrom = Keys.next(key);
      return !text.present() || visitor.test(text);
    }

    /** What is worked out from several reads is believed only if no batch came between them. */
    private boolean isEnded(byte[] key, NamedMember member, long usnBefore) {
      return !member.present()
          || isVacated(key, member)
          || (resolver.endedWithItsEntry(UidValue.nameIn(kind, member.value()), written(member))
              && published.seenUsn() == usnBefore);
    }

    private long written(NamedMember member) {
      return UidValue.of(kind, member.value()) == null ? 0 : member.stamp().version();
    }

    private void endRun() {
      if (run >= (runJoinsRange ? 1 : MIN_ENDED_RUN)) {
        ranges.add(group, whole(runFrom), whole(runTo), usn);
      }
      run = 0;
      runJoinsRange = false;
    }

    private byte[] whole(byte[] key) {
      return Keys.namedMember(group, kind, key);
    }
  }
}
