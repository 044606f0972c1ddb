package dev.ratchet.security;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.dynamic.DynamicGroups;
import dev.ratchet.directory.entry.EndedMembers;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.model.ReplicaHandle;
import dev.ratchet.platform.Periodic;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.security.access.Callers;
import dev.ratchet.security.access.PasswordWrites;
import dev.ratchet.security.access.ReadAccess;
import dev.ratchet.security.access.ReadTrail;
import dev.ratchet.security.hashing.PasswordPool;
import dev.ratchet.security.hashing.SiteHelp;
import dev.ratchet.security.policy.BarMark;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.security.policy.Configuration;
import dev.ratchet.security.policy.Role;
import dev.ratchet.security.policy.Standing;
import dev.ratchet.security.policy.Tenure;
import dev.ratchet.security.route.Route;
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
import dev.ratchet.write.MemberExpiry;
import dev.ratchet.write.Pauses;
import dev.ratchet.write.Writer;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.WriteOptions;
import dev.ratchet.write.request.WriteResult;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The way in to one run's directory: sign-ins, checked writes and read rights. Safe for any thread.
 */
public final class Security implements AutoCloseable {
  private static final int MAX_HASH_THREADS = 16;

  private final Directory directory;
  private final InstantSource clock;
  private final ScheduledThreadPoolExecutor timer;
  private final Writer writer;
  private final Configuration configuration;
  private final PasswordPool pool;
  private final HashUpgrades upgrades;
  private final Lockouts lockouts;
  private final Callers callers;
  private final DynamicGroups dynamicGroups;
  private final Authenticator authenticator;
  private final Binds binds;
  private final CheckedWrites writes;
  private final Auditor audit;
  private final Route route;

  /** With a null file, nothing is audited. */
  public Security(
      Directory directory,
      Writer writer,
      ReplicaHandle replica,
      SiteHelp site,
      @Nullable Path auditFile) {
    this(
        directory,
        writer,
        replica,
        site,
        auditFile,
        Route.newPool(),
        new ScheduledThreadPoolExecutor(
            1, Thread.ofPlatform().name("sign-in-timer").daemon().factory()));
  }

  /** The same with the threads of its {@link #route} and of its timer. */
  public Security(
      Directory directory,
      Writer writer,
      ReplicaHandle replica,
      SiteHelp site,
      @Nullable Path auditFile,
      ExecutorService routeThreads,
      ScheduledThreadPoolExecutor timer) {
    InstantSource clock = () -> Instant.ofEpochMilli(replica.timeMillis());
    this.directory = directory;
    this.clock = clock;
    this.timer = timer;
    this.writer = writer;
    configuration = new Configuration(directory);
    dynamicGroups = new DynamicGroups(directory);
    pool =
        new PasswordPool(
            Math.min(MAX_HASH_THREADS, Runtime.getRuntime().availableProcessors()), timer, site);
    lockouts = new Lockouts(directory, configuration, writer, clock, replica, timer);
    upgrades = new HashUpgrades(writer, replica, pool, timer);
    callers = new Callers(directory, configuration, lockouts, clock);
    audit = new Auditor(auditFile, clock);
    authenticator =
        new Authenticator(
            directory,
            replica,
            configuration,
            pool,
            lockouts,
            writer,
            use -> route().submit(operator(), use),
            upgrades,
            clock,
            timer);
    binds = new Binds(configuration, authenticator, audit);
    var passwordWrites = new PasswordWrites(directory, configuration, pool, authenticator, clock);
    writes =
        new CheckedWrites(directory, configuration, callers, passwordWrites, writer, audit, clock);
    route =
        new Route(
            directory,
            configuration,
            writer,
            replica,
            this::write,
            audit::awaitLines,
            routeThreads);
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

  public CheckedWrites writes() {
    return writes;
  }

  /** The end of the {@link #route}: it makes the write on this server, whatever it needs. */
  public CompletableFuture<WriteResult> write(
      Caller caller, ParsedWrite update, WriteOptions options) {
    return writes.make(caller, update, options);
  }

  public Pauses pauses() {
    return writer.pauses();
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
    return binds.signIn(name, password, client, client);
  }

  /**
   * One that a read-only server passes on. It could make addresses up, so guesses count as its own.
   */
  public CompletableFuture<BindResult> bindVia(
      String server, String name, byte[] password, String client) {
    return binds.signIn(new BindName(name, directory), password, server, client + " via " + server);
  }

  public SaslSignIns sasl() {
    return new SaslSignIns(binds, authenticator, new Vouchers(directory, configuration, clock));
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

  /** Audits a backup or an export, which holds every password hash, before it is sent. */
  public void recordCopy(String operation, Caller caller, String client) {
    String base = directory.base().toString();
    audit.record(operation, client, caller, base, ResultCode.SUCCESS, "");
    audit.awaitLines();
  }

  /** See {@link Callers#proxied}. */
  public Caller proxied(Caller proxy, String identity) throws LDAPException {
    return callers.proxied(proxy, identity);
  }

  public ReadAccess readAccess(Caller caller) {
    return new ReadAccess(caller, directory, configuration, callers);
  }

  /** For one request that reads. */
  public ReadTrail trail(Caller caller, String client) {
    return new ReadTrail(audit.ofReads(caller, client), configuration::auditRules);
  }

  /**
   * The same as {@link #readAccess} for a search or a compare, which also sees whom dynamic groups
   * hold.
   */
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
}
