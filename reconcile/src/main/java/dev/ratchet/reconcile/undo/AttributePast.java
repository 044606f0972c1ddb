package dev.ratchet.reconcile.undo;

import dev.ratchet.history.Event;
import dev.ratchet.history.ValueChange;
import dev.ratchet.model.Stamp;
import dev.ratchet.schema.Types;
import dev.ratchet.state.change.Name;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Replays one attribute's events without the author's, to find the values that it would have. */
final class AttributePast {
  /** Whether each value would be there. */
  private final Map<ByteBuffer, Boolean> wanted = new LinkedHashMap<>();

  /** The values on which the author had the last word. */
  private final Set<ByteBuffer> authors = new LinkedHashSet<>();

  /** Whether {@link #wanted} has every value that would be there. */
  private boolean isWhole;

  private ValueChange.Form form = ValueChange.Form.EDITED;
  private @Nullable Event overruledBy;

  private boolean voided;
  private @Nullable Event authorsFirst;
  private @Nullable Event authorsLast;
  private @Nullable Event othersLast;

  /** The values that earlier runs of the undo have written. */
  private final Set<ByteBuffer> putBack = new LinkedHashSet<>();

  private final Meanings meanings;

  /** By meaning, the spellings and stored forms that the events have had. */
  private final Map<Object, Set<ByteBuffer>> spellings = new HashMap<>();

  private final Map<ByteBuffer, Stamp> firstRemovals = new HashMap<>();

  AttributePast(Meanings meanings) {
    this.meanings = meanings;
  }

  void byUndo(ValueChange change, Event event) {
    if (change.form() != ValueChange.Form.SECRET) {
      putBack.addAll(keys(change.after()));
      byAuthor(change, event);
    } else {
      voided = true;
    }
  }

  /**
   * After the last event. An earlier run may have stored a value in another form than that had,
   * with the same meaning. That is neither missing nor unwanted.
   */
  void settle() {
    if (putBack.isEmpty() || !meanings.hasStoredForms()) {
      return;
    }
    Map<Object, List<byte[]>> missing =
        toMake(true).stream().collect(Collectors.groupingBy(meanings::of));
    for (byte[] value : toMake(false)) {
      ByteBuffer newForm = ByteBuffer.wrap(value);
      if (putBack.contains(newForm)
          && missing.get(meanings.of(value)) instanceof List<byte[]> oldForms) {
        authors.removeAll(keys(oldForms));
        authors.remove(newForm);
        wanted.put(newForm, true);
      }
    }
  }

  void byAuthor(ValueChange recorded, Event event) {
    ValueChange change =
        meanings.areMembers() || recorded.form() == ValueChange.Form.RELISTED
            ? asEdit(recorded)
            : recorded;
    voided = false;
    authorsFirst = authorsFirst == null ? event : authorsFirst;
    authorsLast = event;
    if (change.form() == ValueChange.Form.SECRET
        || (change.form() == ValueChange.Form.REPLACED_UNKNOWN && !isWhole)) {
      form = change.form();
      return;
    }
    Set<ByteBuffer> before = keys(change.before());
    Set<ByteBuffer> after = keys(change.after());
    before.forEach(value -> firstRemovals.putIfAbsent(value, event.stamp()));
    // After another's replace or respelling, the author's server may have found values that were on
    // their way out.
    Map<ByteBuffer, Boolean> found = new LinkedHashMap<>();
    for (byte[] value : change.before()) {
      List<ByteBuffer> known =
          spellingsOf(value).stream()
              .filter(wanted::containsKey)
              .filter(
                  spelling -> wanted.getOrDefault(spelling, false) || !authors.contains(spelling))
              .toList();
      found.put(ByteBuffer.wrap(value), !isWhole && known.isEmpty());
      known.stream().filter(spelling -> wanted.getOrDefault(spelling, false)).forEach(before::add);
    }
    found.forEach(wanted::putIfAbsent);
    change.after().forEach(this::spellingsOf);
    after.forEach(value -> wanted.putIfAbsent(value, false));
    boolean replaces = change.form() != ValueChange.Form.EDITED;
    isWhole |= replaces;
    before.addAll(replaces ? wanted.keySet() : after);
    for (ByteBuffer value : before) {
      if (wanted.getOrDefault(value, false) == after.contains(value)) {
        authors.remove(value);
      } else {
        authors.add(value);
      }
    }
  }

  /** Members merge one by one, so a replace does nothing to those that it keeps or has not seen. */
  private static ValueChange asEdit(ValueChange change) {
    Set<ByteBuffer> kept = keys(change.before());
    kept.retainAll(change.form() == ValueChange.Form.REPLACED ? keys(change.after()) : Set.of());
    UnaryOperator<List<byte[]>> rest =
        values -> values.stream().filter(value -> !kept.contains(ByteBuffer.wrap(value))).toList();
    return new ValueChange(
        change.attribute(),
        ValueChange.Form.EDITED,
        rest.apply(change.before()),
        rest.apply(change.after()));
  }

  /**
   * Whether it undoes an earlier run, which had put values back and left one of the author's, as
   * when it deleted the entry that this names. If that counted, neither would stay. Members merge
   * one by one, so their events have no such order.
   */
  private boolean restoresAuthorsState(ValueChange change, Event event) {
    return UndoSpan.of(event.author().command()) instanceof UndoSpan span
        && !meanings.areMembers()
        && authorsLast != null
        && span.takesBack(authorsLast)
        && change.after().isEmpty()
        && !change.before().isEmpty()
        && putBack.containsAll(keys(change.before()))
        && !toMake(false).isEmpty();
  }

