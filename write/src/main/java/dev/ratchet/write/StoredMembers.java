package dev.ratchet.write;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.BoundName;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.EntryFinder;
import dev.ratchet.directory.entry.MemberText;
import dev.ratchet.directory.entry.MemberTexts;
import dev.ratchet.directory.entry.Members;
import dev.ratchet.directory.entry.NameResolver;
import dev.ratchet.directory.entry.Referent;
import dev.ratchet.directory.entry.UidValue;
import dev.ratchet.directory.index.IdSet;
import dev.ratchet.directory.published.MemberList;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Dn;
import dev.ratchet.state.EntryState;
import dev.ratchet.state.MemberLink;
import dev.ratchet.state.Spellings;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.KeptValues;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.write.request.Refusal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One member attribute as the store has it. Every answer is remembered, so that a second check of
 * the same write, on the replica's thread, reads nothing again.
 */
final class StoredMembers {
  /**
   * The forms that a client's value may be stored in.
   *
   * @param name the text that is stored, or else the one that would be
   * @param otherNames the rest of those
   * @param reference null if the value names no entry
   */
  record Forms(MemberValue name, List<MemberValue> otherNames, @Nullable MemberValue reference) {
    List<MemberValue> all() {
      List<MemberValue> all = new ArrayList<>(otherNames);
      all.add(name);
      if (reference != null) {
        all.add(reference);
      }
      return all;
    }
  }

  /**
   * A replacement set against the stored one.
   *
   * @param same the stored values that the client spelled exactly as they are shown
   * @param otherGiven the rest of the client's values, which may be other spellings of stored ones
   */
  record Difference(
      Predicate<ReadKey> same, List<byte[]> otherGiven, List<MemberValue> otherStored) {}

  private final Reads reads;
  private final Directory directory;

  private final MemberCharge charge;
  private final MemberHints hints;
  private final @Nullable Entry group;
  private final MemberKind kind;
  private final Attr attr;
  private final Map<ByteBuffer, Forms> forms = new HashMap<>();

  private final Map<ReadKey, Optional<MemberValue>> textReferences = new HashMap<>();
  private final Map<ReadKey, List<MemberValue>> twins = new HashMap<>();
  private final Map<Long, MemberValue> unbound = new HashMap<>(0);
  private final Map<ReadKey, Boolean> present = new HashMap<>();
  private final Map<ReadKey, Long> versions = new HashMap<>();
  private final Map<ReadKey, Stamp> lastWords = new HashMap<>(0);
  private final Map<ReadKey, Long> beginnings = new HashMap<>(0);
  private final IdentityHashMap<List<byte[]>, Difference> differences = new IdentityHashMap<>(2);
  private List<MemberValue> listed = List.of();
  private boolean listedAll;
  private KeptValues.@Nullable KeptMembers kept;

  /** The group is null while it is being added. */
  StoredMembers(
      Reads reads, MemberHints hints, MemberCharge charge, @Nullable Entry group, MemberKind kind) {

    this.charge = charge;
    this.reads = reads;
    this.directory = reads.directory();
    this.hints = hints;
    this.group = group;
    this.kind = kind;
    this.attr = directory.schema().attr(kind.attribute());
    this.listedAll = group == null;
  }

  MemberKind kind() {
    return kind;
  }

  Attr attr() {
    return attr;
  }

  Forms forms(byte[] value) throws Refusal {
    Forms known = forms.get(ByteBuffer.wrap(value));
    if (known == null) {
      charge.addOne();
      known = resolve(value);
      forms.put(ByteBuffer.wrap(value), known);
    }
    return known;
  }

  private Forms resolve(byte[] value) throws Refusal {
    if (!kind.namesEntries()) {
      return new Forms(MemberValue.of(text(value)), List.of(), null);
    }
    NameBinder.refuseImitation(attr, UidValue.nameIn(kind, value));
    Dn dn = Dn.parseOrNull(value);
    Entry target = dn == null ? null : directory.get(dn);
    if (target == null && (dn == null || value.length > EntrySize.MAX_MEMBER_TEXT_BYTES)) {
      return new Forms(MemberValue.of(storedText(value)), List.of(), null);
    }
    List<MemberValue> names = new ArrayList<>(1);
    if (group != null) {
      group
          .memberTexts(kind, attr.type().normalize(value), target)
          .forEach(held -> names.add(MemberValue.of(held)));
    }
    names.add(MemberValue.of(text(bound(value, target))));
    return new Forms(names.getFirst(), names.subList(1, names.size()), reference(target));
  }

