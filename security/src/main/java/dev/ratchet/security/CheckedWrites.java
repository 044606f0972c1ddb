package dev.ratchet.security;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.model.RequestStage;
import dev.ratchet.schema.Attr;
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
import dev.ratchet.security.policy.Caller;
import dev.ratchet.security.policy.Configuration;
import dev.ratchet.security.policy.Rights;
import dev.ratchet.security.policy.Standing;
import dev.ratchet.security.route.Route;
import dev.ratchet.security.signin.AccountName;
import dev.ratchet.write.Rehearsal;
import dev.ratchet.write.Writer;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.PolicyError;
import dev.ratchet.write.request.Refusal;
import dev.ratchet.write.request.Requester;
import dev.ratchet.write.request.WriteOptions;
import dev.ratchet.write.request.WriteResult;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks a caller's write against the access rules and the password policy, makes it on this
 * server, and audits it.
 */
public final class CheckedWrites {
  private static final int GENERATED_PASSWORD_LENGTH = 16;

  private final Directory directory;
  private final Configuration configuration;
  private final Callers callers;
  private final PasswordWrites passwordWrites;
  private final Writer writer;
  private final Auditor audit;
  private final InstantSource clock;

  CheckedWrites(
      Directory directory,
      Configuration configuration,
      Callers callers,
      PasswordWrites passwordWrites,
      Writer writer,
      Auditor audit,
      InstantSource clock) {
    this.directory = directory;
    this.configuration = configuration;
    this.callers = callers;
    this.passwordWrites = passwordWrites;
    this.writer = writer;
    this.audit = audit;
    this.clock = clock;
  }

  /** The {@link Route.End}. A command that has a name writes a copy. */
  CompletableFuture<WriteResult> make(Caller caller, ParsedWrite update, WriteOptions options) {
    return EnrolmentRemovals.mayConcern(update) && callers.rights(caller).administrator()
        ? new EnrolmentRemovals(directory, writer)
            .around(update.dn(), () -> makeAlone(caller, update, options))
        : makeAlone(caller, update, options);
  }

  private CompletableFuture<WriteResult> makeAlone(
      Caller caller, ParsedWrite update, WriteOptions options) {
    String command = options.command().name();
    return command.isEmpty()
        ? write(caller, update, options)
        : reproduce(caller, update, options, command);
  }

  /** Any write, if the caller may make it. The result may complete on the replica's thread. */
  private CompletableFuture<WriteResult> write(
      Caller caller, ParsedWrite update, WriteOptions options) {
    String operation = AuditText.operation(update, options);
    String detail = AuditText.detail(update);
    return submit(caller, update, options, false)
        .thenApply(
            answer -> audit.recordWrite(operation, caller, update.dn().toString(), answer, detail));
  }

  /**
   * Whether the reader's rights let her make an update of that entry now. It writes and audits
   * nothing, and the write may still be refused for another reason.
   */
  public boolean hasRightTo(ParsedWrite update, Entry target, ReadAccess reading) {
    try {
      WriteAccess access = guard(update, reading);
      access.begin();
      access.allow(target);
      if (update instanceof ParsedWrite.Modify) {
        var _ = access.amend(target, update.mods());
      }
      return true;
    } catch (LDAPException refusal) {
      return !refusal.getResultCode().equals(ResultCode.INSUFFICIENT_ACCESS_RIGHTS);
    }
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
  CompletableFuture<WriteResult> reproduce(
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

  private ReadAccess readAccess(Caller caller) {
    return new ReadAccess(caller, directory, configuration, callers);
  }

  private WriteResult refused(Throwable failure) {
    return Refusals.of(failure, directory.seenUsn());
  }
}
