package dev.ratchet.ldap.operation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.published.Dependence;
import dev.ratchet.directory.search.SearchShape;
import dev.ratchet.ldap.message.Filters;
import dev.ratchet.ldap.message.LdapReply;
import dev.ratchet.ldap.message.LdapRequest;
import dev.ratchet.ldap.message.PolicyControl;
import dev.ratchet.ldap.message.RequestControl;
import dev.ratchet.ldap.message.Updates;
import dev.ratchet.ldap.results.EntryWriter;
import dev.ratchet.ldap.results.Selection;
import dev.ratchet.ldap.serving.ServingRun;
import dev.ratchet.ldap.wire.BerException;
import dev.ratchet.ldap.wire.BerReader;
import dev.ratchet.ldap.wire.BerWriter;
import dev.ratchet.ldap.wire.Tag;
import dev.ratchet.model.ReadStart;
import dev.ratchet.model.SessionToken;
import dev.ratchet.model.SessionWaiter;
import dev.ratchet.schema.Filter;
import dev.ratchet.security.access.ReadAccess;
import dev.ratchet.security.access.ReadTrail;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.security.policy.PolicyState;
import dev.ratchet.security.route.Routed;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.Requester;
import dev.ratchet.write.request.WriteOptions;
import dev.ratchet.write.request.WriteResult;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** An add, modify, delete or modifyDN on its way to the directory and back. */
public final class Update {
  /** A larger request takes too long to decode on a network thread. */
  private static final int MAX_QUICK_BYTES = 32 << 10;

  private final ServingRun run;
  private final Caller caller;
  private final LdapRequest request;
  private final @Nullable Selection preRead;
  private final @Nullable Selection postRead;
  private final ReadStart readStart;

  Update(ServingRun run, Caller caller, LdapRequest request) throws LDAPException {
    this.run = run;
    this.caller = caller;
    this.request = request;
    this.preRead = selection(RequestControl.PRE_READ);
    this.postRead = selection(RequestControl.POST_READ);
    this.readStart = run.replica.startRead();
  }

  public static void start(ClientSession session, LdapRequest request) throws LDAPException {
    if (!session.confidential()
        && Updates.carries(request, session.run().directory.schema(), ReadAccess::declaredSecret)) {
      Bind.requireConfidential(session);
    }
    if (RelayedUpdate.passesOn(session, request)) {
      return;
    }
    Update update =
        new Update(session.run(), session.callerOf(request).at(session.clientAddress()), request);
    session.answerUpdate(request, update::submitAnywhere, Supplier::get);
  }

  CompletableFuture<Supplier<LdapReply>> submitAnywhere(Requester requester) {
    return submitAnywhere(requester, UnaryOperator.identity());
  }

  CompletableFuture<Supplier<LdapReply>> submitAnywhere(
      Requester requester, UnaryOperator<WriteOptions> conditions) {
    Function<Requester, CompletableFuture<Supplier<LdapReply>>> routed =
        same ->
            submit(
                same,
                (write, options) ->
                    run.security
                        .route()
                        .submit(caller, write, conditions.apply(options), request::bytes));
    return request.size() <= MAX_QUICK_BYTES
        ? routed.apply(requester)
        : completedFuture(requester).thenComposeAsync(routed, run.pool);
  }

  static LdapReply reply(LdapRequest request, WriteResult result) {
    LdapReply reply = new LdapReply(result.code(), result.matchedDn(), result.message());
    return result.policyError() == null
        ? reply
        : PolicyControl.add(reply, request, PolicyState.of(result.policyError()));
  }

  /** Reads the request, hands its write to {@code next}, and words the reply. */
  CompletableFuture<Supplier<LdapReply>> submit(
      Requester requester, BiFunction<ParsedWrite, WriteOptions, CompletableFuture<Routed>> next) {
    try {
      WriteOptions options =
          new WriteOptions(
                  Filters.assertion(request),
                  preRead != null,
                  postRead != null,
                  request.has(RequestControl.PERMISSIVE_MODIFY),
                  request.has(RequestControl.TREE_DELETE))
              .readingBack(attr ->
                  (preRead != null && preRead.selects(attr))
                      || (postRead != null && postRead.selects(attr)));
      String target = Updates.target(request);
      ParsedWrite write;
      try {
        write = Updates.read(request, run.directory.schema());
      } catch (LDAPException malformed) {
        String operation = request.operation.name().toLowerCase(Locale.ROOT);
        request.audited = true;
        return answer(run.security.writes().refuseMalformed(caller, operation, target, malformed));
      }
      if (options.assertion() != null) {
        auditTest(Filter.compile(options.assertion(), run.directory.schema()), write);
      }
      Supplier<CompletableFuture<Supplier<LdapReply>>> submit =
          () -> next.apply(write, options.forRequester(requester)).thenCompose(this::replyTo);
      return request.size() > MAX_QUICK_BYTES
          ? submit.get()
          : run.disk.startAfter(request.timeline, () -> fetch(write), submit);
    } catch (LDAPException refusal) {
      return answer(WriteResult.refused(refusal, 0));
    }
  }

