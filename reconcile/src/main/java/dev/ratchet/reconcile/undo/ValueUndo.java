package dev.ratchet.reconcile.undo;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.BoundName;
import dev.ratchet.directory.entry.ControlFlags;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.NamedValues;
import dev.ratchet.directory.entry.UidValue;
import dev.ratchet.directory.recycle.Tombstone;
import dev.ratchet.history.Event;
import dev.ratchet.history.EventText;
import dev.ratchet.platform.Wording;
import dev.ratchet.reconcile.api.EntryValue;
import dev.ratchet.reconcile.plan.MovePlanner;
import dev.ratchet.reconcile.plan.SchemaCheck;
import dev.ratchet.reconcile.write.CopiedEntry;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Rdn;
import dev.ratchet.schema.Types;
import dev.ratchet.schema.View;
import dev.ratchet.security.access.ReadAccess;
import dev.ratchet.security.policy.BarAttributes;
import dev.ratchet.state.EntryState;
import dev.ratchet.state.MemberEnd;
import dev.ratchet.state.MemberLink;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.state.change.Name;
import dev.ratchet.write.PosixNumber;
import dev.ratchet.write.request.Mod;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The edits that give one entry the values that it would have without the author. */
final class ValueUndo {
  private static final int MEMBERS_A_WRITE = 10_000;

  /** One write, and the highest version that it overwrites. */
  record Part(List<Mod> mods, long version) {}

  /** Those of all attributes but the members. */
  final List<Mod> mods = new ArrayList<>();

  /** Additions come first, because a group may need a member at all times. */
  final List<Part> memberParts = new ArrayList<>();

  /** The entries that the values name, by ID. */
  final Map<Long, Dn> names = new HashMap<>();

  /** What stays on purpose. */
  final List<String> left = new ArrayList<>(0);

  /** What should go back, and cannot. */
  final List<String> problems = new ArrayList<>(0);

  /**
   * A write has one version, which must beat the newest value that it overwrites. On its other
   * values it then also beats older writes that have yet to arrive. So while there may be such,
   * each version gets a write of its own.
   */
  private final boolean heardEverySite;

  private final Subject subject;
  private final Entry entry;
  private final Directory directory;
  private final MovePlanner moves;
  private final UniqueHolders unique;
  private final OtherEntries others;

  private final EventText text;
  private final EndUndo ends;

  ValueUndo(
      Subject subject,
      Directory directory,
      OtherEntries others,
      boolean heardEverySite,
      long nowMillis) {
    this.others = others;
    unique = others.unique();
    this.heardEverySite = heardEverySite;
    this.subject = subject;
    this.directory = directory;
    moves = others.moves();

    entry = subject.entry();
    text = new EventText(directory);
    ends = new EndUndo(subject, directory, nowMillis);
    subject.past().attributes().forEach((name, past) -> plan(directory.schema().attr(name), past));
    keepIdleStart();
    SecretUndo.voidKeysWithNewestPassword(subject, mods);
    dropWhatWouldBeRefused();
  }

  /** A limit that came back without its start would count from now, and wake the dormant. */
  private void keepIdleStart() {
    Attr start = Types.IDLE_SINCE.attr();
    if (entry.has(start)
        && mods.stream().anyMatch(mod -> mod.attr().name().equals(EntryPast.IDLE_LIMIT))
        && mods.stream().noneMatch(mod -> mod.attr().equals(start))) {
      mods.add(new Mod(Mod.Kind.REPLACE, start, entry.values(start)));
    }
  }

  private void plan(Attr attr, AttributePast past) {
    boolean isSecret = new SecretUndo(subject, mods, left, problems).plan(attr, past);
    if (subject.past().isPartOfAdd(past)) {
      return;
    }
    if (!isSecret) {
      putBack(attr, past);
    }
    if (past.overruledBy() instanceof Event later) {
      left.add("kept the change of " + attr + " " + byWhom(later, text));
    }
  }