  private byte[] bound(byte[] value, @Nullable Entry target) {
    if (UidValue.of(kind, value) instanceof UidValue withUid) {
      return withUid.bind(new EntryFinder(directory.published()));
    }
    return target == null ? resolver().bind(value) : BoundName.of(target.id()).bytes();
  }

  /** The text that stands for the same entry. It must beat the link's removal too. */
  MemberValue unbound(Edit.Member link) throws Refusal {
    MemberValue known = unbound.get(link.target());
    if (known == null) {
      known = MemberValue.of(text(NameBinder.unbound(attr, link.target(), resolver())));
      versions.put(known.key(), Math.max(version(known), version(MemberValue.of(link))));
      unbound.put(link.target(), known);
    }
    return known;
  }

  /** The forms of the value that one of them is shown as. */
  List<MemberValue> twins(MemberValue form) throws Refusal {
    List<MemberValue> known = twins.get(form.key());
    if (known == null) {
      known = shown(form) instanceof byte[] value ? forms(value).all() : List.of();
      twins.put(form.key(), known);
    }
    return known;
  }

  private byte @Nullable [] shown(MemberValue form) {
    if (!(form.edit() instanceof Edit.MemberName text)) {
      return directory.get(form.key().id()) instanceof Entry member ? member.dnBytes() : null;
    }
    return kind.namesEntries()
            && Spellings.isWaiting(text.value())
            && MemberText.of(text, EntryState.IMPORTED, resolver()).referent()
                instanceof Referent referent
        ? referent.shown()
        : null;
  }

  /** The reference to the entry that a stored text stands for, if there is one. */
  @Nullable MemberValue reference(Edit.MemberName text) {
    return kind.namesEntries()
        ? textReferences
            .computeIfAbsent(
                MemberValue.of(text).key(),
                _ ->
                    Optional.ofNullable(resolver().resolve(text.value()))
                        .filter(Referent::namesEntry)
                        .map(referent -> reference(directory.get(referent.id()))))
            .orElse(null)
        : null;
  }

  private @Nullable MemberValue reference(@Nullable Entry target) {
    // LostAndFound has no record to hold a link.
    if (target == null || target.id() == EntryId.LOST_AND_FOUND) {
      return null;
    }
    MemberValue reference = MemberValue.of(new Edit.Member(kind, target.id(), true));
    note(reference, target);
    return reference;
  }

  private NameResolver resolver() {
    return new NameResolver(new EntryFinder(directory.published()));
  }

  private Edit.MemberName text(byte[] value) {
    return new Edit.MemberName(kind, attr.type().normalize(value), value, true);
  }

  /** A DN that is past the limits may have been stored under a key that is no longer its own. */
  private Edit.MemberName storedText(byte[] value) {
    List<Edit.MemberName> found = new ArrayList<>(1);
    if (group != null) {
      Members.named(
          directory.published(),
          group,
          kind,
          held -> !Arrays.equals(held.shown(), value) || !found.add(held.value()));
    }
    return found.isEmpty() ? text(value) : found.getFirst();
  }

  boolean has(MemberValue value) {
    Boolean known = present.get(value.key());
    if (known != null || group == null || listedAll) {
      return known != null && known;
    }
    if (value.edit() instanceof Edit.MemberName name) {
      boolean held = group.hasMemberName(kind, name.key());
      present.put(value.key(), held);
      return held;
    }
    note(value, directory.get(value.key().id()));
    return has(value);
  }

  /** The version of the value's stamp or of what ended it, or 0. */
  long version(MemberValue value) {
    if (value.edit() instanceof Edit.MemberName name) {
      return versions.computeIfAbsent(value.key(), _ -> version(name));
    }
    if (group != null && !versions.containsKey(value.key())) {
      note(value, directory.get(value.key().id()));
    }
    return versions.getOrDefault(value.key(), 0L);
  }

  private long version(Edit.MemberName name) {
    long own = group == null ? 0 : group.version(kind, name.key());
    return kind.namesEntries()
        ? Math.max(own, MemberTexts.vacated(directory.published(), name.key()))
        : own;
  }

  /** The highest stamp that an edit of the value must beat. */
  Stamp lastWord(MemberValue value) {
    long version = version(value);
    Stamp last = lastWords.computeIfAbsent(value.key(), _ -> storedStamp(value));
    // Of what ended it in another form, only the version may be known.
    return version > last.version() ? new Stamp(version, Long.MAX_VALUE, RunId.IMPORT, 0) : last;
  }

