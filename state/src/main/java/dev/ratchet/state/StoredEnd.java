package dev.ratchet.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.model.Stamp;
import dev.ratchet.schema.Dn;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.MemberKind;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A {@link MemberEnd} in its group's record. Format 5 adds two numbers to the text, which say whose
 * membership it was set for, and which one.
 *
 * @param memberId {@link EntryId#NONE} if the value does not say
 * @param basis a version at which that membership had begun
 * @param stamp that of the write which stored it
 */
@SuppressWarnings("ArrayRecordComponent") // They are never compared.
public record StoredEnd(byte[] value, MemberEnd end, long memberId, long basis, Stamp stamp) {
  private static final Pattern FORM =
      Pattern.compile(
          "(\\S+ \\S{36}) ([0-9]{1,19}) (?:([0-9]{1,18})|removed|(member|uniqueMember) ended)");

  public static byte[] value(MemberEnd end, long memberId, long basis) {
    return text(end, memberId, Long.toString(basis));
  }

  /**
   * No group holds a notice. Its removal tells the history that an end has gone with its member.
   */
  public static byte[] noticeOfRemoval(MemberEnd end, long memberId) {
    return text(end, memberId, "removed");
  }

  /** The same for a member that has gone with its end. */
  public static byte[] noticeOfEnd(MemberEnd end, long memberId, MemberKind kind) {
    return text(end, memberId, kind.attribute() + " ended");
  }

  private static byte[] text(MemberEnd end, long memberId, String last) {
    return (new String(end.value(), UTF_8) + " " + memberId + " " + last).getBytes(UTF_8);
  }

  static @Nullable StoredEnd parse(
      byte[] value, Stamp stamp, Function<Dn, Optional<UUID>> entries) {
    Matcher form = FORM.matcher(new String(value, UTF_8));
    if (!(endIn(value, form, entries) instanceof MemberEnd end)) {
      return null;
    }
    // An import and format 4 stamp the member together with its end.
    return isPlain(form)
        ? new StoredEnd(value, end, EntryId.NONE, stamp.version(), stamp)
        : new StoredEnd(
            value,
            end,
            Long.parseUnsignedLong(form.group(2)),
            Long.parseLong(form.group(3)),
            stamp);
  }

  /** Whose end a value of a group's record is. Null for a receipt or a notice. */
  public static @Nullable UUID memberOf(byte[] value, Function<Dn, Optional<UUID>> entries) {
    MemberEnd end = endIn(value, FORM.matcher(new String(value, UTF_8)), entries);
    return end == null ? null : end.member();
  }

  private static @Nullable MemberEnd endIn(
      byte[] value, Matcher form, Function<Dn, Optional<UUID>> entries) {
    return MemberEnd.parse(isPlain(form) ? value : form.group(1).getBytes(UTF_8), entries);
  }

  private static boolean isPlain(Matcher form) {
    return !form.matches() || form.group(3) == null;
  }

  /** A stored value or a notice without what the server has added. */
  public static byte[] shown(byte[] value) {
    Matcher form = FORM.matcher(new String(value, UTF_8));
    return form.matches() ? form.group(1).getBytes(UTF_8) : value;
  }

  /** What a {@link #noticeOfEnd} amounts to. Null for any other value. */
  public static Edit.@Nullable Member leaving(byte[] value) {
    Matcher form = FORM.matcher(new String(value, UTF_8));
    return form.matches()
            && form.group(4) != null
            && MemberKind.of(form.group(4)) instanceof MemberKind kind
        ? new Edit.Member(kind, Long.parseUnsignedLong(form.group(2)), false)
        : null;
  }

  /** When it takes effect, as a version. One that was set in the past does so as it is written. */
  public long moment() {
    return Math.max(end.millis(), Math.max(stamp.version(), basis + 1));
  }

  /**
   * The merge rule. An end belongs to one membership, and so does not count once the entry has been
   * added anew: after a removal that the end's writer had not seen, or after the end itself.
   */
  public boolean countsFor(long group, EntryState member) {
    if (member.link(group, MemberLink.BREAK) instanceof MemberLink last
        && last.stamp().version() > basis) {
      return false;
    }
    for (MemberKind kind : MemberKind.OF_ENTRIES) {
      if (member.link(group, kind) instanceof MemberLink add
          && add.present()
          && add.lastBegan() > moment()) {
        return false;
      }
    }
    return true;
  }
}
