package dev.ratchet.write;

import dev.ratchet.directory.entry.BoundName;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.model.Stamp;
import dev.ratchet.schema.Attr;
import dev.ratchet.state.MemberLink;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.Refusal;
import dev.ratchet.write.request.ValueList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Works out the net edits of one member attribute. Apart from a replace or a delete of all values,
 * the cost depends on the request and not on the size of the group.
 */
final class MemberEditor {
  /** Those that a replace keeps travel to every server with the change. */
  private static final int MOST_KEPT = 10_000;

  private static final int MOST_KEPT_BYTES = 1 << 19;

  private final StoredMembers stored;
  private final Map<ReadKey, PendingEntry.Member> pending;

  /** The values whose state differs from what it was before the request. */
  private final Map<ReadKey, MemberValue> changed = new LinkedHashMap<>();

  /**
   * Those that the request names. Each is stamped, to beat an earlier edit that has yet to come.
   */
  private final Map<ReadKey, MemberValue> named = new LinkedHashMap<>();

  /** By ID, whether an entry's time in the group is up. The group may store it all the same. */
  private final LongPredicate ended;

  private final long now;

  /** The IDs of such entries that the request adds anew. */
  private final Set<Long> renewed = new HashSet<>(0);

  /** The values that had ended, and go only since another attribute renews their entries. */
  private final Set<ReadKey> spent = new HashSet<>(0);

  /** The values of its last replace, if it has one. */
  private @Nullable List<byte[]> replacement;

  MemberEditor(
      StoredMembers stored,
      Map<ReadKey, PendingEntry.Member> pending,
      LongPredicate ended,
      long now) {
    this.now = now;
    this.ended = ended;
    this.stored = stored;
    this.pending = pending;
  }

  Attr attr() {
    return stored.attr();
  }

  void modify(Mod mod, boolean permissive) throws Refusal {
    switch (mod.kind()) {
      case ADD -> add(mod.values(), mod.unbound(), permissive);
      case REPLACE, DISCARD -> replace(mod.values());
      case DELETE -> delete(mod.values(), permissive);
      case INCREMENT -> throw new IllegalArgumentException("a member value is no integer");
    }
  }

  /**
   * Adds the edits, and those that only stamp a value again. Returns the highest version that they
   * overwrite.
   */
  long finish(List<Edit> edits, Set<Edit> idle) throws Refusal {
    long seen = 0;
    for (MemberValue value : withOtherForms()) {
      if (value.edit() instanceof Edit.MemberName text && text.present()) {
        EntrySize.checkMemberText(attr(), text.value());
      }
      if (showsChange(value)) {
        edits.add(begun(value.edit()));
      } else {
        edits.add(repeated(value));
        idle.add(edits.getLast());
      }
      seen = Math.max(seen, version(value));
    }
    if (replacement != null) {
      stored.noteKept(
          replacement.isEmpty() ? List.of() : replacement.size() > MOST_KEPT ? null : kept());
    }
    return seen;
  }

  /** Adds the stamp that each of its edits overwrites. */
  void noteStamps(Map<ReadKey, Stamp> stamps) {
    for (MemberValue value : withOtherForms()) {
      Stamp held = stored.lastWord(value);
      PendingEntry.Member recent = pending.get(value.key());
      stamps.put(value.key(), recent != null && recent.stamp().beats(held) ? recent.stamp() : held);
    }
  }

  /** A text may later name an entry whose end has come, and must then outlast that end. */
  private Edit begun(Edit edit) {
    return edit instanceof Edit.MemberName text
        ? text.since(text.present() && text.kind().namesEntries() ? now : 0)
        : edit;
  }

  /**
   * The add of a present member begins nothing, so it keeps the time of the one that did. The
   * removal of a spent one has the least version that will do, and loses to an add that is on its
   * way.
   */
  private Edit repeated(MemberValue value) {
    if (spent.contains(value.key())) {
      return value.at(version(value) + 1);
    }
    if (!(value.edit() instanceof Edit.Member link && link.present())) {
      return value.edit();
    }
    long began =
        pending.get(value.key()) instanceof PendingEntry.Member recent
                && recent.stamp().version() > stored.version(value)
                && recent.value().edit() instanceof Edit.Member add
            ? MemberLink.of(EntryId.NONE, add, recent.stamp()).began()
            : stored.began(value);
    return new Edit.Member(link.kind(), link.target(), true, null, began, true, null);
  }

