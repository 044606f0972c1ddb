package dev.ratchet.interop.foreign;

import com.unboundid.ldap.sdk.Entry;
import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.interop.ldif.LdifException;
import dev.ratchet.interop.ldif.LdifRecord;
import dev.ratchet.interop.ldif.LdifRecord.Field;
import dev.ratchet.interop.ldif.RangedValues;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.MatchingRule;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A record as the old server saw it, bookkeeping included. Names are asked for in any case. */
public final class OldEntry {
  static final long TICKS_A_SECOND = 10_000_000;

  private static final Pattern DURATION = Pattern.compile("(\\d{1,12})([smhdw]?)");

  private final LdifRecord record;
  private final Map<String, List<Field>> fields = new HashMap<>();

  public OldEntry(LdifRecord record) {
    this.record = record;
    for (Field field : record.fields()) {
      // A removed value keeps its option ";deleted", and so is not found.
      fields
          .computeIfAbsent(
              key(Bookkeeping.withoutChangeNumbers(field.name())), _ -> new ArrayList<>(1))
          .add(field);
    }
  }

  public Dn dn() {
    return record.dn();
  }

  public long line() {
    return record.line();
  }

  public List<Field> fields(String name) {
    return fields.getOrDefault(key(name), List.of());
  }

  List<String> values(String name) {
    return fields(name).stream().map(field -> field.text().strip()).toList();
  }

  List<Dn> names(String name) {
    return fields(name).stream()
        .flatMap(field -> Stream.ofNullable(Dn.parseOrNull(field.value())))
        .toList();
  }

  /** The values of an attribute that may have come in ranges. */
  List<byte[]> inAllRanges(String name) {
    return fields.entrySet().stream()
        .filter(held -> RangedValues.withoutRange(held.getKey()).equals(key(name)))
        .flatMap(held -> held.getValue().stream())
        .map(Field::value)
        .toList();
  }

  public boolean has(String name) {
    return !fields(name).isEmpty();
  }

  public boolean has(String name, String value) {
    for (Field field : fields(name)) {
      if (field.text().strip().equalsIgnoreCase(value)) {
        return true;
      }
    }
    return false;
  }

  /** The names must be in lower case. */
  boolean hasAny(Set<String> keys) {
    return !Collections.disjoint(fields.keySet(), keys);
  }

  public boolean isA(String objectClass) {
    return has("objectClass", objectClass);
  }

  /** Whether someone signs in as it, or would once it has a password. */
  public boolean isAccount() {
    return has("userPassword") || has("uid");
  }

  /** Whether slapd wrote it, which knows no bar but those of its own password policy. */
  public boolean isFromOpenLdap() {
    return has("entryCSN") && has("structuralObjectClass");
  }

  public boolean isTrue(String name) {
    return has(name, "true");
  }

  /** Zero if it is absent. A value that is no number stops the import, as it may bar an account. */
  long number(String name) throws LdifException {
    for (Field field : fields(name)) {
      try {
        return Long.parseLong(field.text().strip());
      } catch (NumberFormatException e) {
        throw unreadable(field, "a number");
      }
    }
    return 0;
  }

  /** As 389 Directory Server writes it: in seconds, or with a letter for another unit. */
  long duration(String name, long absent) throws LdifException {
    for (Field field : fields(name)) {
      Matcher parts = DURATION.matcher(field.text().strip().toLowerCase(Locale.ROOT));
      if (!parts.matches()) {
        throw unreadable(field, "a number");
      }
      return Long.parseLong(parts.group(1))
          * switch (parts.group(2)) {
            case "m" -> 60;
            case "h" -> 3_600;
            case "d" -> 86_400;
            case "w" -> 604_800;
            default -> 1;
          };
    }
    return absent;
  }

  /** In seconds. Active Directory writes a length of time as a negative number of ticks. */
  long interval(String name) throws LdifException {
    return number(name) / -TICKS_A_SECOND;
  }

  /** In seconds since 1970, and zero if it is absent. As strict as {@link #number}. */
  long time(String name) throws LdifException {
    for (Field field : fields(name)) {
      Long seconds = seconds(field.value());
      if (seconds == null) {
        throw unreadable(field, "a time such as 20270131120000Z");
      }
      return seconds;
    }
    return 0;
  }

  /** Null if it is no generalized time. */
  static @Nullable Long seconds(byte[] time) {
    byte[] sortable = MatchingRule.TIME.normalize(time);
    return sortable == null ? null : ByteBuffer.wrap(sortable).getLong() ^ Long.MIN_VALUE;
  }

  /** Whether it matches a filter, with every value compared as text. */
  boolean matches(Filter filter) throws LDAPException {
    Entry entry = new Entry(dn().toString());
    fields.forEach((name, held) -> held.forEach(field -> entry.addAttribute(name, field.value())));
    return filter.matchesEntry(entry);
  }

  private static LdifException unreadable(Field field, String expected) {
    return new LdifException(
        field.line(),
        field.name() + " decides whether an account may sign in, and must be " + expected);
  }

  private static String key(String name) {
    return name.toLowerCase(Locale.ROOT);
  }
}
