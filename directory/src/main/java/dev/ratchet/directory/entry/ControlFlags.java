package dev.ratchet.directory.entry;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.state.AttributeState;
import java.util.List;
import java.util.regex.Pattern;

/** The bits of Active Directory's userAccountControl ([MS-ADTS] 2.2.16). */
public final class ControlFlags {
  public static final String KEY = "useraccountcontrol";

  public static final int DISABLED = 0x2;
  public static final int LOCKED_OUT = 0x10;
  public static final int CANNOT_CHANGE_PASSWORD = 0x40;
  static final int NORMAL_ACCOUNT = 0x200;
  static final int WORKSTATION = 0x1000;
  public static final int PASSWORD_NEVER_EXPIRES = 0x10000;
  public static final int SMART_CARD_REQUIRED = 0x40000;
  public static final int PASSWORD_EXPIRED = 0x800000;

  /** Active Directory works these out in another attribute, and keeps none of them in this one. */
  public static final int COMPUTED = LOCKED_OUT | CANNOT_CHANGE_PASSWORD | PASSWORD_EXPIRED;

  private static final Pattern NUMBER = Pattern.compile("-?[0-9]{1,18}");

  private ControlFlags() {}

  public static boolean passwordNeverExpires(Entry account) {
    return account.state().attribute(KEY) instanceof AttributeState flags
        && (of(flags.values()) & PASSWORD_NEVER_EXPIRES) != 0;
  }

  /** A value that is no number has no bits. */
  public static long of(List<byte[]> values) {
    long flags = 0;
    for (byte[] value : values) {
      String text = new String(value, UTF_8).strip();
      flags |= NUMBER.matcher(text).matches() ? Long.parseLong(text) : 0;
    }
    return flags;
  }
}
