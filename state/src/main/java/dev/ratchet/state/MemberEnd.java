package dev.ratchet.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Times;
import java.time.Instant;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A value of ratchetMemberEnd as clients see it: when an entry leaves the group. It has the
 * member's entryUUID, which lasts through renames and exports, and gives away no hidden name.
 */
public record MemberEnd(long millis, UUID member) {
  public static final String CLASS = "ratchetTimedGroup";
  public static final String SYNTAX =
      "ratchetMemberEnd takes a time such as 20271231180000Z, a space, and the DN or entryUUID of an entry";

  private static final Pattern UUID_FORM =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

  /** Reads a time, a space, and an entryUUID or the DN of an entry. Null for anything else. */
  public static @Nullable MemberEnd parse(byte[] value, Function<Dn, Optional<UUID>> entries) {
    String[] fields = new String(value, UTF_8).strip().split(" ", 2);
    if (fields.length < 2
        || !(Times.parse(fields[0].getBytes(UTF_8)) instanceof Instant time)
        || time.toEpochMilli() < 0
        || time.toEpochMilli() >= Times.YEAR_10000) {
      return null;
    }
    String name = fields[1].strip();
    Optional<UUID> member =
        UUID_FORM.matcher(name).matches()
            ? Optional.of(UUID.fromString(name))
            : Optional.ofNullable(Dn.parseOrNull(name)).flatMap(entries);
    return member.map(uuid -> new MemberEnd(time.toEpochMilli(), uuid)).orElse(null);
  }

  public byte[] value() {
    return (Times.text(Instant.ofEpochMilli(millis)) + " " + member).getBytes(UTF_8);
  }
}
