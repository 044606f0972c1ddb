package dev.ratchet.security;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.change.MemberKind;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.request.Mod;
import dev.ratchet.directory.request.ParsedWrite;
import dev.ratchet.directory.request.Refusal;
import dev.ratchet.directory.request.WriteGuard;
import dev.ratchet.directory.request.WriteOptions;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Types;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Whether one caller may make one update. */
final class WriteAccess implements WriteGuard {
  private static final Set<String> SELF_SERVICE =
      Set.of(
          "userpassword",
          "shadowlastchange",
          "sshpublickey",
          "telephonenumber",
          "mobile",
          "jpegphoto",
          "preferredlanguage");
  private static final Set<String> HELP_DESK =
      Set.of("userpassword", "shadowlastchange", "pwdreset", "pwdaccountlockedtime");

  private final Caller caller;
  private final ParsedWrite update;
  private final boolean permissive;
  private final Configuration configuration;
  private final Callers callers;
  private final ReadAccess reading;
  private final Grants grants;
  private volatile boolean liftsLockout;
  private volatile PasswordHistory history = PasswordHistory.UNTOUCHED;

  /** Throws for what can be refused without looking at the target. */
  WriteAccess(
      ParsedWrite update,
      WriteOptions options,
      ReadAccess reading,
      Configuration configuration,
      Callers callers)
      throws Refusal {
    this.caller = reading.rights().caller();
    this.update = update;
    this.permissive = options.permissiveModify();
    this.configuration = configuration;
    this.callers = callers;
    this.reading = reading;
    this.grants = reading.rights().grants();
    requireStanding(reading.rights().standing());
    boolean allowed =
        switch (update) {
          case ParsedWrite.Modify _ ->
              administrator() || update.dn().isWithin(configuration.rootDn().parent());
          case ParsedWrite.Add _, ParsedWrite.Delete _ -> manages(update.dn());
          case ParsedWrite.Undelete _ -> administrator();
          case ParsedWrite.Follow _ -> false;
          case ParsedWrite.Rename rename -> manages(rename.dn()) && manages(rename.newDn());
        };
    if (!allowed) {
      throw denied("no right to write here");
    }
  }

  /** Refuses a write that names a hidden entry in the same way and time as for a missing one. */
  void requireVisible(Directory directory) throws LDAPException {
    if (administrator()) {
      return;
    }
    List<Dn> named =
        switch (update) {
          case ParsedWrite.Modify _, ParsedWrite.Delete _, ParsedWrite.Follow _ ->
              List.of(update.dn());
          case ParsedWrite.Add _, ParsedWrite.Undelete _ -> List.of(update.dn().parent());
          case ParsedWrite.Rename rename -> List.of(rename.dn(), rename.newDn().parent());
        };
    for (Dn dn : named) {
      Entry entry = directory.get(dn);
      if (entry == null || entry.id() != caller.id()) {
        reading.rights().standing().requireGood();
        if (entry == null || !reading.mayName(entry)) {
          throw reading.noSuchObject(dn);
        }
      }
    }
  }

  @Override
  public void allow(Entry target) throws Refusal {
    if (!(update instanceof ParsedWrite.Modify) && target.dn().equals(configuration.rootDn())) {
      throw Refusal.of(
          ResultCode.UNWILLING_TO_PERFORM, "the administrator cannot be deleted or renamed");
    }
    // Hashing a password, or deleting a large tree, takes long enough for the sign-in to end.
    if (target.id() != caller.id()) {
      callers.standing(caller).requireGood();
    }
    if (administrator()) {
      return;
    }
    if (!selfService(target)) {
      if (!reading.entry(target) || (!manages(target.dn()) && !helpDesk(target))) {
        throw denied("no right to make this change");
      }
      if (configuration.privileged(target)) {
        throw denied("only an administrator can change an entry that holds a role");
      }
      if (update.mods().stream().anyMatch(mod -> MemberKind.of(mod.attr().name()) != null)
          && configuration.admitsMembers(target)) {
        throw denied("only an administrator can change the members of a read rule's group");
      }
    }
    for (Mod mod : update.mods()) {
      // Whether any other kind succeeds depends on the values, and so would give them away.
      if (mod.kind() != Mod.Kind.REPLACE
          && !ReadAccess.secret(mod.attr().type())
          && !reading.attribute(target, mod.attr().type())) {
        throw denied("a read rule hides " + mod.attr() + ", so it can only be replaced");
      }
    }
  }

  @Override
  public boolean readable(Entry entry, AttributeType type) {
    return administrator()
        || (!ReadAccess.secret(type) && reading.entry(entry) && reading.attribute(entry, type));
  }

  @Override
  public List<Mod> amend(Entry current, List<Mod> mods) throws Refusal {
    if (current.id() == caller.id()) {
      requireStanding(callers.standing(caller, current));
    }
    boolean password = update.mods().stream().anyMatch(PasswordWrites::isPassword);
    if (password) {
      PasswordWrites.requireFew(current, mods);
    }
    if (update.mods().stream().anyMatch(LockEdits::isLock)) {
      if (!manages(current.dn()) && Account.disabled(current)) {
        throw denied("the help desk cannot enable a disabled account");
      }
    } else if (!password) {
      return mods;
    }
    LockEdits edits =
        LockEdits.of(current, mods, password && PasswordWrites.renews(current, update), permissive);
    liftsLockout = edits.liftsAfterwards();
    return Stream.concat(edits.mods().stream(), history.after(current, mods).stream()).toList();
  }

  /** The history is worked out in {@link #amend}, so that no earlier write is missing from it. */
  void keep(PasswordHistory wanted) {
    history = wanted;
  }

  @Override
  public long version(@Nullable Entry current, long seen, long timeMillis) {
    long usual = WriteGuard.super.version(current, seen, timeMillis);
    return current != null && update.mods().stream().anyMatch(LockEdits::isLock)
        ? LockEdits.version(current, update.mods(), seen, usual)
        : usual;
  }

  /** Whether the write, now that it is saved, has left a lockout for a second change to lift. */
  boolean liftsLockout() {
    return liftsLockout;
  }

  @Override
  public long author() {
    return caller.id();
  }

  boolean administrator() {
    return reading.rights().administrator();
  }

  private void requireStanding(Standing standing) throws Refusal {
    if (standing != Standing.MUST_CHANGE_PASSWORD || !PasswordWrites.renews(update)) {
      standing.requireGood();
    }
  }

  private boolean manages(Dn dn) {
    return administrator() || grants.has(Role.SUBTREE_ADMINISTRATOR, dn);
  }

  private boolean selfService(Entry target) {
    return target.id() == caller.id() && !grants.serviceAccount() && modifiesOnly(SELF_SERVICE);
  }

  /** The help desk lifts a lockout, but sets none. */
  private boolean helpDesk(Entry target) {
    return grants.has(Role.HELP_DESK, target.dn())
        && modifiesOnly(HELP_DESK)
        && update.mods().stream()
            .filter(mod -> mod.attr().type().equals(Types.PWD_ACCOUNT_LOCKED_TIME))
            .allMatch(mod -> mod.kind() == Mod.Kind.DELETE || mod.values().isEmpty());
  }

  private boolean modifiesOnly(Set<String> attributes) {
    return update instanceof ParsedWrite.Modify
        && update.mods().stream().allMatch(mod -> attributes.contains(mod.attr().key()));
  }

  private static Refusal denied(String message) {
    return Refusal.of(ResultCode.INSUFFICIENT_ACCESS_RIGHTS, message);
  }
}
