package dev.ratchet.state;

import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import dev.ratchet.state.StampedValues.Element;
import dev.ratchet.state.StampedValues.Element.Kind;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.state.change.Name;
import dev.ratchet.state.change.Op;
import dev.ratchet.state.change.Removals;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The conflict rules for one entry. Every mutator keeps the higher stamp, so the order of calls
 * does not matter. A state that lacks its entry's creation is only a fragment, and counts as
 * deleted.
 */
public final class EntryState {
  /** The stamp of imported data, which every change beats. */
  public static final Stamp IMPORTED = new Stamp(0, 0, RunId.IMPORT, 0);

  static final String OBJECT_CLASS = "objectClass";

  @Nullable UUID uuid;
  long createdSeconds;
  long modifiedSeconds;

  /** Deleted with nothing kept: by format 1, or because only a fragment is held. */
  boolean erased;

  /** In stamp order. */
  List<Deletion> deletions = List.of();

  @Nullable Name name;

  /** That of the add or rename which gave the name. It decides among the entry's own names. */
  Stamp givenStamp = IMPORTED;

  /** The same, or that of a later undelete. It decides among the entries that claim one name. */
  Stamp nameStamp = IMPORTED;

  @Nullable Stamp markStamp;
  int memberKinds;
  final List<AttributeState> attributes = new ArrayList<>();
  final List<MemberLink> links = new ArrayList<>();

  // These three are this server's own, and no part of the replicated state.
  long usn;
  long arrivedSeconds;
  boolean tidy;

  /** Applies all but the member values, which live elsewhere: see {@link MemberLink}. */
  public void apply(Op op, Stamp stamp) {
    // A merged state brings its own time.
    long seconds = op instanceof Op.Merge ? 0 : secondsOf(stamp);
    modified(seconds);
    switch (op) {
      case Op.Add add -> {
        create(add.uuid(), seconds);
        rename(add.name(), stamp);
        edit(add.edits(), stamp);
      }
      case Op.Modify modify -> edit(modify.edits(), stamp);
      case Op.Rename rename -> {
        rename(rename.name(), Objects.requireNonNullElse(rename.given(), stamp));
        claim(stamp);
        edit(rename.edits(), stamp);
      }
      case Op.Delete delete -> {
        if (delete.author() instanceof Long author) {
          if (delete.tree() instanceof Stamp tree) {
            put(new Deletion(tree, author, false));
            if (delete.ownStamp()) {
              put(Deletion.step(stamp, author));
            }
          } else {
            put(new Deletion(stamp, author, false));
          }
        } else {
          erased = true;
        }
      }
      case Op.Undelete undelete ->
          undelete.deletes().forEach(delete -> put(new Deletion(delete, EntryId.NONE, true)));
      case Op.HideTree _, Op.Vacate _, Op.HeldName _ -> {}
      case Op.Mark mark -> mark(mark.nameStamp());
      case Op.Merge merge -> absorb(merge.state());
    }
  }

  public static long secondsOf(Stamp stamp) {
    return Math.max(0, stamp.timeMillis() / 1000);
  }

  private void edit(List<Edit> edits, Stamp stamp) {
    for (Edit edit : edits) {
      switch (edit) {
        case Edit.Replace e -> put(AttributeState.Whole.of(e.attribute(), e.values(), stamp));
        case Edit.Value e ->
            put(e.attribute(), new Element(e.value(), e.present(), e.stampIn(stamp)));
        case Edit.NamingValue e ->
            put(
                e.attribute(),
                new Element(e.value(), true, stamp, e.keepsLast() ? Kind.COVER : Kind.NAMING));
        case Edit.Condense e -> set(e.attribute()).merge(e.removals());
        case Edit.Restate e ->
            put(AttributeState.Whole.of(e.attribute(), e.values(), e.stampIn(stamp)));
        case Edit.RemovedSpellings e ->
            set(e.attribute()).merge(Removals.of(e.hashes(), stamp.version()));
        case Edit.SeenMoves _ -> {}
        case Edit.Member e when e.kind() == MemberLink.BREAK -> {}
        case Edit.Member e -> hasMembers(e.kind());
        case Edit.MemberName e -> hasMembers(e.kind());
      }
    }
  }

