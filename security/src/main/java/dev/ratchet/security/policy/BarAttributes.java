package dev.ratchet.security.policy;

import dev.ratchet.directory.entry.Bars;
import dev.ratchet.directory.entry.ControlFlags;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.View;
import java.util.BitSet;
import java.util.List;

/**
 * The attributes in which an account's bars and factors are kept, for those who put old values
 * back.
 */
public final class BarAttributes {
  private BarAttributes() {}

  /** Whether these values in place of the account's own would set, lift or replace a bar. */
  public static boolean changes(Entry account, Attr attr, List<byte[]> next) {
    AttributeType type = attr.type();
    if (SignInTerms.isTerm(type) || type.holdsNames()) {
      return SignInTerms.isTerm(type);
    }
    List<byte[]> held = account.values(attr);
    return lifts(type, held, next)
        || lifts(type, next, held)
        || (type.view() == View.CONTROL_FLAGS
            && ((ControlFlags.of(held) ^ ControlFlags.of(next)) & ControlFlags.DISABLED) != 0);
  }

  /** Whether the change would let someone sign in who cannot now, or for longer, or with less. */
  public static boolean lifts(AttributeType type, List<byte[]> from, List<byte[]> to) {
    return switch (type.key()) {
      case "nsaccountlock", "msds-useraccountdisabled", "ds-pwp-account-disabled" ->
          from.stream().anyMatch(Bars::isTrue) && to.stream().noneMatch(Bars::isTrue);
      case "pwdaccountlockedtime" -> lockedAt(to) < lockedAt(from);
      case "pwdstarttime" -> Account.start(to) < Account.start(from);
      case "pwdendtime", "ds-pwp-account-expiration-time" -> Account.end(to) > Account.end(from);
      case "krbprincipalexpiration" -> principalEnd(to) > principalEnd(from);
      case "krbticketflags" -> clears(StateViews.KERBEROS_NO_TICKETS, from, to);

      case SignInTerms.HOURS -> {
        BitSet opened = SignInTerms.hours(to);
        opened.andNot(SignInTerms.hours(from));
        yield !opened.isEmpty();
      }
      default -> SignInTerms.isFactor(type.key(), from) && !SignInTerms.isFactor(type.key(), to);
    };
  }

  /** Of two lockouts, the later one ends later. */
  private static long lockedAt(List<byte[]> locks) {
    return locks.stream().anyMatch(Bars::isPermanent) ? Account.NEVER : Account.start(locks);
  }

  /** Kerberos writes the start of 1970 for no end. */
  private static long principalEnd(List<byte[]> times) {
    return Account.end(times) == 0 ? Account.NEVER : Account.end(times);
  }

  private static boolean clears(long flags, List<byte[]> from, List<byte[]> to) {
    return (ControlFlags.of(from) & ~ControlFlags.of(to) & flags) != 0;
  }
}
