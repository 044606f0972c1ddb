package dev.ratchet.security;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.dynamic.DynamicGroups;
import dev.ratchet.directory.entry.EndedMembers;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.model.ReplicaHandle;
import dev.ratchet.model.RequestStage;
import dev.ratchet.platform.Periodic;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import dev.ratchet.security.access.Callers;
import dev.ratchet.security.access.ConfigurationCheck;
import dev.ratchet.security.access.PasswordResult;
import dev.ratchet.security.access.PasswordWrites;
import dev.ratchet.security.access.ReadAccess;
import dev.ratchet.security.access.SettingEntries;
import dev.ratchet.security.access.UnicodePasswords;
import dev.ratchet.security.access.WriteAccess;
import dev.ratchet.security.audit.AuditText;
import dev.ratchet.security.hashing.Entropy;
import dev.ratchet.security.hashing.PasswordPool;
import dev.ratchet.security.hashing.SiteHelp;
import dev.ratchet.security.policy.Account;
import dev.ratchet.security.policy.BarMark;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.security.policy.Configuration;
import dev.ratchet.security.policy.PolicyState;
import dev.ratchet.security.policy.Rights;
import dev.ratchet.security.policy.Role;
import dev.ratchet.security.policy.Standing;
import dev.ratchet.security.policy.Tenure;
import dev.ratchet.security.route.Route;
import dev.ratchet.security.signin.AccountName;
import dev.ratchet.security.signin.Authenticator;
import dev.ratchet.security.signin.BindName;
import dev.ratchet.security.signin.BindResult;
import dev.ratchet.security.signin.HashUpgrades;
import dev.ratchet.security.signin.Lockouts;
import dev.ratchet.security.signin.Obstacles;
import dev.ratchet.security.signin.Vouchers;
import dev.ratchet.security.signin.Way;
import dev.ratchet.security.signin.WrongPasswords;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.store.StoreClosedException;
import dev.ratchet.write.MemberExpiry;
import dev.ratchet.write.Pauses;
import dev.ratchet.write.Rehearsal;
import dev.ratchet.write.Writer;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.PolicyError;
import dev.ratchet.write.request.Refusal;
import dev.ratchet.write.request.Requester;
import dev.ratchet.write.request.WriteOptions;
import dev.ratchet.write.request.WriteResult;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The way in to one run's directory: sign-ins, checked writes and read rights. Safe for any thread.
 */
public final class Security implements AutoCloseable {
  private static final System.Logger LOG = System.getLogger(Security.class.getName());
  private static final int MAX_HASH_THREADS = 16;
  private static final int GENERATED_PASSWORD_LENGTH = 16;

  private final Directory directory;
  private final InstantSource clock;
  private final ScheduledThreadPoolExecutor timer;
  private final Writer writer;
  private final Configuration configuration;
  private final ReplicaHandle replica;
  private final PasswordPool pool;
  private final HashUpgrades upgrades;
  private final Lockouts lockouts;
  private final Callers callers;
  private final DynamicGroups dynamicGroups;
  private final Authenticator authenticator;
  private final PasswordWrites passwordWrites;
  private final Auditor audit;
  private final Route route;

