package dev.ratchet.reconcile.undo;

import dev.ratchet.model.Stamp;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One value of an attribute, in all its spellings and stored forms. */
final class Cell {
  final Object meaning;

  /** The stored form that it is to have, or else any that it has had. */
  byte[] value;

  /** Each stored form that it has had. */
  final List<byte[]> forms = new ArrayList<>(1);

  /** Whether it would be there without the void changes. */
  boolean isWanted;

  /** Whether it is there after all the changes so far, void or not. */
  boolean isThere;

  /** Whether a void change has had the last word on it. */
  boolean isDue;

  /** Whether any change that counts has written it. */
  boolean isSet;

  /** What the last void change left, if there is one. */
  @Nullable Boolean byVoid;

  /** Whether that was an undo's. */
  boolean isByUndo;

  /** Whether it was the notice that a membership has ended. */
  boolean isByEnd;

  /** Whether a change would have taken it out, but for a void delete or rename of its entry. */
  boolean isMissed;

  /** The highest version of those changes. */
  long voidVersion;

  /** When a void change first took it out. */
  @Nullable Stamp removal;

  Cell(Object meaning, byte[] value, boolean isThere, boolean isWanted) {
    this.meaning = meaning;
    this.value = value;
    forms.add(value);
    this.isThere = isThere;
    this.isWanted = isWanted;
  }

  /** False if it is known already. */
  boolean noteForm(byte[] form) {
    return forms.stream().noneMatch(known -> Arrays.equals(known, form)) && forms.add(form);
  }

  /** A name that a void change added may have been there all along, in another stored form. */
  void found(byte[] form) {
    if (noteForm(form) && !isWanted && !isSet) {
      isWanted = true;
      value = form;
    }
  }

  /** Whether the void changes have made it other than it would be. */
  boolean differs() {
    return isDue && isThere != isWanted;
  }

  void setByVoid(boolean present, Stamp stamp) {
    isThere = present;
    isDue = true;
    byVoid = present;
    voidVersion = Math.max(voidVersion, stamp.version());
    removal = removal == null && !present ? stamp : removal;
  }

  void missedBy(Stamp change) {
    isWanted = false;
    isDue = true;
    isSet = true;
    isMissed = true;
    voidVersion = Math.max(voidVersion, change.version());
  }

  /** Null for a removal. */
  void set(byte @Nullable [] form) {
    value = form == null ? value : form;
    isThere = form != null;
    isWanted = isThere;
    isDue = false;
    isSet = true;
  }
}
