package dev.ratchet.write;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Category;
import dev.ratchet.schema.Types;
import dev.ratchet.schema.View;
import java.util.function.Predicate;

/** Where an entry's values of a unique attribute come from, and so which equal values clash. */
public enum ValueSource {
  STORED,
  UID,
  GROUP_CN;

  public static ValueSource of(Entry entry, AttributeType type) {
    if (!SignInNames.isOne(type) || entry.storedAttribute(type.attr()) != null) {
      return STORED;
    }
    Category category = Category.of(entry.values(Types.OBJECT_CLASS.attr()), entry.schema());
    return type.view() == View.ACCOUNT_NAME && category == Category.GROUP ? GROUP_CN : UID;
  }

  /** Nobody signs in as a group, so an account may have a private group of its own name. */
  public boolean clashesWith(ValueSource other) {
    return this == STORED || other == STORED || (this == UID && other == UID);
  }

  /** Which of the other entries that have an equal value clash with it. */
  public Predicate<Entry> rivals(AttributeType type) {
    return other -> clashesWith(of(other, type));
  }
}