  private void putBack(Attr attr, AttributePast past) {
    if (past.isAuthorsSecret()) {
      problems.add("left " + attr + ", whose old values may have been secret; use ratchet recover");
    } else if (past.lacksOldValues()) {
      problems.add(
          "left " + attr + ", whose old values were too large to keep; use ratchet recover");
    } else if (MemberKind.of(attr.name()) instanceof MemberKind kind) {
      planMembers(attr, kind, past, true);
      planMembers(attr, kind, past, false);
    } else if (attr.type().userModifiable() && !isRenumbered(attr)) {
      planValues(attr, past);
    }
  }

  static String byWhom(Event event, EventText text) {
    return "by %s at %s"
        .formatted(
            text.nameOf(event.author()),
            Wording.time(Instant.ofEpochMilli(event.stamp().timeMillis())));
  }

  /** What the edits amount to, for people. */
  String description() {
    List<String> parts = new ArrayList<>();
    List<Attr> plain =
        Stream.concat(mods.stream(), memberParts.stream().flatMap(part -> part.mods.stream()))
            .map(Mod::attr)
            .filter(attr -> !ReadAccess.declaredSecret(attr.type()))
            .toList();
    if (!plain.isEmpty()) {
      parts.add(CopiedEntry.describe(plain.stream()));
    }
    mods.stream()
        .map(Mod::attr)
        .filter(attr -> ReadAccess.declaredSecret(attr.type()))
        .forEach(attr -> parts.add("voided " + attr));
    return String.join(", and ", parts);
  }

  private boolean isRenumbered(Attr attr) {
    return Stream.of(PosixNumber.values())
        .anyMatch(number ->
            number.type().attr().equals(attr)
                && subject.formerNumber(number) != null
                && subject.claim(number, directory) != null);
  }

  private void planValues(Attr attr, AttributePast past) {
    Set<ByteBuffer> held =
        subject.stored(attr).stream().map(ByteBuffer::wrap).collect(Collectors.toSet());
    List<byte[]> going =
        past.toMake(false).stream()
            .filter(value ->
                held.contains(ByteBuffer.wrap(value))
                    && !findsEnds(attr, value)
                    && !keepsEnd(attr, value)
                    && !unique.hasGivenUp(entry.id(), attr, value))
            .toList();
    List<byte[]> coming =
        past.toMake(true).stream()
            .filter(
                value -> !held.contains(ByteBuffer.wrap(value)) && !ends.isOfOutsider(attr, value))
            .map(value -> withoutStaleFlag(attr, value))
            .toList();
    NameEdits due = new NameEdits(going, coming).byMeaning(subject, attr, directory);
    List<byte[]> removed = shown(attr, due.going().stream(), false);
    List<byte[]> added = shown(attr, due.coming().stream(), true);
    if (added.stream().anyMatch(value -> unique.isTaken(entry, attr, value, moves))) {
      problems.add("left " + attr + ", since another entry has its old value");
      return;
    }
    if (attr.type().holdsNames()
        ? added.isEmpty() && removed.isEmpty()
        : Arrays.deepEquals(added.toArray(), removed.toArray())) {
      return;
    }
    List<Mod> edits = new ArrayList<>(2);
    // An entry may show a single value otherwise than it stores it, as with userAccountControl.
    if (attr.type().singleValued()) {
      edits.add(new Mod(Mod.Kind.REPLACE, attr, added));
    } else if (attr.type().equality() == null) {
      // LDAP cannot name one of such values, as of a photo or a fax number.
      Set<ByteBuffer> gone = AttributePast.keys(removed);
      Stream<byte[]> staying =
          entry.values(attr).stream().filter(value -> !gone.contains(ByteBuffer.wrap(value)));
      edits.add(new Mod(Mod.Kind.REPLACE, attr, Stream.concat(staying, added.stream()).toList()));
    } else {
      edits.add(new Mod(Mod.Kind.DELETE, attr, removed));
      edits.add(new Mod(Mod.Kind.ADD, attr, added));
      edits.removeIf(mod -> mod.values().isEmpty());
    }
    mods.addAll(edits);
  }

  /**
   * Others' ends, also those that have yet to arrive, count only while the group has this class.
   */
  private static boolean findsEnds(Attr attr, byte[] value) {
    return attr.type().equals(Types.OBJECT_CLASS)
        && MemberEnd.CLASS.equalsIgnoreCase(new String(value, UTF_8));
  }