  /** A replace edits only the members that differ, but has had its say on these too. */
  private @Nullable List<byte[]> kept() {
    Map<ReadKey, byte[]> kept = new LinkedHashMap<>();
    Stream.concat(
            stored.atLeast(MOST_KEPT_BYTES + changed.size()).stream(), pendingValues().stream())
        .filter(value -> shows(value) && !showsChange(value))
        .forEach(value ->
            kept.put(
                value.key(),
                value.edit() instanceof Edit.MemberName text
                    ? text.value()
                    : BoundName.of(value.key().id()).bytes()));
    return kept.values().stream().mapToLong(value -> value.length).sum() > MOST_KEPT_BYTES
        ? null
        : List.copyOf(kept.values());
  }

  private boolean showsChange(MemberValue value) {
    return (changed.containsKey(value.key()) && !spent.contains(value.key()))
        || (value.present() && renewed.contains(value.key().id()));
  }

  private long version(MemberValue value) {
    PendingEntry.Member recent = pending.get(value.key());
    return Math.max(stored.version(value), recent == null ? 0 : recent.stamp().version());
  }

  /** The IDs of the entries whose values the request stamps. */
  LongStream editedEntries() {
    return Stream.concat(changed.values().stream(), named.values().stream())
        .flatMap(value ->
            Stream.ofNullable(
                value.edit() instanceof Edit.MemberName text ? stored.reference(text) : value))
        .mapToLong(reference -> reference.key().id());
  }

  /** Those of them that it adds after a removal. */
  LongStream returningEntries() {
    return changed.values().stream()
        .filter(
            value -> value.present() && value.edit() instanceof Edit.Member && version(value) > 0)
        .mapToLong(reference -> reference.key().id());
  }

  /** What the request does to an entry, in whichever forms it is stored. */
  MemberChange changeOf(Entry member) throws Refusal {
    List<MemberValue> forms = stored.forms(member.dnBytes()).all();
    return new MemberChange(
        forms.stream().anyMatch(this::had),
        forms.stream().anyMatch(this::has),
        renewed.contains(member.id()),
        forms.stream().anyMatch(form -> named.containsKey(form.key())),
        forms.stream().mapToLong(this::version).max().orElse(0));
  }

  /** For an entry whose new membership takes away the end which hid it here too. */
  void dropUnlessRenewed(Entry member) throws Refusal {
    if (renewed.contains(member.id())) {
      return;
    }
    for (MemberValue form : stored.forms(member.dnBytes()).all()) {
      set(form, false);
      spent.add(form.key());
    }
  }

  /** Another server may hold a removed text as a reference, so that is removed too. */
  private Collection<MemberValue> withOtherForms() {
    Map<ReadKey, MemberValue> all = new LinkedHashMap<>(changed);
    named.forEach((key, value) -> all.putIfAbsent(key, value.with(has(value))));
    for (MemberValue value : List.copyOf(all.values())) {
      if (value.edit() instanceof Edit.MemberName text
          && !text.present()
          && stored.reference(text) instanceof MemberValue reference
          && !has(reference)) {
        all.put(reference.key(), reference.with(false));
      }
    }
    return all.values();
  }

  boolean removedAny() {
    return changed.values().stream().anyMatch(value -> !value.present());
  }

  /** Those that have ended do not count. */
  boolean anyLeft() {
    for (MemberValue value : changed.values()) {
      if (value.present()) {
        return true;
      }
    }
    if (stored.hint() instanceof MemberValue hint && shows(hint)) {
      return true;
    }
    for (int count = changed.size() + 1; ; count *= 4) {
      List<MemberValue> some = stored.atLeast(count);
      for (MemberValue value : some) {
        if (shows(value)) {
          stored.hint(value);
          return true;
        }
      }
      if (some.size() < count) {
        return pendingValues().stream().anyMatch(this::shows);
      }
    }
  }

  private boolean shows(MemberValue value) {
    return has(value) && !hasEnded(value);
  }

  private void add(List<byte[]> values, Set<Long> unbound, boolean permissive) throws Refusal {
    for (int i = 0; i < values.size(); i++) {
      StoredMembers.Forms forms = stored.forms(values.get(i));
      dropIfEnded(forms);
      MemberValue form = Objects.requireNonNullElse(forms.reference(), forms.name());
      if (hasAny(forms) && !permissive) {
        throw ValueList.exists(attr(), i);
      } else if (has(forms.name())) {
        form = forms.name();
      } else if (form.edit() instanceof Edit.Member link && unbound.contains(link.target())) {
        form = stored.unbound(link);
      }
      set(form, true);
      named.put(form.key(), form);
    }
  }

