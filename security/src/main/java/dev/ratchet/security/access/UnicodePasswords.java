package dev.ratchet.security.access;

import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.model.Lists;
import dev.ratchet.schema.Types;
import dev.ratchet.schema.View;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.Refusal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Turns a write of unicodePwd, which is clear text in quotes and UTF-16, into one of userPassword.
 */
public final class UnicodePasswords {
  private UnicodePasswords() {}

  public static boolean areIn(ParsedWrite update) {
    return Lists.any(update.mods(), UnicodePasswords::isOne);
  }

  private static boolean isOne(Mod mod) {
    return mod.attr().type().view() == View.UNICODE_PASSWORD;
  }

  /** Every password in the result is clear text, even if it looks like a hash. */
  public static ParsedWrite translate(ParsedWrite update) throws Refusal {
    List<Mod> mods = new ArrayList<>();
    for (Mod mod : update.mods()) {
      if (PasswordWrites.isPassword(mod)) {
        throw refusal("and userPassword are one password; write only one of them");
      } else if (!isOne(mod)) {
        mods.add(mod);
      } else if (mod.values().size() == 1) {
        mods.add(
            new Mod(
                mod.kind(), Types.USER_PASSWORD.attr(), List.of(decode(mod.values().getFirst()))));
      } else {
        throw refusal("takes exactly one value");
      }
    }
    return update instanceof ParsedWrite.Add
        ? new ParsedWrite.Add(update.dn(), mods)
        : new ParsedWrite.Modify(update.dn(), onlyOne(mods));
  }

  /** An account of Active Directory has one password, so adding one leaves no other. */
  private static List<Mod> onlyOne(List<Mod> mods) {
    return mods.stream()
        .map(mod ->
            PasswordWrites.isPassword(mod) && mod.kind() == Mod.Kind.ADD
                ? new Mod(Mod.Kind.REPLACE, mod.attr(), mod.values())
                : mod)
        .toList();
  }

  private static byte[] decode(byte[] value) throws Refusal {
    String text = new String(value, UTF_16LE);
    if (text.length() < 2
        || !text.startsWith("\"")
        || !text.endsWith("\"")
        || !Arrays.equals(text.getBytes(UTF_16LE), value)) {
      throw refusal("must be the password in double quotes, encoded as UTF-16LE");
    }
    return text.substring(1, text.length() - 1).getBytes(UTF_8);
  }

  private static Refusal refusal(String fault) {
    return Refusal.of(ResultCode.CONSTRAINT_VIOLATION, "unicodePwd " + fault);
  }
}
