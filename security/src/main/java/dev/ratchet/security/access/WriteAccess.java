package dev.ratchet.security.access;

import static dev.ratchet.write.request.Refusal.denied;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Bars;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.model.Lists;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.FilterTarget;
import dev.ratchet.schema.Rdn;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import dev.ratchet.security.policy.Account;
import dev.ratchet.security.policy.AuditRule;
import dev.ratchet.security.policy.BarMark;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.security.policy.Configuration;
import dev.ratchet.security.policy.EffectCheck;
import dev.ratchet.security.policy.Grants;
import dev.ratchet.security.policy.LockEdits;
import dev.ratchet.security.policy.LockVersion;
import dev.ratchet.security.policy.Role;
import dev.ratchet.security.policy.RuleLimit;
import dev.ratchet.security.policy.Standing;
import dev.ratchet.security.policy.StateViews;
import dev.ratchet.security.signin.CodeUses;
import dev.ratchet.security.signin.ServiceKeys;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.PolicyError;
import dev.ratchet.write.request.RdnRules;
import dev.ratchet.write.request.Refusal;
import dev.ratchet.write.request.WriteGuard;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Whether one caller may make one update. It judges what the update does to the entries as each try
 * finds them, and every write that the server does not make by itself passes through it.
 */
public final class WriteAccess implements WriteGuard {
  private static final Set<String> SELF_SERVICE =
      Set.of(
          "userpassword",
          "shadowlastchange",
          "sshpublickey",
          "telephonenumber",
          "mobile",
          "jpegphoto",
          "preferredlanguage");

  private final Caller caller;
  private final ParsedWrite update;

  private final Directory directory;
  private final Configuration configuration;
  private final Callers callers;
  private final ReadAccess reading;
  private final Grants grants;
  private final InstantSource clock;
  private final KeyEdits keys;
  private volatile boolean copies;
  private volatile boolean setsUsedPassword;
  private volatile List<Mod> amended = List.of();
  private volatile LockVersion lockVersion = LockVersion.NONE;
  private volatile @Nullable Entry checkedAgainst;
  private volatile @Nullable PasswordBookkeeping bookkeeping;

  public WriteAccess(
      ParsedWrite update,
      ReadAccess reading,
      Directory directory,
      Configuration configuration,
      Callers callers,
      InstantSource clock)
      throws Refusal {
    this.caller = reading.rights().caller();
    this.update = update;
    this.clock = clock;
    this.keys = new KeyEdits(caller);
    this.directory = directory;
    this.configuration = configuration;
    this.callers = callers;
    this.reading = reading;
    this.grants = reading.rights().grants();
    requireStanding(reading.rights().standing(), PasswordWrites.mayRenew(update));
  }

  /** Refuses a write that names a hidden entry in the same way and time as for a missing one. */
  @Override
  public void begin() throws LDAPException {
    // An undelete goes by a key and names nothing, so only allow() has something to judge.
    if (administrator()
        || (update instanceof ParsedWrite.Undelete undelete
            && !undelete.mayMove()
            && undelete.numbers().isEmpty()
            && grants.has(Role.HELP_DESK))) {
      return;
    }
    requireNoTicketPowers(null, update.mods());
    Dn dn = update.dn();
    List<Dn> named =
        switch (update) {
          case ParsedWrite.Modify _, ParsedWrite.Delete _ -> List.of(dn);
          case ParsedWrite.Add _ -> List.of(dn.parent());
          case ParsedWrite.Rename rename ->
              List.of(dn, keepsName(rename) ? dn : rename.newDn().parent());
          default -> throw denied("no right to write here");
        };
    if (update instanceof ParsedWrite.Modify
        ? !dn.isWithin(directory.base())
        : !named.stream().allMatch(this::managesPlaceOf)) {
      throw denied("no right to write here");
    }
    for (Dn each : named) {
      Entry entry = directory.get(each);
      if (entry == null || entry.id() != caller.id() || !(update instanceof ParsedWrite.Modify)) {
        reading.rights().standing().requireGood();
        if (entry == null || !reading.entry(entry)) {
          throw reading.noSuchObject(each);
        }
      }
    }
  }

  private boolean keepsName(ParsedWrite.Rename rename) {
    return directory.schema().isSameName(rename.dn(), rename.newDn());
  }

