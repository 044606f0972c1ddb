package dev.ratchet.changelog;

import dev.ratchet.directory.entry.DerivedAttributes;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.model.Stamp;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Filter;
import dev.ratchet.state.AttributeState;
import dev.ratchet.state.StampedValues;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.MemberKind;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * What this cut's records so far leave in one attribute of a consumer's copy. Conflicts, and
 * changes of the entries that values name, can make that wrong.
 */
final class Belief {
  /** A group of up to so many is listed whole if single values would be hard to judge. */
  private static final int FEW_MEMBERS = 1000;

  private enum Held {
    YES,
    NO,
    UNKNOWN
  }

  private record Word(LogEdit.Value value, Held held) {}

  private final Attr attr;
  private final Map<ByteBuffer, Word> words = new LinkedHashMap<>();
  private final Set<Long> named = new HashSet<>();

  /** Whether the copy has no values but the {@link #words}. */
  private boolean isWhole;

  private boolean inDoubt;

  Belief(Attr attr, boolean isWhole) {
    this.attr = attr;
    this.isWhole = isWhole;
  }

  void take(LogEdit edit) {
    if (edit.verb() == LogEdit.Verb.REPLACE) {
      words.clear();
      isWhole = true;
    }
    edit.values().forEach(it -> put(it, edit.verb() == LogEdit.Verb.DELETE ? Held.NO : Held.YES));
  }

  /** Any of its values may be wrong. */
  void doubt() {
    inDoubt = true;
  }

  /** That one may be wrong. */
  void doubt(LogEdit.Value value) {
    if (!isWhole) {
      put(value, Held.UNKNOWN);
    }
  }

  private void put(LogEdit.Value value, Held held) {
    words.put(key(value), new Word(value, held));
    named.add(value.entry());
  }

  private ByteBuffer key(LogEdit.Value value) {
    return ByteBuffer.wrap(attr.type().normalize(value.bytes()));
  }

  /** What makes the copy agree with the entry as it is now. */
  List<LogEdit> corrections(Entry entry, Values values, Frontier after) {
    MemberKind kind = DerivedAttributes.memberKind(attr);
    if (kind != null
        && !isWhole
        && !inDoubt
        && !(hasTexts(kind) && entry.fewMembers(FEW_MEMBERS))) {
      return memberCorrections(entry, kind, values, after);
    } else if (isReplacedLater(entry, after)) {
      return List.of();
    }
    List<LogEdit.Value> now = values.of(entry, attr);
    return agreesWith(now)
        ? List.of()
        : List.of(new LogEdit(LogEdit.Verb.REPLACE, attr.name(), now));
  }

  /** Such a replace gets a record of its own, which leaves nothing of the present values. */
  private boolean isReplacedLater(Entry entry, Frontier after) {
    AttributeState stored = entry.state().attribute(attr.name());
    Stamp replaced =
        stored instanceof AttributeState.Whole whole
            ? whole.stamp()
            : stored instanceof StampedValues set ? set.replaced() : null;
    return replaced != null && !after.covers(replaced) && !Edit.perValue(attr.name());
  }

  private boolean agreesWith(List<LogEdit.Value> now) {
    if (!isWhole && inDoubt) {
      return false;
    }
    int held = 0;
    for (LogEdit.Value value : now) {
      Word word = words.get(key(value));
      if (word == null ? isWhole : !(word.held == Held.YES && isSpeltAs(word, value))) {
        return false;
      }
      held += word == null ? 0 : 1;
    }
    return held == words.values().stream().filter(word -> word.held != Held.NO).count();
  }

  private static boolean isSpeltAs(Word word, LogEdit.Value value) {
    return Arrays.equals(word.value.bytes(), value.bytes());
  }

  private boolean hasTexts(MemberKind kind) {
    return kind.namesEntries() && words.values().stream().anyMatch(word -> isText(word.value));
  }

  private boolean isText(LogEdit.Value value) {
    return value.entry() == EntryId.NONE || Values.hasUid(attr.type(), value.bytes());
  }

  /** It never lists the group, which may be huge. */
  private List<LogEdit> memberCorrections(
      Entry group, MemberKind kind, Values values, Frontier after) {
    Map<ByteBuffer, LogEdit.Value> members = new HashMap<>();
    Set<Long> candidates = new HashSet<>(named);
    for (Word word : words.values()) {
      if (!Values.hasUid(attr.type(), word.value.bytes())
          && values.named(attr.type(), word.value.bytes()) instanceof Entry namesake) {
        candidates.add(namesake.id());
      } else if (holds(group, word.value.bytes())) {
        members.put(key(word.value), word.value);
      }
    }
    for (long id : candidates) {
      if (id != EntryId.NONE && values.directory().getEvenIfHidden(id) instanceof Entry member) {
        LogEdit.Value value =
            Values.of(Objects.requireNonNullElse(values.places().dnInValues(id), member.dn()), id);
        Word word = words.get(key(value));
        // A later edit of the member gets a record of its own.
        boolean isMember =
            (word != null
                    && word.held != Held.UNKNOWN
                    && !after.covers(group.lastWord(kind, member)))
                ? word.held == Held.YES
                : holds(group, member.dnBytes());
        if (isMember) {
          members.put(key(value), value);
        }
      }
    }
    List<LogEdit.Value> removed = new ArrayList<>();
    words.forEach((key, word) -> {
      if (word.held != Held.NO && !members.containsKey(key)) {
        removed.add(word.value);
      }
    });
    members
        .entrySet()
        .removeIf(each ->
            words.get(each.getKey()) instanceof Word word
                && word.held == Held.YES
                && isSpeltAs(word, each.getValue()));
    return LogEdit.difference(attr.name(), removed, List.copyOf(members.values()));
  }

  private boolean holds(Entry group, byte[] value) {
    return Filter.compile(
            com.unboundid.ldap.sdk.Filter.createEqualityFilter(attr.name(), value), group.schema())
        .matches(group);
  }
}