  /** Two servers may each add a copy of one entry. */
  public void create(UUID entryUuid, long seconds) {
    createdSeconds = uuid == null ? seconds : Math.max(createdSeconds, seconds);
    uuid = entryUuid;
  }

  public void modified(long seconds) {
    modifiedSeconds = Math.max(modifiedSeconds, seconds);
  }

  /** Notes this server's USN and clock for a change. Arrival is never before the change's time. */
  public void arrived(long atUsn, long seconds) {
    usn = Math.max(usn, atUsn);
    arrivedSeconds = Math.max(arrivedSeconds, Math.max(seconds, modifiedSeconds));
  }

  /**
   * Like {@link #arrived}, after an {@link Op.Merge}. Memberships alone are no change of the
   * member. Nor is an erased entry dated anew, which would put off its purge.
   */
  public void arrivedByMerge(long atUsn, long seconds) {
    if (modifiedSeconds > 0) {
      arrived(atUsn, erased ? 0 : seconds);
    }
  }

  public void rename(Name newName, Stamp stamp) {
    claim(stamp);
    if (!givenStamp.beats(stamp)) {
      name = newName;
      givenStamp = stamp;
      for (int i = 0; i < attributes.size(); i++) {
        if (attributes.get(i) instanceof StampedValues set) {
          set.renamed(stamp);
        }
      }
    }
  }

  void claim(Stamp stamp) {
    if (stamp.beats(nameStamp)) {
      nameStamp = stamp;
    }
  }

  void mark(Stamp stamp) {
    if (markStamp == null || stamp.beats(markStamp)) {
      markStamp = stamp;
    }
  }

  public void hasMembers(MemberKind kind) {
    memberKinds |= 1 << kind.code();
  }

  /** Adds an imported attribute. */
  public void load(String attribute, List<byte[]> values) {
    if (Edit.perValue(attribute)) {
      for (byte[] value : values) {
        put(attribute, new Element(value, true, IMPORTED));
      }
    } else {
      put(AttributeState.Whole.of(attribute, values, IMPORTED));
    }
  }

  void put(AttributeState.Whole attribute) {
    int at = find(attribute.name());
    if (at < 0 && !Edit.perValue(attribute.name())) {
      attributes.add(-at - 1, attribute);
    } else if (at < 0 || !(attributes.get(at) instanceof AttributeState.Whole held)) {
      set(attribute.name()).merge(attribute);
    } else if (!held.stamp().beats(attribute.stamp())) {
      attributes.set(at, attribute);
    }
  }

  void put(String attribute, Element element) {
    set(attribute).merge(element.under(givenStamp));
  }

  /** The attribute, taken apart into its values if it was whole. */
  StampedValues set(String attribute) {
    int at = find(attribute);
    if (at >= 0 && attributes.get(at) instanceof StampedValues held) {
      held.spelled(attribute);
      return held;
    }
    StampedValues set = new StampedValues(attribute);
    if (at < 0) {
      attributes.add(-at - 1, set);
    } else {
      set.merge((AttributeState.Whole) attributes.set(at, set));
    }
    return set;
  }

  void put(Deletion deletion) {
    int at = Collections.binarySearch(deletions, deletion, Comparator.comparing(Deletion::stamp));
    deletions = new ArrayList<>(deletions);
    if (at < 0) {
      deletions.add(-at - 1, deletion);
    } else if (deletion.cancelled()) {
      deletions.set(at, deletion);
    }
  }

  public void put(MemberLink link) {
    int at = find(link);
    if (at < 0) {
      links.add(-at - 1, link);
    } else {
      links.set(at, links.get(at).merge(link));
    }
  }

  /** Takes out the memberships of these groups, and returns them. */
  public List<MemberLink> removeLinks(LongPredicate groups) {
    List<MemberLink> removed = new ArrayList<>(0);
    links.removeIf(link -> groups.test(link.group()) && removed.add(link));
    return removed;
  }

  /** Makes this the entry's only record: all its index keys exist, and none that are stale. */
  public void setTidy() {
    tidy = true;
    erased |= uuid == null;
  }

  /** Takes in a stored record. */
  public void absorb(byte[] record) {
    StateCodec.decodeInto(this, record);
    tidy = false;
  }

  public boolean live() {
    return uuid != null && !deleted();
  }

