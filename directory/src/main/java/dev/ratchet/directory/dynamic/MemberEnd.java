package dev.ratchet.directory.dynamic;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Times;
import java.time.Instant;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A value of ratchetMemberEnd: when an entry leaves the group. It is stored with the member's
 * entryUUID, which lasts through renames and exports, and gives away no hidden name.
 */
public record MemberEnd(long millis, UUID member) {
  public static final String CLASS = "ratchetTimedGroup";

  private static final Pattern UUID_FORM =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

  /** Reads a time, a space, and an entryUUID or the DN of an entry. Null for anything else. */
  public static @Nullable MemberEnd parse(byte[] value, Directory directory) {
    String[] fields = new String(value, UTF_8).strip().split(" +", 2);
    if (fields.length < 2
        || !(Times.parse(fields[0].getBytes(UTF_8)) instanceof Instant time)
        || time.toEpochMilli() < 0
        || time.toEpochMilli() >= Times.YEAR_10000) {
      return null;
    } else if (UUID_FORM.matcher(fields[1]).matches()) {
      return new MemberEnd(time.toEpochMilli(), UUID.fromString(fields[1]));
    }
    return Dn.parseOrNull(fields[1]) instanceof Dn dn && directory.get(dn) instanceof Entry member
        ? new MemberEnd(time.toEpochMilli(), member.uuid())
        : null;
  }

  public byte[] value() {
    return (Times.text(Instant.ofEpochMilli(millis)) + " " + member).getBytes(UTF_8);
  }
}