  /** With a null file, nothing is audited. */
  public Security(
      Directory directory,
      Writer writer,
      ReplicaHandle replica,
      SiteHelp site,
      @Nullable Path auditFile) {
    InstantSource clock = () -> Instant.ofEpochMilli(replica.timeMillis());
    this.directory = directory;
    this.clock = clock;
    timer =
        new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("sign-in-timer").daemon().factory());
    this.writer = writer;
    this.replica = replica;
    configuration = new Configuration(directory);
    dynamicGroups = new DynamicGroups(directory);
    pool =
        new PasswordPool(
            Math.min(MAX_HASH_THREADS, Runtime.getRuntime().availableProcessors()), timer, site);
    lockouts = new Lockouts(directory, configuration, writer, clock, replica::knowsTime, timer);
    upgrades = new HashUpgrades(writer, replica, pool, timer);
    callers = new Callers(directory, configuration, lockouts, clock);
    audit = new Auditor(auditFile, clock);
    route = new Route(directory, configuration, writer, replica, this::make, audit::awaitLines);
    authenticator =
        new Authenticator(
            directory,
            replica,
            configuration,
            pool,
            lockouts,
            writer,
            use -> route.submit(operator(), use),
            upgrades,
            clock,
            timer);
    passwordWrites = new PasswordWrites(directory, configuration, pool, authenticator, clock);
    directory.published().endMembershipsBy(new EndedMembers(directory.published(), clock));
    Periodic.schedule(
        timer,
        "member-expiry",
        MemberExpiry.PERIOD_MILLIS,
        new MemberExpiry(directory, writer, replica)::run);
  }

  public Auditor audit() {
    return audit;
  }

  public Route route() {
    return route;
  }

  public Pauses pauses() {
    return writer.pauses();
  }

  /** See {@link Writer#lastStampedUsn}. */
  public long lastStampedUsn() {
    return writer.lastStampedUsn();
  }

  /** From now on, a sign-in replaces a fast hash with Argon2id. */
  public void upgradeFastHashes() {
    upgrades.enable();
  }

  /** A simple bind. A success is already complete unless a slow hash has to be computed. */
  public CompletableFuture<BindResult> bind(String name, byte[] password, String client) {
    return bind(new BindName(name, directory), password, client);
  }

  public CompletableFuture<BindResult> bind(BindName name, byte[] password, String client) {
    return signIn(name, password, client, client);
  }

  /**
   * One that a read-only server passes on. It could make addresses up, so guesses count as its own.
   */
  public CompletableFuture<BindResult> bindVia(
      String server, String name, byte[] password, String client) {
    return signIn(new BindName(name, directory), password, server, client + " via " + server);
  }

  private CompletableFuture<BindResult> signIn(
      BindName name, byte[] password, String guesser, String client) {
    if (password.length == 0) {
      return CompletableFuture.completedFuture(
          name.text().isEmpty()
              ? new BindResult(ResultCode.SUCCESS, "", Caller.ANONYMOUS, null)
              : BindResult.refused(
                  ResultCode.UNWILLING_TO_PERFORM, "a name with an empty password is not allowed"));
    }
    if (!name.isWellFormed()) {
      BindResult result = BindResult.refused(ResultCode.INVALID_DN_SYNTAX, "invalid DN");
      audit.recordBind(client, "", result, result.message());
      return CompletableFuture.completedFuture(result);
    }
    return conclude(
        authenticator.signIn(name, password, guesser),
        name.isDn() ? name.text() : null,
        client,
        "");
  }

  public SaslSignIns sasl() {
    return new SaslSignIns(this, authenticator, new Vouchers(directory, configuration, clock));
  }

  /**
   * Audits a sign-in, and gives its answer.
   *
   * @param dn as the client gave it, if it gave one
   * @param proof empty for a password
   */
  CompletableFuture<BindResult> conclude(
      CompletableFuture<Authenticator.SignIn> attempt,
      @Nullable String dn,
      String client,
      String proof) {
    return attempt.handle((signIn, failure) -> {
      BindResult result = failure == null ? bound(signIn, client) : failedBind(failure);
      String reason = failure == null ? signIn.verdict().reason() : result.message();
      String target =
          dn != null
              ? dn
              : failure == null && signIn.entry() instanceof Entry found ? found.toString() : "";
      String detail = reason + (reason.isEmpty() || proof.isEmpty() ? "" : "; ") + proof;
      audit.recordBind(client, target, result, detail);
      return result;
    });
  }

  public ReadOnlyAccounts readOnlyAccounts() {
    return new ReadOnlyAccounts(configuration, lockouts, authenticator, clock);
  }

  /** The cluster's. */
  public long timeMillis() {
    return clock.millis();
  }

  /** Answers another server's {@link SiteHelp#ask}, or fails if this one has no thread to spare. */
  public CompletableFuture<byte[]> checkForSite(byte[] request) {
    return pool.checkForSite(request);
  }

  /** Any write, if the caller may make it. The result may complete on the replica's thread. */
  public CompletableFuture<WriteResult> write(
      Caller caller, ParsedWrite update, WriteOptions options) {
    String operation = AuditText.operation(update, options);
    String detail = AuditText.detail(update);
    return submit(caller, update, options, false)
        .thenApply(
            answer -> audit.recordWrite(operation, caller, update.dn().toString(), answer, detail));
  }

  private CompletableFuture<WriteResult> make(
      Caller caller, ParsedWrite update, WriteOptions options) {
    String command = options.command().name();
    return command.isEmpty()
        ? write(caller, update, options)
        : reproduce(caller, update, options, command);
  }

  /** Audits a backup or an export, which holds every password hash, before it is sent. */
  public void recordCopy(String operation, String client) {
    String base = directory.base().toString();
    audit.record(operation, client, operator(), base, ResultCode.SUCCESS, "");
    audit.awaitLines();
  }

  /** Audits a write that could not be parsed, and gives its answer. */
  public WriteResult refuseMalformed(
      Caller caller, String operation, String target, LDAPException fault) {
    return audit.recordWrite(operation, caller, target, refused(fault), "");
  }

  /**
   * Writes what a backup or another server holds, for an administrator. Passwords are stored as
   * they are given, and keep their dates. {@code operation} is for the audit log.
   */
  public CompletableFuture<WriteResult> reproduce(
      Caller caller, ParsedWrite update, WriteOptions options, String operation) {
    CompletableFuture<WriteResult> result;
    try {
      ParsedWrite whole =
          ConfigurationCheck.keepingDeletedScopes(
              update, () -> directory.get(update.dn()), directory);
      result = writer.write(whole, options, guardOfCopy(whole, caller));
    } catch (LDAPException e) {
      result = CompletableFuture.completedFuture(refused(e));
    }
    String detail = AuditText.kindAndDetail(update);
    return result.thenApply(
        answer -> audit.recordWrite(operation, caller, update.dn().toString(), answer, detail));
  }

  /** The same as a {@link Rehearsal}, which writes and audits nothing. */
  public Schema rehearse(Caller caller, ParsedWrite update, @Nullable Entry target, Schema schema)
      throws LDAPException {
    ParsedWrite whole = ConfigurationCheck.keepingDeletedScopes(update, () -> target, directory);
    return Rehearsal.of(writer, whole, target, schema, guardOfCopy(whole, caller));
  }

  private WriteAccess guardOfCopy(ParsedWrite update, Caller caller) throws LDAPException {
    WriteAccess access = guard(update, readAccess(caller));
    access.copying();
    if (!access.administrator()) {
      throw Refusal.of(ResultCode.INSUFFICIENT_ACCESS_RIGHTS, "only an administrator may");
    }
    return access;
  }

  /**
   * Password Modify (RFC 3062).
   *
   * @param user a DN, with or without "dn:", or a name as in a bind; null or empty for the caller
   * @param fresh null to have the server choose one
   */
  public CompletableFuture<PasswordResult> changePassword(
      Caller caller,
      @Nullable String user,
      byte @Nullable [] old,
      byte @Nullable [] fresh,
      Requester requester) {
    Entry self = directory.get(caller.id());
    String own = self == null ? caller.dn() : self.dn().toString();
    String name = user == null || user.isEmpty() ? own : AccountName.withoutDnPrefix(user);
    WriteOptions options = WriteOptions.NONE.forRequester(requester);
    if (Dn.parseOrNull(name) == null
        && AccountName.parse(name, directory.base()) instanceof AccountName other) {
      try {
        requireSignedIn(caller);
        Entry account = readAccess(caller).account(other);
        name = account.dn().toString();
        options = options.unlessRenamed(Map.of(account.id(), account.dn()));
      } catch (LDAPException e) {
        return CompletableFuture.completedFuture(
            new PasswordResult(audit.recordWrite("password", caller, name, refused(e), ""), null));
      }
    }
    return changePasswordOf(name, caller, old, fresh, options);
  }

  private CompletableFuture<PasswordResult> changePasswordOf(
      String name,
      Caller caller,
      byte @Nullable [] old,
      byte @Nullable [] fresh,
      WriteOptions options) {
    byte[] password = fresh != null ? fresh : choosePassword(name);
    Attr attr = Types.USER_PASSWORD.attr();
    List<Mod> mods = new ArrayList<>();
    if (old != null) {
      mods.add(new Mod(Mod.Kind.DELETE, attr, List.of(old)));
    }
    mods.add(new Mod(Mod.Kind.REPLACE, attr, List.of(password)));
    CompletableFuture<WriteResult> result;
    try {
      result = submit(caller, new ParsedWrite.Modify(Dn.parse(name), mods), options, true);
    } catch (LDAPException e) {
      result = CompletableFuture.completedFuture(refused(e));
    }
    return result.thenApply(answer -> {
      WriteResult shown =
          answer.code().equals(ResultCode.NO_SUCH_ATTRIBUTE)
              ? WriteResult.refused(
                  ResultCode.UNWILLING_TO_PERFORM, "the old password is wrong", answer.usn())
              : answer;
      return new PasswordResult(
          audit.recordWrite("password", caller, name, shown, ""),
          fresh == null && shown.saved() ? password : null);
    });
  }

  public byte[] choosePassword(String name) {
    Entry account =
        Dn.parseOrNull(name) instanceof Dn dn && !dn.isRoot() ? directory.get(dn) : null;
    int length =
        Math.clamp(
            configuration.policy(account).minLength(),
            GENERATED_PASSWORD_LENGTH,
            PasswordWrites.MAX_PASSWORD_BYTES);
    return Arrays.copyOf(Base64.getUrlEncoder().encode(Entropy.bytes(length)), length);
  }

  /** See {@link Callers#proxied}. */
  public Caller proxied(Caller proxy, String identity) throws LDAPException {
    return callers.proxied(proxy, identity);
  }

  public ReadAccess readAccess(Caller caller) {
    return new ReadAccess(caller, directory, configuration, callers);
  }

  /** The same for a search or a compare, which also sees whom dynamic groups hold. */
  public ReadAccess searchAccess(Caller caller) {
    return readAccess(caller).withMembersOf(dynamicGroups);
  }

  /** Whether the caller's sign-in still holds, and has the administrator role at this moment. */
  public boolean isAdministrator(Caller caller) {
    return callers.rights(caller).administrator();
  }

  /** Throws once the sign-in has ended. One that has to change its password first still holds. */
  public void requireSignInHolds(Caller caller) throws LDAPException {
    Standing standing = callers.standing(caller);
    if (standing == Standing.WITHDRAWN) {
      standing.requireGood();
    }
  }

  /** Whether a request has found the sign-in ended, and its password would sign in again now. */
  public boolean onlyLacksNewSignIn(Caller caller) {
    return callers.onlyLacksNewSignIn(caller);
  }

  /** What one of these roles of the caller's rests on now, or null if they have none of them. */
  public @Nullable Tenure tenure(Caller caller, Set<Role> roles) {
    Tenure tenure =
        directory.get(caller.id()) instanceof Entry account
            ? new Tenure(configuration.chainTo(roles, account), directory)
            : null;
    return holdsAny(caller, roles) ? tenure : null;
  }

  private boolean holdsAny(Caller caller, Set<Role> roles) {
    return roles.stream().anyMatch(callers.rights(caller).grants()::has);
  }

  /** Why the account cannot sign in now, a sentence for each reason. */
  public List<String> obstacles(Entry account, Predicate<AttributeType> readable) {
    return Obstacles.of(account, configuration, clock.millis(), readable);
  }

  public boolean isClosed(Way way, Entry account) {
    return lockouts.isClosed(way, account, clock.millis());
  }

  /** See {@link Way#staysClosed}. */
  public boolean staysClosed(Way way, Entry account) {
    return way.staysClosed(account, configuration, clock.millis());
  }

  /** Where its latest wrong passwords came from, on any server. */
  public List<WrongPasswords.Source> wrongPasswords(Entry account) {
    return authenticator.wrongPasswords(account.id());
  }

  /** Whether the caller has held one of the roles at every moment since {@code tenure} began. */
  public boolean holdsSince(Caller caller, Set<Role> roles, Tenure tenure) {
    return holdsAny(caller, roles) && tenure.isUnbroken(directory);
  }

  /**
   * Acts as {@code cn=admin,BASE}, for someone who has proved that they hold the cluster secret.
   */
  public Caller operator() {
    return new Caller(
        EntryId.NONE,
        configuration.rootDn().toString(),
        "operator",
        true,
        List.of(),
        0,
        BarMark.NONE,
        Standing.GOOD);
  }

  @Override
  public void close() {
    timer.shutdownNow();
    pool.close();
    route.close();
    audit.close();
  }

  private CompletableFuture<WriteResult> submit(
      Caller caller, ParsedWrite update, WriteOptions options, boolean clearText) {
    try {
      return UnicodePasswords.areIn(update)
          ? checkAndWrite(caller, UnicodePasswords.translate(update), options, true)
          : checkAndWrite(caller, update, options, clearText);
    } catch (LDAPException | PasswordWrites.PolicyException e) {
      return CompletableFuture.completedFuture(refused(e));
    }
  }

  private CompletableFuture<WriteResult> checkAndWrite(
      Caller caller, ParsedWrite update, WriteOptions options, boolean clearText)
      throws LDAPException {
    requireSignedIn(caller);
    ReadAccess reading = readAccess(caller);
    if (reading.rights().standing() == Standing.MUST_CHANGE_PASSWORD
        && !PasswordWrites.mayRenew(update)) {
      throw new PasswordWrites.PolicyException(
          PolicyError.CHANGE_AFTER_RESET, "the password must be changed first");
    }
    WriteAccess access = guard(update, reading);
    SettingEntries.checkWriter(caller, update);
    ConfigurationCheck.check(update, directory);
    ParsedWrite whole = access.prepared();
    boolean hashes = whole.mods().stream().anyMatch(PasswordWrites::isPassword);
    if (hashes) {
      options.requester().enters(RequestStage.HASHING);
    }
    CompletableFuture<WriteResult> result =
        !hashes
            ? writer.write(whole, options, access)
            : passwordWrites
                .protect(
                    caller,
                    whole,
                    access,
                    clearText,
                    clock.millis() - options.requester().waitedMillis())
                .thenCompose(safe -> writer.write(safe, options, access))
                .exceptionally(this::refused);
    return result.thenApply(answer -> withoutHidden(answer, reading));
  }

  private static void requireSignedIn(Caller caller) throws Refusal {
    if (caller.isAnonymous()) {
      throw Refusal.of(ResultCode.STRONG_AUTH_REQUIRED, "modifications require authentication");
    }
  }

  /** Throws for what can be refused at once. */
  private WriteAccess guard(ParsedWrite update, ReadAccess reading) throws LDAPException {
    WriteAccess access = new WriteAccess(update, reading, directory, configuration, callers, clock);
    access.begin();

    return access;
  }

  /**
   * Self-service may write an entry that a read rule hides, but a read control must not show it.
   */
  private static WriteResult withoutHidden(WriteResult result, ReadAccess reading) {
    Rights rights = reading.rights();
    boolean hidden =
        Stream.of(result.preRead(), result.postRead())
            .anyMatch(entry ->
                entry != null
                    && !rights.administrator()
                    && !rights.readRules().showEntry(entry, rights));
    return hidden
        ? new WriteResult(
            result.code(),
            null,
            result.saved() ? result.message() : "",
            result.usn(),
            null,
            null,
            null)
        : result;
  }

  private BindResult bound(Authenticator.SignIn signIn, String client) {
    Entry entry = signIn.entry();
    byte[] matched = signIn.verdict().matched();
    PolicyState policy = signIn.verdict().policy();
    if (entry == null || matched == null) {
      return new BindResult(ResultCode.INVALID_CREDENTIALS, "", Caller.ANONYMOUS, policy);
    }
    Dn dn = entry.dn();
    boolean mustChange = policy != null && policy.error() == PolicyError.CHANGE_AFTER_RESET;
    Caller caller =
        new Caller(
            entry.id(),
            dn.toString(),
            client,
            dn.equals(configuration.rootDn()),
            Account.proved(entry, matched),
            Account.passwordVersion(entry),
            BarMark.of(entry),
            mustChange ? Standing.MUST_CHANGE_PASSWORD : Standing.GOOD);
    return new BindResult(ResultCode.SUCCESS, "", caller, policy);
  }

  private BindResult failedBind(Throwable failure) {
    WriteResult refusal = refused(failure);
    return BindResult.refused(refusal.code(), refusal.message());
  }

  private WriteResult refused(Throwable failure) {
    long usn = directory.seenUsn();
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    if (cause instanceof LDAPException refusal) {
      return WriteResult.refused(refusal, usn);
    }
    if (cause instanceof PasswordWrites.PolicyException policy) {
      ResultCode code =
          policy.error == PolicyError.CHANGE_AFTER_RESET
              ? ResultCode.INSUFFICIENT_ACCESS_RIGHTS
              : ResultCode.CONSTRAINT_VIOLATION;
      return new WriteResult(
          code, null, String.valueOf(policy.getMessage()), usn, null, null, policy.error);
    }
    if (cause instanceof RejectedExecutionException) {
      return WriteResult.refused(
          ResultCode.BUSY, "too many passwords are waiting to be hashed", usn);
    }
    if (cause instanceof Authenticator.BehindException) {
      return WriteResult.refused(
          ResultCode.BUSY, "the password may have changed in another site; try again", usn);
    }
    if (cause instanceof StoreClosedException) {
      return WriteResult.refused(ResultCode.UNAVAILABLE, "the server is stopping", usn);
    }
    LOG.log(System.Logger.Level.ERROR, "could not check or hash a password", failure);
    return WriteResult.refused(ResultCode.OTHER, "internal error", usn);
  }
}