  @Override
  public void allow(Entry target) throws LDAPException {
    if (!(update instanceof ParsedWrite.Modify) && target.dn().equals(configuration.rootDn())) {
      throw Refusal.of(
          ResultCode.UNWILLING_TO_PERFORM, "the administrator cannot be deleted or renamed");
    }
    // Hashing a password, or deleting a large tree, takes long enough for the sign-in to end.
    if (target.id() != caller.id()) {
      callers.standing(caller).requireGood();
    }
    List<Mod> edits = edits(target);
    if (!administrator()) {
      if (!selfService(target)) {
        requireDelegated(target, edits);
      }
      requireBlind(target, edits);
    }
    if (update instanceof ParsedWrite.Rename rename) {
      ConfigurationCheck.checkNewName(edits);
      MemberEndEdits.checkNewName(edits);
      if (!copies) {
        checkName(edits);
      }
      if (directory.get(rename.newDn().parent()) instanceof Entry parent) {
        new MoveCheck(target, parent, rename.newDn(), callers.rights(caller), directory).check();
      }
    }
  }

  @Override
  public Set<AttributeType> uniqueTypes() {
    // Each entry of a joint write has a guard of its own.
    boolean isJoint = update instanceof ParsedWrite.Joint || update instanceof ParsedWrite.Renumber;
    return update.dn().isWithin(directory.base()) && !isJoint
        ? configuration.uniqueTypes()
        : Set.of();
  }

  @Override
  public WriteGuard forPart(ParsedWrite part) throws Refusal {
    WriteAccess access = new WriteAccess(part, reading, directory, configuration, callers, clock);
    access.copies = copies;
    return access;
  }

  @Override
  public void allowSchema(Schema next) throws Refusal {
    ConfigurationCheck.checkNamesKept(
        reading.rights().readRules().attributes(), directory.schema(), next);
    for (AuditRule rule : configuration.auditRules()) {
      ConfigurationCheck.checkNamesKept(rule.attributes(), directory.schema(), next);
    }
  }

  /** What the update does to the entry's values. A rename adds and removes those of its name. */
  private List<Mod> edits(Entry target) throws LDAPException {
    if (!(update instanceof ParsedWrite.Rename rename)) {
      return update.mods();
    }
    Rdn old = Rdn.of(target.name().rdn());
    List<Mod> edits = new ArrayList<>();
    Dn parent = rename.newDn().parent();
    if (!directory.schema().isSameName(parent.child(old), rename.newDn())) {
      edits.addAll(RdnRules.values(Mod.Kind.ADD, rename.newDn().rdn(), directory.schema()));
      if (rename.deleteOldRdn()) {
        edits.addAll(RdnRules.values(Mod.Kind.DELETE, old, directory.schema()));
      }
    }
    return edits;
  }

  /** Anyone who sees an entry sees its name. */
  private static void checkName(List<Mod> values) throws Refusal {
    EffectCheck.checkName(values);
    for (Mod mod : values) {
      if (mod.kind() == Mod.Kind.ADD && ReadAccess.declaredSecret(mod.attr().type())) {
        throw Refusal.of(
            ResultCode.NAMING_VIOLATION, mod.attr() + " is a secret, so it cannot name an entry");
      }
    }
  }

  private void requireDelegated(Entry target, List<Mod> edits) throws Refusal {
    Delegation delegation = new Delegation(caller.id(), grants, configuration);
    boolean modifies = update instanceof ParsedWrite.Modify;
    if (!reading.entry(target)
        || !(update instanceof ParsedWrite.Undelete
            ? mayUndelete(target)
            : manages(target) || (modifies && delegation.allows(target, edits)))) {
      throw denied("no right to make this change");
    }
    if ((configuration.privileged(target) && !(modifies && delegation.onlyDisables(target, edits)))
        || (update instanceof ParsedWrite.Rename && configuration.anyPrivilegedBelow(target))) {
      throw denied("only an administrator can change an entry that holds a role");
    }
    requireNoTicketPowers(target, edits);
    boolean editsMembers =
        update instanceof ParsedWrite.Delete
            ? target.row().isGroup() || Account.isOfGroupClass(target)
            : edits.stream().anyMatch(MemberEndEdits::editsMembers);
    if (editsMembers && configuration.favorsMembers(target)) {
      throw denied(
          "only an administrator can change the members of a read rule's, a milder policy's or a read-only server's group");
    }
    requireNoGuardedSignIn(target, modifies ? sparingHidden(target, edits) : edits);
  }

  private List<Mod> sparingHidden(Entry target, List<Mod> mods) throws Refusal {
    return Lists.any(mods, mod -> reading.hidesNamesIn(mod.attr()))
        ? reading.hiddenNames().sparingHidden(mods, target)
        : mods;
  }

  void noteUsedPassword() {
    setsUsedPassword = true;
  }