  private boolean keepsEnd(Attr attr, byte[] value) {
    if (ends.deletedMember(attr, value, moves) instanceof UUID member) {
      left.add("kept the end of the deleted member " + member);
      return true;
    }
    return ends.isOfOutsider(attr, value);
  }

  /**
   * A stored userAccountControl may have the flag of a disable that was lifted long ago. Written
   * again it would count, which is right only if it was the author who lifted it.
   */
  private byte[] withoutStaleFlag(Attr attr, byte[] value) {
    if (attr.type().view() != View.CONTROL_FLAGS
        || (subject.past().attributes().get(Types.NS_ACCOUNT_LOCK.name())
                instanceof AttributePast lock
            && lock.overruledBy() == null)) {
      return value;
    }
    return Long.toString(ControlFlags.of(List.of(value)) & ~ControlFlags.DISABLED).getBytes(UTF_8);
  }

  /** Takes out the edits that would lift a bar, and lists them. */
  void keepBars() {
    for (Attr attr : mods.stream().map(Mod::attr).distinct().toList()) {
      if (BarAttributes.lifts(
          attr.type(), entry.values(attr), SchemaCheck.after(entry, attr, mods))) {
        mods.removeIf(mod -> mod.attr().equals(attr));
        left.add("left the bar in " + attr + "; --lift-bars lifts it");
      }
    }
  }

  /**
   * After a refusal, keeps only the edits that shut someone out, which must not wait for the
   * others. False if that leaves nothing new to try.
   */
  boolean keepOnlyWhatShutsOut() {
    List<Mod> all = List.copyOf(mods);
    boolean dropped =
        mods.removeIf(mod ->
            !ReadAccess.declaredSecret(mod.attr().type())
                && !BarAttributes.lifts(
                    mod.attr().type(),
                    SchemaCheck.after(entry, mod.attr(), all),
                    entry.values(mod.attr())));
    dropped |= memberParts.removeIf(part -> part.mods.getFirst().kind() == Mod.Kind.ADD);
    return dropped && !(mods.isEmpty() && memberParts.isEmpty());
  }

  /** The {@link #mods}, the newest first. A part that the schema would refuse joins the next. */
  List<Part> parts() {
    NavigableMap<Long, List<Mod>> byVersion =
        mods.stream()
            .collect(
                Collectors.groupingBy(
                    mod -> subject.version(mod.attr()), TreeMap::new, Collectors.toList()));
    List<Part> parts = new ArrayList<>(1);
    List<Mod> taken = new ArrayList<>();
    int written = 0;
    for (List<Mod> next : byVersion.descendingMap().values()) {
      taken.addAll(next);
      if (taken.size() == mods.size() || (!heardEverySite && refusalOf(taken) == null)) {
        parts.add(
            new Part(
                List.copyOf(taken.subList(written, taken.size())),
                subject.version(taken.get(written).attr())));
        written = taken.size();
      }
    }
    return parts;
  }

  private void planMembers(Attr attr, MemberKind kind, AttributePast past, boolean present) {
    NavigableMap<Long, List<byte[]>> byVersion = new TreeMap<>();
    for (byte[] value : past.toMake(present)) {
      if (present && ends.hasPassed(text.entryIn(attr.type(), value))) {
        left.add(
            "left out %s, whose time is up"
                .formatted(new String(text.shown(attr.type(), value), UTF_8)));
      } else if (present
          && kind == MemberKind.MEMBER_UID
          && !entry.hasMemberName(kind, attr.type().normalize(value))
          && others.uidTakers().hasPassedOn(value, past.removal(value))) {
        left.add(
            "left out the %s %s, which a newer account has"
                .formatted(attr, new String(value, UTF_8)));
      } else if (versionIfDue(attr, kind, past, value, present) instanceof Long version) {
        byVersion.computeIfAbsent(version, _ -> new ArrayList<>(1)).add(value);
      }
    }
    Map<Long, List<byte[]>> writes =
        heardEverySite && !byVersion.isEmpty()
            ? Map.of(
                byVersion.lastKey(), byVersion.values().stream().flatMap(List::stream).toList())
            : byVersion;
    writes.forEach((version, values) ->
        shown(attr, values.stream(), present).stream()
            .gather(Gatherers.windowFixed(MEMBERS_A_WRITE))
            .map(some -> new Mod(present ? Mod.Kind.ADD : Mod.Kind.DELETE, attr, some))
            .map(ends::withEnds)
            .forEach(some ->
                memberParts.add(
                    new Part(
                        some, Math.max(version, entry.version(some.getLast().attr().name()))))));
  }

