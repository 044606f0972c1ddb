package dev.ratchet.reconcile.undo;

import dev.ratchet.history.Event;
import dev.ratchet.history.ValueChange;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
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
   * with the same {@code meaning}. That is neither missing nor unwanted.
   */
  void settle(Function<byte[], Object> meaning) {
    if (putBack.isEmpty()) {
      return;
    }
    Map<Object, List<byte[]>> missing =
        toMake(true).stream().collect(Collectors.groupingBy(meaning));
    for (byte[] value : toMake(false)) {
      ByteBuffer newForm = ByteBuffer.wrap(value);
      if (putBack.contains(newForm)
          && missing.get(meaning.apply(value)) instanceof List<byte[]> oldForms) {
        authors.removeAll(keys(oldForms));
        authors.remove(newForm);
        wanted.put(newForm, true);
      }
    }
  }

  void byAuthor(ValueChange change, Event event) {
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
    // After another's replace, the author's server may have found values that were on their way
    // out.
    before.forEach(value -> wanted.putIfAbsent(value, !isWhole));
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

  void byOther(ValueChange change, Event event) {
    boolean overrules;
    othersLast = event;
    if (change.form() == ValueChange.Form.EDITED && !corrects(change)) {
      keys(change.before()).forEach(value -> wanted.put(value, false));
      overrules = authors.removeAll(keys(change.before()));
      overrules |= authors.removeAll(keys(change.after()));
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

  private static Set<ByteBuffer> keys(List<byte[]> values) {
    return values.stream()
        .map(ByteBuffer::wrap)
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }
}