  /** The entry is not read yet, so it counts as lying in every scope. */
  private void auditTest(Filter assertion, ParsedWrite write) {
    ReadTrail trail = run.security.trail(caller, caller.client());
    trail.tests(assertion, null, false);
    String how = "assertion " + SearchShape.textOf(assertion);
    var _ = trail.report("compare", write.dn().toString(), ResultCode.SUCCESS, how);
  }

  /** The reply reads entries, which the thread that ends a write must not. */
  private CompletableFuture<Supplier<LdapReply>> replyTo(Routed routed) {
    request.audited = routed.audited();
    if ((preRead != null || postRead != null)
        && routed instanceof Routed.Answered(var passed, _, SessionToken owner)
        && owner != null) {
      return completedFuture(passed)
          .thenComposeAsync(
              _ ->
                  ReadEntries.withOwnNumber(
                      LdapReply.of(passed),
                      run,
                      owner,
                      check -> run.security.route().ask(caller, check)),
              run.pool)
          .thenApply(reply -> () -> reply);
    } else if (routed instanceof Routed.Here(WriteResult result)
        && (result.preRead() != null ? result.preRead() : result.postRead()) instanceof Entry shown
        && (result.usn() > run.replica.commonUsn() || readStart.hasDoubts())) {
      return completedFuture(result)
          .thenComposeAsync(_ -> replyAfterDoubts(result, shown), run.pool)
          .thenApply(reply -> () -> reply);
    }
    return completedFuture(() ->
        routed instanceof Routed.Here(WriteResult result)
            ? replyWithEntries(result)
            : LdapReply.of(routed.reply()));
  }

  /** The write is saved, but its read controls may show an earlier one that has been in doubt. */
  private CompletableFuture<LdapReply> replyAfterDoubts(WriteResult result, Entry shown) {
    // Safety rule: reads-wait-for-doubts.
    Dependence dependence = run.directory.dependence(readStart);
    LdapReply reply =
        dependence.watch(() -> {
          Dependence.shows(shown.id());
          return replyWithEntries(result);
        });
    CompletableFuture<Boolean> counts = new CompletableFuture<>();
    long usn = Math.min(dependence.usn(), result.usn());
    run.replica.awaitCommon(usn, SessionWaiter.restingOn(dependence.changes(), counts::complete));
    return counts.thenApply(yes ->
        yes && !dependence.restsOnPassedWrite(result.usn(), usn)
            ? reply
            : LdapReply.unsure("an earlier write of this entry is in doubt"));
  }

  private CompletableFuture<Supplier<LdapReply>> answer(WriteResult refusal) {
    return completedFuture(() -> reply(request, refusal));
  }

  /** Reads the entries that the write's check will: its own or its parent, and its members. */
  private void fetch(ParsedWrite write) {
    var _ = run.directory.get(write instanceof ParsedWrite.Add ? write.dn().parent() : write.dn());
    if (write instanceof ParsedWrite.Modify) {
      for (Mod mod : write.mods()) {
        if (mod.attr().type().holdsNames()) {
          for (byte[] value : mod.values()) {
            TargetEntry.fetch(run.directory, new String(value, UTF_8));
          }
        }
      }
    }
  }

  private LdapReply replyWithEntries(WriteResult result) {
    LdapReply reply = reply(request, result);
    addEntry(reply, RequestControl.PRE_READ, preRead, result.preRead());
    addEntry(reply, RequestControl.POST_READ, postRead, result.postRead());
    return reply;
  }

  private void addEntry(
      LdapReply reply,
      RequestControl control,
      @Nullable Selection selection,
      @Nullable Entry entry) {
    if (selection != null && entry != null) {
      BerWriter out = new BerWriter(1 << 10);
      ReadTrail trail = run.security.trail(caller, caller.client());
      new EntryWriter(selection, false, run.security.readAccess(caller).leaving(trail))
          .write(entry, out);
      trail.sends(entry);
      var _ = trail.report("search", entry.dn().toString(), reply.code, "read control");
      reply.withControl(control.oid, out.toArray());
    }
  }

  private @Nullable Selection selection(RequestControl control) throws LDAPException {
    LdapRequest.Given given = request.control(control);
    try {
      return given == null
          ? null
          : Selection.of(new BerReader(given.value()).enter(Tag.SEQUENCE), run.directory.schema());
    } catch (BerException e) {
      throw control.malformed(e);
    }
  }
}