  /** Null unless a member value is the other way, and nobody has stamped it since the author. */
  private @Nullable Long versionIfDue(
      Attr attr, MemberKind kind, AttributePast past, byte[] value, boolean present) {
    byte[] key = attr.type().normalize(value);
    if (UidValue.of(kind, value) != null) {
      // It has no link, and its stored form has the name that its entry had then.
      byte[] shown = text.shown(attr.type(), value);
      boolean held =
          entry.hasValue(
              new Filter.Equal(attr, shown, attr.type().normalize(shown), Dn.parseOrNull(shown)));
      return present == held ? null : subject.past().authorsLastVersion();
    }
    long id = text.entryIn(attr.type(), value);
    EntryState member =
        directory.get(id) instanceof Entry live
            ? live.state()
            : Tombstone.of(directory, id) instanceof Tombstone kept ? kept.state() : null;
    MemberLink link = member == null ? null : member.link(entry.id(), kind);
    // The author may have turned a text into the link that is about to go.
    boolean linked =
        link != null && link.present() && !(present && past.isToGo(BoundName.of(id).bytes()));
    if (present == (entry.hasMemberName(kind, key) || linked)) {
      return null;
    }
    if (link != null && link.stamp().version() > subject.past().authorsLastVersion()) {
      left.add(
          "kept a later change of the %s %s"
              .formatted(attr, new String(text.shown(attr.type(), value), UTF_8)));
      return null;
    }
    return Math.max(link == null ? 0 : link.stamp().version(), entry.version(kind, key));
  }

  /**
   * As a client would write them, without those that a rename settles or whose entries stay
   * deleted.
   */
  private List<byte[]> shown(Attr attr, Stream<byte[]> stored, boolean added) {
    List<byte[]> values = new ArrayList<>();
    int leftOut = 0;
    for (byte[] value : stored.filter(each -> !isPartOfName(attr, each)).toList()) {
      long id = text.entryIn(attr.type(), value);
      if (id != EntryId.NONE
          && (!moves.isLive(id) || (added && NameEdits.wouldGainRight(attr, value, directory)))) {
        leftOut++;
        continue;
      }
      values.add(text.shown(attr.type(), value));
      if (id != EntryId.NONE
          && Dn.parseOrNull(EntryValue.partsOf(attr, values.getLast()).name()) instanceof Dn dn) {
        names.put(id, dn);
      }
    }
    if (added && leftOut > 0) {
      left.add(
          "left out %d of %s, whose entries are deleted or newer than the values"
              .formatted(leftOut, attr));
    }
    return values;
  }

  /** A dry run finds the entry under the name that the real one has taken from it by now. */
  private boolean isPartOfName(Attr attr, byte[] value) {
    return subject.past().formerName() instanceof Name former
        && Stream.of(former, entry.name())
            .anyMatch(name -> NamedValues.isPartOf(Rdn.of(name.rdn()), attr.type(), value));
  }

  /** Someone's later value may need a class that the author added. */
  private void dropWhatWouldBeRefused() {
    if (mods.isEmpty() || refusalOf(mods) == null) {
      return;
    }
    if (others.takenNumber(entry, mods) instanceof String taken) {
      problems.add(taken);
    }
    Map<Attr, List<Mod>> byAttribute =
        mods.stream()
            .collect(Collectors.groupingBy(Mod::attr, LinkedHashMap::new, Collectors.toList()));
    mods.clear();
    byAttribute.forEach((attr, edits) -> {
      if (refusalOf(Stream.concat(mods.stream(), edits.stream()).toList())
          instanceof String refusal) {
        problems.add("left " + attr + ": " + refusal);
      } else {
        mods.addAll(edits);
      }
    });
  }

  private @Nullable String refusalOf(List<Mod> edits) {
    return SchemaCheck.refusalOf(entry, edits) instanceof String refusal
        ? refusal
        : others.takenNumber(entry, edits);
  }
}