  private void delete(List<byte[]> values, boolean permissive) throws Refusal {
    if (values.isEmpty()) {
      if (!permissive && !anyLeft()) {
        throw ValueList.noSuchAttribute(attr());
      }
      replace(List.of());
    }
    for (byte[] value : values) {
      StoredMembers.Forms forms = stored.forms(value);
      if (!permissive && (!hasAny(forms) || hasEnded(forms))) {
        throw ValueList.noSuchValue(attr());
      }
      set(forms.name(), false);
      forms.otherNames().forEach(name -> set(name, false));
      if (forms.reference() != null) {
        set(forms.reference(), false);
      }
      MemberValue form = Objects.requireNonNullElse(forms.reference(), forms.name());
      named.put(form.key(), form);
    }
  }

  private void replace(List<byte[]> values) throws Refusal {
    replacement = values;
    StoredMembers.Difference difference = stored.difference(values);
    List<MemberValue> unsettled = new ArrayList<>(pendingValues());
    unsettled.addAll(changed.values());
    List<MemberValue> held = new ArrayList<>(difference.otherStored());
    held.addAll(unsettled);
    unsettled.addAll(named.values());
    Set<ReadKey> kept = new HashSet<>();
    for (byte[] value : difference.otherGiven()) {
      StoredMembers.Forms forms = stored.forms(value);
      for (MemberValue form : forms.all()) {
        changed.remove(form.key());
        kept.add(form.key());
      }
      dropIfEnded(forms);
      if (!hasAny(forms)) {
        set(Objects.requireNonNullElse(forms.reference(), forms.name()), true);
      }
    }
    for (MemberValue value : held) {
      if (!kept.contains(value.key()) && !hasEnded(value)) {
        set(value, difference.same().test(value.key()));
      }
    }
    // The removal of one form would end the value in the others too.
    for (MemberValue value : unsettled) {
      if (!has(value)
          && (changed.containsKey(value.key()) || named.containsKey(value.key()))
          && stored.twins(value).stream().anyMatch(this::has)) {
        changed.remove(value.key());
        named.remove(value.key());
      }
    }
  }

  private boolean hasEnded(StoredMembers.Forms forms) {
    return forms.reference() instanceof MemberValue reference && hasEnded(reference);
  }

  private boolean hasEnded(MemberValue form) {
    return (form.edit() instanceof Edit.MemberName text ? stored.reference(text) : form)
            instanceof MemberValue reference
        && !renewed.contains(reference.key().id())
        && ended.test(reference.key().id());
  }

  /** Comes before an add, which then begins a new membership. */
  private void dropIfEnded(StoredMembers.Forms forms) {
    if (forms.reference() instanceof MemberValue reference && hasEnded(forms)) {
      renewed.add(reference.key().id());
      forms.all().forEach(form -> set(form, false));
      named.put(reference.key(), reference);
    }
  }

  private List<MemberValue> pendingValues() {
    return pending.values().stream()
        .map(PendingEntry.Member::value)
        .filter(value -> value.kind() == stored.kind())
        .toList();
  }

  private void set(MemberValue value, boolean present) {
    if (had(value) == present) {
      changed.remove(value.key());
    } else {
      changed.put(value.key(), value.with(present));
    }
  }

  private boolean hasAny(StoredMembers.Forms forms) {
    return has(forms.reference())
        || has(forms.name())
        || forms.otherNames().stream().anyMatch(this::has);
  }

  private boolean has(@Nullable MemberValue value) {
    if (value == null) {
      return false;
    }
    MemberValue edit = changed.get(value.key());
    return edit != null ? edit.present() : had(value);
  }

  private boolean had(MemberValue value) {
    boolean held = stored.has(value);
    PendingEntry.Member recent = pending.get(value.key());
    if (recent == null || recent.value().present() == held) {
      return held;
    }
    long storedVersion = stored.version(value);
    if (recent.stamp().version() == storedVersion) {
      throw new StaleException(recent.usn());
    }
    boolean wins =
        (recent.stamp().step() == null && recent.stamp().version() > storedVersion)
            || recent.stamp().beats(stored.lastWord(value));
    return wins ? recent.value().present() : held;
  }
}