  void byOther(ValueChange change, Event event) {
    if (restoresAuthorsState(change, event)) {
      byAuthor(change, event);
      return;
    }
    boolean overrules;
    othersLast = event;
    Set<ByteBuffer> written = new LinkedHashSet<>();
    change.before().forEach(value -> written.addAll(spellingsOf(value)));
    change.after().forEach(value -> written.addAll(spellingsOf(value)));
    if (change.form() == ValueChange.Form.EDITED && !corrects(change)) {
      written.forEach(value -> wanted.put(value, false));
      overrules = authors.removeAll(written);
    } else if (meanings.areMembers()) {
      // What the author did unseen still stands against the list, and is still to be undone.
      Set<ByteBuffer> listed = new HashSet<>();
      change.after().forEach(value -> listed.addAll(spellingsOf(value)));
      overrules =
          authors.removeIf(value ->
              change.form() == ValueChange.Form.RELISTED
                  || (wanted.getOrDefault(value, false)
                      ? !listed.contains(value)
                      : written.contains(value)));
      written.removeAll(authors);
      wanted.keySet().retainAll(authors);
      written.forEach(value -> wanted.put(value, false));
    } else if (change.form() == ValueChange.Form.RELISTED) {
      // No key comes back past a replace. One of the author's that it left may have been unseen.
      written.addAll(keys(toMake(true)));
      written.forEach(value -> wanted.put(value, false));
      overrules = authors.removeAll(written);
    } else {
      overrules = !authors.isEmpty() || form != ValueChange.Form.EDITED;
      wanted.clear();
      authors.clear();
      isWhole = true;
      form = ValueChange.Form.EDITED;
    }
    keys(change.after()).forEach(value -> wanted.put(value, true));
    overruledBy = overrules ? event : overruledBy;
  }

  /** Notes this one among them. */
  private Set<ByteBuffer> spellingsOf(byte[] value) {
    Set<ByteBuffer> all =
        spellings.computeIfAbsent(meanings.of(value), _ -> new LinkedHashSet<>(2));
    all.add(ByteBuffer.wrap(value));
    return all;
  }

  /**
   * After a change that is nobody's word, the events so far no longer say what the author found.
   */
  void trustAuthorsServer() {
    if (authorsFirst == null && !meanings.type().equals(Types.MEMBER_END)) {
      wanted.clear();
      isWhole = false;
    }
  }

  /** The values of that name stay out, if the author has removed them. */
  void giveUp(Name name) {
    for (byte[] value : toMake(true)) {
      if (meanings.isPartOf(name, value)) {
        wanted.put(ByteBuffer.wrap(value), false);
        authors.remove(ByteBuffer.wrap(value));
      }
    }
  }

  /** When the author first took out a value that is to come back. */
  Stamp removal(byte[] value) {
    return firstRemovals.getOrDefault(
        ByteBuffer.wrap(value), Objects.requireNonNull(authorsFirst).stamp());
  }

  /** Many clients replace an only value by deleting it and adding another. */
  private boolean corrects(ValueChange change) {
    return isWhole
        && change.before().size() == 1
        && !change.after().isEmpty()
        && keys(change.before()).equals(keys(toMake(false)))
        && toMake(true).size() == 1
        && Collections.frequency(wanted.values(), true) == 1;
  }

  /** In their stored form: the values that the author has removed, or else added. */
  List<byte[]> toMake(boolean present) {
    return those(authors, present);
  }

  /** Whether it is among the values that the author has added. */
  boolean isToGo(byte[] value) {
    ByteBuffer key = ByteBuffer.wrap(value);
    return authors.contains(key) && !wanted.getOrDefault(key, false);
  }

  /** All that the events show it would have, whoever has had the last word on them. */
  List<byte[]> wanted() {
    return those(wanted.keySet(), true);
  }

  /** For values that have gone by themselves, unless the author had removed them before. */
  void lapse(List<byte[]> values) {
    keys(values).stream().filter(value -> !authors.contains(value)).forEach(wanted::remove);
  }

  /** All that it has had and would not have, whoever has had the last word on them. */
  List<byte[]> unwanted() {
    return those(wanted.keySet(), false);
  }

  @SuppressWarnings("ByteBufferBackingArray") // Each wraps a whole array.
  private List<byte[]> those(Set<ByteBuffer> values, boolean present) {
    return values.stream()
        .filter(value -> wanted.getOrDefault(value, false) == present)
        .map(ByteBuffer::array)
        .toList();
  }

  boolean isAuthorsSecret() {
    return form == ValueChange.Form.SECRET;
  }

  /** Whether an earlier run has written this secret since the author did. */
  boolean wasVoided() {
    return voided;
  }

  @Nullable Event authorsFirst() {
    return authorsFirst;
  }

  @Nullable Event authorsLast() {
    return authorsLast;
  }

  @Nullable Event othersLast() {
    return othersLast;
  }

  boolean lacksOldValues() {
    return form == ValueChange.Form.REPLACED_UNKNOWN;
  }

  /** The last change by which someone else wrote over one of the author's. */
  @Nullable Event overruledBy() {
    return overruledBy;
  }

  static Set<ByteBuffer> keys(List<byte[]> values) {
    return values.stream()
        .map(ByteBuffer::wrap)
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }
}
