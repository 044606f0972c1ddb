package dev.ratchet.security.policy;

import static dev.ratchet.write.request.Refusal.require;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.entry.Bars;
import dev.ratchet.directory.entry.ControlFlags;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.model.Lists;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Times;
import dev.ratchet.schema.Types;
import dev.ratchet.schema.View;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.Refusal;
import dev.ratchet.write.request.ValueList;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Turns a write of another server's attribute into a write of the one account state, in the same
 * change. Only that state bars a sign-in, so the two cannot disagree about it.
 */
public final class StateViews {
  static final int KERBEROS_NO_TICKETS = 0x40;

  private final @Nullable Entry current;
  private final long now;
  private final Map<AttributeType, List<String>> state = new LinkedHashMap<>();

  private StateViews(@Nullable Entry current, long now) {
    this.current = current;
    this.now = now;
  }

  /**
   * The modifications, and those that they imply. What they set by themselves is left alone.
   *
   * @param current null for an add
   */
  public static List<Mod> expand(@Nullable Entry current, List<Mod> mods, long now) throws Refusal {
    if (!Lists.any(mods, mod -> isView(mod.attr()))) {
      return mods;
    }
    StateViews views = new StateViews(current, now);
    List<Mod> all = new ArrayList<>(mods);
    for (Attr attr : mods.stream().map(Mod::attr).filter(StateViews::isView).distinct().toList()) {
      List<byte[]> before = views.held(attr);
      if (attr.view() instanceof View view) {
        all.removeIf(mod -> mod.attr().equals(attr));
        views.translate(view, attr, before, written(attr, before, mods), all);
      } else {
        require(attr.type().view() == null, attr.type() + " takes no options");
        views.translate(attr, before, ModifiedValues.after(before, attr, mods));
      }
    }
    views.requireBarsKept(mods);
    views.state.forEach((type, values) -> {
      if (!ModifiedValues.touches(mods, type) && (current != null || !values.isEmpty())) {
        all.add(
            values.isEmpty()
                ? new Mod(Mod.Kind.REPLACE, type.attr(), List.of())
                : Mod.replace(type, values.getFirst()));
      }
    });

    return all;
  }

  /** A view's bar would do nothing if the same write gave the state a milder value. */
  private void requireBarsKept(List<Mod> mods) throws Refusal {
    for (var bar : state.entrySet()) {
      AttributeType type = bar.getKey();
      if (!bar.getValue().isEmpty() && ModifiedValues.touches(mods, type)) {
        List<byte[]> given = ModifiedValues.after(held(type.attr()), type.attr(), mods);
        String wanted = bar.getValue().getFirst();
        require(
            type.equals(Types.PWD_END_TIME)
                ? Account.end(given) <= Account.end(List.of(wanted.getBytes(UTF_8)))
                : given.stream().anyMatch(Bars::isTrue),
            "another attribute of this write needs " + type + " to be " + wanted);
      }
    }
  }

  private static boolean isView(Attr attr) {
    return ForeignAttributes.treatment(attr.type().key()) == ForeignAttributes.Treatment.VIEW;
  }

  /**
   * A Kerberos server writes its attributes for its own reasons, and deletes them with a principal.
   * So they lift only the bar that they had set, and only when they get another value.
   */
  private void translate(Attr attr, List<byte[]> before, List<byte[]> after) throws Refusal {
    require(after.size() <= 1, attr + " takes one value");
    byte[] value = after.isEmpty() ? null : after.getFirst();
    switch (attr.type().key()) {
      case "msds-useraccountdisabled", "ds-pwp-account-disabled" -> {
        require(value == null || Account.isBoolean(value), attr + " must be TRUE or FALSE");
        if (value != null || before.stream().anyMatch(Bars::isTrue)) {
          disable(Bars.isTrue(value));
        }
      }
      case "krbticketflags" -> {
        boolean barred = (ControlFlags.of(after) & KERBEROS_NO_TICKETS) != 0;
        if (barred || (value != null && (ControlFlags.of(before) & KERBEROS_NO_TICKETS) != 0)) {
          disable(barred);
        }
      }
      case "ds-pwp-account-expiration-time" ->
          endAt(value == null ? Account.NEVER : time(attr, value));
      case "krbprincipalexpiration" -> {
        long held = Account.end(held(Types.PWD_END_TIME.attr()));
        if (value != null) {
          long end = time(attr, value) == 0 ? Account.NEVER : time(attr, value);
          if (end < held || (end != held && Account.end(before) == held)) {
            endAt(end);
          }
        }
      }
      case "krbpasswordexpiration" -> {
        if (value != null && time(attr, value) != 0 && time(attr, value) <= now) {
          state.put(Types.PWD_RESET, List.of("TRUE"));
        }
      }
      default -> throw new IllegalStateException("no translation of " + attr);
    }
  }

