package dev.ratchet.directory.entry;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.published.Dependence;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.ObjectClass;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import dev.ratchet.schema.View;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.store.Keys;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The attributes that are computed when they are asked for. */
public final class DerivedAttributes {
  static final List<Attr> ALWAYS =
      List.of(
          Types.MEMBER_OF.attr(),
          Types.ENTRY_UUID.attr(),
          Types.CREATE_TIMESTAMP.attr(),
          Types.MODIFY_TIMESTAMP.attr(),
          Types.USN_CHANGED.attr(),
          Types.HAS_SUBORDINATES.attr(),
          Types.ENTRY_DN.attr(),
          Types.SUBSCHEMA_SUBENTRY.attr(),
          Types.STRUCTURAL_OBJECT_CLASS.attr());

  /** Counting reads each child, so numSubordinates is left out above this. */
  public static final int MAX_COUNTED_CHILDREN = 10_000;

  static final int MICROS_A_SECOND = 1_000_000;

  private DerivedAttributes() {}

  public static @Nullable MemberKind memberKind(Attr attr) {
    return attr.hasOptions() ? null : MemberKind.of(attr.name());
  }

  static Attr attr(MemberKind kind) {
    return switch (kind) {
      case MEMBER -> Types.MEMBER.attr();
      case UNIQUE_MEMBER -> Types.UNIQUE_MEMBER.attr();
      case MEMBER_UID -> Types.MEMBER_UID.attr();
    };
  }

  /** Null for an attribute that is stored in the entry. */
  static @Nullable List<byte[]> values(Entry entry, Attr attr, EntryFinder lookup) {
    MemberKind kind = memberKind(attr);
    AttributeType type = attr.type();
    if (kind != null) {
      Attribute members = new Members(lookup).attribute(entry.row(), kind);
      return members == null ? List.of() : members.values();
    } else if (attr.hasOptions()) {
      return null;
    } else if (type.view() instanceof View view) {
      return new ViewValues(entry, lookup).of(view);
    } else if (type.equals(Types.MEMBER_OF)) {
      List<byte[]> names = new ArrayList<>();
      for (long id : entry.groupsOnce()) {
        if (Dependence.ofGroups(() -> lookup.entry(id)) instanceof Entry group) {
          names.add(group.dnBytes());
        }
      }
      return names;
    } else if (!type.operational()) {
      return null;
    } else if (type.equals(Types.ENTRY_UUID)) {
      return text(entry.uuid().toString());
    } else if (type.equals(Types.CREATE_TIMESTAMP)) {
      return List.of(time(entry.row().createdSeconds()));
    } else if (type.equals(Types.MODIFY_TIMESTAMP)) {
      return List.of(entry.dates().modifyTimestamp());
    } else if (type.equals(Types.USN_CHANGED)) {
      return text(Long.toString(entry.usnChanged()));
    } else if (type.equals(Types.SUBSCHEMA_SUBENTRY)) {
      return text(Schema.ENTRY.toString());
    } else if (type.equals(Types.HAS_SUBORDINATES)) {
      return text(entry.hasChildren() ? "TRUE" : "FALSE");
    } else if (type.equals(Types.STRUCTURAL_OBJECT_CLASS)) {
      ObjectClass structural =
          lookup
              .published()
              .catalog()
              .schema()
              .structuralClass(entry.values(Types.OBJECT_CLASS.attr()));
      return structural == null ? List.of() : text(structural.name());
    } else if (type.equals(Types.NUM_SUBORDINATES)) {
      int count = lookup.published().tree().countChildren(entry.id(), MAX_COUNTED_CHILDREN + 1);
      return count > MAX_COUNTED_CHILDREN ? List.of() : text(Integer.toString(count));
    }
    return type.equals(Types.ENTRY_DN) ? List.of(entry.dnBytes()) : null;
  }

  /** A generalized time in whole seconds. */
  static byte[] time(long seconds) {
    LocalDateTime time = LocalDateTime.ofEpochSecond(seconds, 0, ZoneOffset.UTC);
    int[] pairs = {
      time.getYear() / 100,
      time.getYear(),
      time.getMonthValue(),
      time.getDayOfMonth(),
      time.getHour(),
      time.getMinute(),
      time.getSecond()
    };
    byte[] text = new byte[2 * pairs.length + 1];
    for (int i = 0; i < pairs.length; i++) {
      text[2 * i] = (byte) ('0' + pairs[i] / 10 % 10);
      text[2 * i + 1] = (byte) ('0' + pairs[i] % 10);
    }
    text[text.length - 1] = 'Z';
    return text;
  }

  /** A generalized time with six digits of fraction. */
  static byte[] time(long seconds, long micros) {
    byte[] whole = time(seconds);
    byte[] fraction = (MICROS_A_SECOND + micros + "Z").getBytes(UTF_8);
    fraction[0] = '.';
    return Keys.join(Arrays.copyOf(whole, whole.length - 1), fraction);
  }

  /** The seconds since 1970 in a time's normal form. */
  public static long seconds(byte[] normalizedTime) {
    return Math.max(0, Keys.numberAt(normalizedTime, 0) ^ Long.MIN_VALUE);
  }

  private static List<byte[]> text(String value) {
    return List.of(value.getBytes(UTF_8));
  }
}