  /** So a guess at the present password that is wrong replaces it, and cannot be made unseen. */
  @Override
  public void confirm() throws Refusal {
    if (setsUsedPassword) {
      throw Refusal.byPolicy(
          PolicyError.PASSWORD_IN_HISTORY, "the password has been used before; choose another");
    }
  }

  @Override
  public boolean readsMembers() {
    return update.mods().stream()
        .anyMatch(mod -> HiddenNames.endsAll(mod) && reading.hidesNamesIn(mod.attr()));
  }

  private void requireNoGuardedSignIn(@Nullable Entry target, List<Mod> edits) throws Refusal {
    new SignInWrites(update, target, edits, reading, configuration).check();
  }

  /** A KDC may keep its principals here without any setting that says so. */
  private static void requireNoTicketPowers(@Nullable Entry target, List<Mod> edits)
      throws Refusal {
    if (edits.stream().anyMatch(TicketPowers::areGivenBy)
        || (target != null && TicketPowers.areHeldBy(target))) {
      throw denied(
          "only an administrator can make or change a principal that can get others' tickets");
    }
  }

  /**
   * Whether anything but a replace succeeds depends on the values, and so would give them away. A
   * password is exempt, because a wrong one counts as a guess.
   */
  private void requireBlind(Entry target, List<Mod> edits) throws Refusal {
    for (Mod mod : edits) {
      if (mod.attr().type().equals(Types.MEMBER_END)
          && !reading.attribute(target, Types.MEMBER_END)) {
        throw denied("the members or their ends are hidden from you");
      }
      if (mod.kind() != Mod.Kind.REPLACE
          && (!PasswordWrites.isPassword(mod) || PasswordWrites.comparesUncounted(mod))
          && !reading.attribute(target, mod.attr().type())) {
        throw denied(mod.attr() + " is hidden from you, so it can only be replaced");
      }
    }
  }

  @Override
  public boolean readable(Entry entry, AttributeType type) {
    return administrator()
        || (!ReadAccess.secret(type) && reading.entry(entry) && reading.attribute(entry, type));
  }

  @Override
  public FilterTarget asSeen(Entry entry) {
    return reading.asSeen(entry);
  }

  @Override
  public List<Mod> amend(Entry current, List<Mod> given) throws Refusal {
    List<Mod> mods =
        configuration.keepingIdleTime(
            current,
            copies
                ? given
                : effects(current, followingUpgrade(current, sparingHidden(current, given))),
            clock.millis());
    PasswordEffect passwords =
        Lists.any(mods, PasswordWrites::isPassword) ? PasswordEffect.of(current, mods) : null;
    CodeUses.requireUnspent(current, copies ? List.of() : mods);
    boolean renews = passwords != null && passwords.renews();
    if (current.id() == caller.id()) {
      requireStanding(callers.standing(caller, current), renews);
    } else if (bookkeeping instanceof PasswordBookkeeping records && records.self()) {
      throw Refusal.of(ResultCode.BUSY, "your account was renamed meanwhile; try again");
    }
    if (mayBeRule(current)) {
      ConfigurationCheck.checkLimits(current, mods);
    }
    boolean editsLock = Lists.any(mods, LockEdits::isLock);
    if (editsLock && !manages(current) && Bars.disabled(current)) {
      throw denied("the help desk cannot enable a disabled account");
    }
    List<Mod> all = mods;
    // A copy has no bookkeeping, and says by itself whether the account is locked.
    if (passwords != null && bookkeeping instanceof PasswordBookkeeping records) {
      all = new ArrayList<>(mods);
      all.addAll(records.forModify(current, mods, passwords));
      var written = new ServiceKeys.Written(current, mods, directory.schema(), configuration);
      all.addAll(keys.beside(passwords, written, records));
      byte[] lock = Account.lock(current);
      if (renews && !editsLock && !Bars.isPermanent(lock) && (lock != null || !records.self())) {
        all.add(LockEdits.lift());
      }
    } else if (!copies) {
      keys.noteKeys(current, mods, clock.millis());
    }
    amended = LockEdits.complete(current, all, configuration);
    lockVersion = LockVersion.of(current, amended, clock.millis());
    return amended;
  }

  private static boolean mayBeRule(Entry entry) {
    return !entry.isWithin(EntryId.BASE) || entry.isWithin(EntryId.LOST_AND_FOUND);
  }

  /** Any stamp could later be taken for the trace of a limit that the rule has lost. */
  @Override
  public boolean keepsAbsent(Entry current, Attr attr) {
    return Lists.any(
        List.of(RuleLimit.values()),
        limit -> limit.attr().equals(attr) && mayBeRule(current) && !limit.wasGiven(current));
  }