  public boolean deleted() {
    for (int i = 0; i < deletions.size(); i++) {
      if (!deletions.get(i).cancelled()) {
        return true;
      }
    }
    return erased;
  }

  /** Whether it lacks its entry's creation, and no delete of format 1 explains that. */
  public boolean isFragment() {
    return uuid == null && !erased;
  }

  /** Whether it has been undeleted, and not deleted again. */
  public boolean undeleted() {
    return !deletions.isEmpty() && !deleted();
  }

  /** Whether it is live, or a tombstone that keeps its values and memberships. */
  public boolean whole() {
    return uuid != null && !erased;
  }

  public List<Deletion> deletions() {
    return deletions;
  }

  /** Whether it has the delete with this stamp, cancelled or not. */
  public boolean hasHadDelete(Stamp stamp) {
    return deletions.stream().anyMatch(deletion -> deletion.stamp().equals(stamp));
  }

  public boolean tidy() {
    return tidy;
  }

  public @Nullable UUID uuid() {
    return uuid;
  }

  public @Nullable Name name() {
    return name;
  }

  public Stamp givenStamp() {
    return givenStamp;
  }

  public Stamp nameStamp() {
    return nameStamp;
  }

  /** Whether the current name carries the conflict mark. A later rename beats the mark. */
  public boolean marked() {
    return markStamp != null && markStamp.compareTo(nameStamp) == 0;
  }

  public boolean carriesMark() {
    return markStamp != null;
  }

  public boolean isGroup() {
    return memberKinds != 0;
  }

  public long usn() {
    return usn;
  }

  public long arrivedSeconds() {
    return arrivedSeconds;
  }

  public List<AttributeState> attributes() {
    return attributes;
  }

  /** The attributes, and then any value that a merge took away and that is shown all the same. */
  public List<AttributeState> indexedAttributes() {
    List<AttributeState> missing = Flaws.missingNamingValues(this);
    if (LaterLockout.start(this) instanceof AttributeState start) {
      missing = Stream.concat(missing.stream(), Stream.of(start)).toList();
    }
    return missing.isEmpty()
        ? attributes
        : Stream.concat(attributes.stream(), missing.stream()).toList();
  }

  public @Nullable AttributeState attribute(String attribute) {
    int at = find(attribute);
    return at < 0 ? null : attributes.get(at);
  }

  public List<MemberLink> links() {
    return links;
  }

  public @Nullable MemberLink link(long group, MemberKind kind) {
    int at = find(new MemberLink(group, kind, false, IMPORTED));
    return at < 0 ? null : links.get(at);
  }

  /** Binary search that tries the end first, since records are read in order. */
  private int find(String attribute) {
    int low = 0;
    int high = attributes.size() - 1;
    for (int at = high; low <= high; at = (low + high) >>> 1) {
      int order = order(attributes.get(at).name(), attribute);
      if (order == 0) {
        return at;
      } else if (order < 0) {
        low = at + 1;
      } else {
        high = at - 1;
      }
    }
    return -low - 1;
  }

  private int find(MemberLink link) {
    return links.isEmpty() || links.getLast().order(link) < 0
        ? -links.size() - 1
        : Collections.binarySearch(links, link, MemberLink::order);
  }

  /** objectClass, then the alphabet: an order that does not depend on the order of arrival. */
  static int order(String a, String b) {
    boolean aFirst = a.equals(OBJECT_CLASS);
    boolean bFirst = b.equals(OBJECT_CLASS);
    return aFirst || bFirst ? Boolean.compare(bFirst, aFirst) : compareIgnoringCase(a, b);
  }

  /** As {@link String#compareToIgnoreCase}, which looks up each letter that differs in a table. */
  private static int compareIgnoringCase(String a, String b) {
    for (int i = 0, end = Math.min(a.length(), b.length()); i < end; i++) {
      char x = a.charAt(i);
      char y = b.charAt(i);
      if (x != y) {
        if ((x | y) > Byte.MAX_VALUE) {
          return a.compareToIgnoreCase(b);
        } else if (lower(x) != lower(y)) {
          return lower(x) - lower(y);
        }
      }
    }
    return a.length() - b.length();
  }

  private static int lower(char ascii) {
    return ascii >= 'A' && ascii <= 'Z' ? ascii + 'a' - 'A' : ascii;
  }
}