  private Stamp storedStamp(MemberValue value) {
    if (group == null) {
      return EntryState.IMPORTED;
    } else if (value.edit() instanceof Edit.MemberName name) {
      return group.lastWord(kind, name.key());
    }
    return directory.get(value.key().id()) instanceof Entry target
        ? group.lastWord(kind, target)
        : EntryState.IMPORTED;
  }

  /** {@link MemberLink#lastBegan} of a present reference, whose {@link #version} has been read. */
  long began(MemberValue reference) {
    return beginnings.getOrDefault(reference.key(), 0L);
  }

  /** Takes all that is needed of a member's entry, which may be too large to keep. */
  private void note(MemberValue reference, @Nullable Entry target) {
    if (target != null) {
      reads.seenMoves().note(target);
    }
    if (group != null) {
      if (!listedAll) {
        present.putIfAbsent(reference.key(), target != null && group.hasMember(kind, target));
      }
      versions.putIfAbsent(reference.key(), target == null ? 0 : group.version(kind, target));
      if (target != null
          && target.state().link(group.id(), kind) instanceof MemberLink link
          && link.present()) {
        beginnings.putIfAbsent(reference.key(), link.lastBegan());
      }
    }
  }

  /** Spares resolving the many values that a client sends back unchanged. */
  Difference difference(List<byte[]> values) throws Refusal {
    Difference known = differences.get(values);
    if (known == null) {
      known = compare(values);
      differences.put(values, known);
    }
    return known;
  }

  private Difference compare(List<byte[]> values) throws Refusal {
    if (group == null) {
      return new Difference(_ -> false, values, List.of());
    }
    // One that is matched becomes null and stays, since it may be stored in several forms.
    Map<String, byte @Nullable []> given = LinkedHashMap.newLinkedHashMap(values.size());
    values.forEach(value -> given.put(new String(value, ISO_8859_1), value));
    List<MemberValue> otherStored = new ArrayList<>();
    IdSet sameEntries = new IdSet();
    if (kind.namesEntries()) {
      MemberList linked = Members.linked(directory.published(), group, kind);
      for (int i = 0; i < linked.size(); i++) {
        if (match(linked.latin1(i), given)) {
          sameEntries.add(linked.ids()[i]);
        } else {
          charge.addOne();
          otherStored.add(MemberValue.of(new Edit.Member(kind, linked.ids()[i], true)));
        }
      }
    }
    Set<ReadKey> sameNames = new HashSet<>();
    List<MemberText> texts = new ArrayList<>();
    Members.named(directory.published(), group, kind, texts::add);
    for (MemberText text : texts) {
      Edit.MemberName name = text.value();
      if (match(new String(text.shown(), ISO_8859_1), given)) {
        sameNames.add(MemberValue.of(name).key());
      } else {
        charge.addOne();
        otherStored.add(MemberValue.of(name));
      }
    }
    otherStored.forEach(value -> present.putIfAbsent(value.key(), true));
    return new Difference(
        key -> sameEntries.contains(key.id()) || sameNames.contains(key),
        given.values().stream().filter(Objects::nonNull).toList(),
        otherStored);
  }

  private static boolean match(String shown, Map<String, byte @Nullable []> given) {
    return given.replace(shown, null) != null || given.containsKey(shown);
  }

  /** A value that may well be present. */
  @Nullable MemberValue hint() {
    return group == null ? null : hints.get(group.id(), kind);
  }

  void hint(MemberValue value) {
    if (group != null) {
      hints.put(group.id(), value);
    }
  }

  /** At least {@code count} values, or all that there are. */
  List<MemberValue> atLeast(int count) {
    if (group != null && !listedAll && listed.size() < count) {
      listed = new ArrayList<>();
      for (Edit edit : group.members(kind, count)) {
        MemberValue value = Objects.requireNonNull(MemberValue.of(edit));
        listed.add(value);
        present.putIfAbsent(value.key(), true);
      }
      listedAll = listed.size() < count;
    }
    return listed;
  }

  /** Null unless the write replaces them. */
  KeptValues.@Nullable KeptMembers kept() {
    return kept;
  }

  void noteKept(@Nullable List<byte[]> values) {
    kept = new KeptValues.KeptMembers(kind.attribute(), values);
  }
}