  /** These views are worked out on reading, so that nothing is stored under their names. */
  private void translate(
      View view, Attr attr, List<byte[]> before, byte @Nullable [] value, List<Mod> all)
      throws Refusal {
    long number = value == null ? 0 : number(attr, value);
    boolean writtenBack = value != null && ValueList.indexOf(attr, before, value) >= 0;
    switch (view) {
      case CONTROL_FLAGS ->
          all.add(value == null ? Mod.discard(attr.type()) : setFlags(attr, before, number));
      case ACCOUNT_EXPIRES -> endAt(number <= 0 ? Instant.MAX : Times.ofTicks(number));
      case PASSWORD_LAST_SET -> {
        require(number == 0 || number == -1 || writtenBack, attr + " can only be set to 0 or -1");
        if (value != null && number <= 0) {
          state.put(Types.PWD_RESET, number == 0 ? List.of("TRUE") : List.of());
        }
      }
      case LOCKOUT_TIME -> {
        require(number == 0 || writtenBack, attr + " can only be set to 0");
        if (number == 0 && !isLockedForGood()) {
          state.put(Types.PWD_ACCOUNT_LOCKED_TIME, List.of());
        }
      }
      default -> throw new IllegalStateException("no translation of " + attr);
    }
  }

  /** A view always has a value, so an add sets it as a replace does. Null if it is left deleted. */
  private static byte @Nullable [] written(Attr attr, List<byte[]> before, List<Mod> mods)
      throws Refusal {
    List<byte[]> values = before;
    for (Mod mod : mods) {
      if (mod.attr().equals(attr)) {
        require(mod.kind() != Mod.Kind.INCREMENT, attr + " cannot be incremented");
        values =
            mod.kind() == Mod.Kind.DELETE
                ? ValueList.modify(values, mod, false, Schema.standard())
                : mod.values();
      }
    }
    require(values.size() <= 1, attr + " takes one value");
    return values.isEmpty() ? null : values.getFirst();
  }

  /** Returns the write of the flags that are no part of the state. */
  private Mod setFlags(Attr attr, List<byte[]> before, long flags) throws Refusal {
    require(
        (flags & ControlFlags.COMPUTED) == 0, attr + " cannot set the flags 16, 64 and 8388608");
    long changed = ControlFlags.of(before) ^ flags;
    boolean barred = (flags & ControlFlags.DISABLED) != 0;
    // A change of only other flags is no enable, and must not undo a disable that it has not seen.
    if (barred || changed == 0 || (changed & ControlFlags.DISABLED) != 0) {
      disable(barred);
    }
    if (!barred && isLockedForGood()) {
      state.put(Types.PWD_ACCOUNT_LOCKED_TIME, List.of());
    }
    return Mod.replace(attr.type(), Long.toString(flags & ~ControlFlags.DISABLED));
  }

  private boolean isLockedForGood() {
    return current != null && Bars.isPermanent(Account.lock(current));
  }

  /** Of two views in one write, the one that bars counts. */
  private void disable(boolean disabled) {
    state.merge(
        Types.NS_ACCOUNT_LOCK,
        disabled ? List.of("TRUE") : List.of(),
        (earlier, later) -> earlier.isEmpty() ? later : earlier);
  }

  private void endAt(long millis) {
    endAt(Instant.ofEpochMilli(Math.max(0, millis)));
  }

  private void endAt(Instant end) {
    state.merge(
        Types.PWD_END_TIME,
        end.isBefore(Instant.ofEpochMilli(Times.YEAR_10000)) ? List.of(Times.text(end)) : List.of(),
        (a, b) ->
            a.isEmpty() || (!b.isEmpty() && b.getFirst().compareTo(a.getFirst()) < 0) ? b : a);
  }

  private List<byte[]> held(Attr attr) {
    return current == null ? List.of() : current.values(attr);
  }

  private static long time(Attr attr, byte[] value) throws Refusal {
    long millis = Times.millis(value, Account.NEVER);
    require(millis != Account.NEVER, attr + " must be a time such as 20271231180000Z");
    return millis;
  }

  private static long number(Attr attr, byte[] value) throws Refusal {
    try {
      return Long.parseLong(new String(value, UTF_8).strip());
    } catch (NumberFormatException e) {
      throw Refusal.of(ResultCode.CONSTRAINT_VIOLATION, attr + " must be a whole number");
    }
  }
}