  /** The update as it goes to the writer, which {@link #amend amends} only a modify. */
  public ParsedWrite prepared() throws LDAPException {
    if (update instanceof ParsedWrite.Add add) {
      if (!administrator()) {
        requireNoGuardedSignIn(null, add.mods());
        requireNoTicketPowers(
            null, RdnRules.values(Mod.Kind.ADD, add.dn().rdn(), directory.schema()));
      }
      if (!add.dn().isRoot()) {
        checkName(RdnRules.values(Mod.Kind.ADD, add.dn().rdn(), directory.schema()));
      }
      for (Mod mod : add.mods()) {
        if (reading.hidesNamesIn(mod.attr())) {
          reading.hiddenNames().requireShown(mod);
        }
      }
      return new ParsedWrite.Add(
          add.dn(),
          LockEdits.complete(null, effects(null, add.mods()), configuration),
          add.original());
    }
    return update;
  }

  private List<Mod> effects(@Nullable Entry current, List<Mod> given) throws Refusal {
    List<Mod> mods = StateViews.expand(current, given, clock.millis());
    EffectCheck.check(update.dn(), current, mods, configuration);
    configuration.revocations().requireRoom(current, mods);
    return MemberEndEdits.sparingHidden(current, mods, directory, reading);
  }

  /** A sign-in may have replaced the hash that the old password was checked against. */
  private List<Mod> followingUpgrade(Entry current, List<Mod> mods) {
    if (!(checkedAgainst instanceof Entry then
        && Lists.any(mods, mod -> mod.kind() == Mod.Kind.DELETE)
        && Account.holdsUpgradeOf(current, Account.passwordVersion(then)))) {
      return mods;
    }
    return mods.stream()
        .map(mod ->
            PasswordWrites.isPassword(mod)
                    && mod.kind() == Mod.Kind.DELETE
                    && mod.values().size() == 1
                    && Account.holdsAny(then, mod.values())
                ? new Mod(mod.kind(), mod.attr(), Account.passwords(current))
                : mod)
        .toList();
  }

  /** The write repeats what a backup or another server holds, so each value is taken as it is. */
  public void copying() {
    copies = true;
  }

  /** Without it, passwords are stored as they are given, and keep their dates. */
  void keep(PasswordBookkeeping wanted, @Nullable Entry target) {
    bookkeeping = wanted;
    checkedAgainst = target;
  }

  void keep(ServiceKeys derived) {
    keys.keep(derived);
  }

  @Override
  public long version(@Nullable Entry current, long seen, long timeMillis) {
    return Math.max(Math.max(seen + 1, lockVersion.leastOfChange()), timeMillis);
  }

  @Override
  public boolean givesVersionTo(Attr attr) {
    return lockVersion.isOwn(attr);
  }

  @Override
  public Edit versioned(Edit edit, Entry current, long timeMillis) {
    return lockVersion.versioned(edit, current, timeMillis);
  }

  @Override
  public List<Edit> ownEdits(Entry current, long timeMillis) {
    return Lists.map(
        BarMark.kinds(current, amended, configuration, timeMillis),
        bar -> bar.edit(current, timeMillis));
  }

  @Override
  public long author() {
    return caller.id();
  }

  @Override
  public long proxy() {
    return caller.proxy() instanceof Caller proxy ? proxy.id() : EntryId.NONE;
  }

  public boolean administrator() {
    return reading.rights().administrator();
  }

  private static void requireStanding(Standing standing, boolean renews) throws Refusal {
    if (standing != Standing.MUST_CHANGE_PASSWORD || !renews) {
      standing.requireGood();
    }
  }

  private boolean manages(Entry entry) {
    return administrator() || grants.has(Role.SUBTREE_ADMINISTRATOR, entry);
  }

  /** The name need not be an entry's. */
  private boolean managesPlaceOf(Dn dn) {
    Dn nearest = grants.has(Role.SUBTREE_ADMINISTRATOR) ? directory.matched(dn) : Dn.ROOT;
    return !nearest.isRoot() && directory.get(nearest) instanceof Entry entry && manages(entry);
  }

  private boolean mayUndelete(Entry target) {
    return grants.has(Role.HELP_DESK, target) && !target.row().isGroup();
  }

  private boolean selfService(Entry target) {
    return target.id() == caller.id() && !grants.serviceAccount() && modifiesOnly(SELF_SERVICE);
  }

  private boolean modifiesOnly(Set<String> attributes) {
    return update instanceof ParsedWrite.Modify
        && update.mods().stream().allMatch(mod -> attributes.contains(mod.attr().key()));
  }
}
