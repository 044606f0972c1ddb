package dev.ratchet.security.route;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.ratchet.directory.Directory;
import dev.ratchet.model.OwnerHandle;
import dev.ratchet.model.ReplicaHandle;
import dev.ratchet.model.RequestStage;
import dev.ratchet.model.SessionToken;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.security.policy.Configuration;
import dev.ratchet.security.signin.GraceSignIns;
import dev.ratchet.write.Writer;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.ServerWrite;
import dev.ratchet.write.request.WriteOptions;
import dev.ratchet.write.request.WriteResult;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Takes a write, however it has come, to the server that makes it: this one or the owner. Safe for
 * any thread.
 */
public final class Route implements AutoCloseable {
  /** Checks a write, makes it on this server, and audits it. */
  public interface End {
    CompletableFuture<WriteResult> make(Caller caller, ParsedWrite write, WriteOptions options);
  }

  private static final int THREADS = Runtime.getRuntime().availableProcessors();

  final Directory directory;
  final Writer writer;
  final ReplicaHandle replica;
  final End end;

  /** For what the replica's thread must not do, such as reading entries. */
  final ExecutorService pool;

  private final Configuration configuration;
  private final OwnerWatch watch;
  private final Runnable awaitAudit;

  /** {@code awaitAudit} returns once the audit log has the lines so far. */
  public Route(
      Directory directory,
      Configuration configuration,
      Writer writer,
      ReplicaHandle replica,
      End end,
      Runnable awaitAudit,
      ExecutorService pool) {
    this.pool = pool;
    this.directory = directory;
    this.configuration = configuration;
    this.writer = writer;
    this.replica = replica;
    this.end = end;
    this.awaitAudit = awaitAudit;
    watch = new OwnerWatch(replica, writer.pauses());
  }

  public static ExecutorService newPool() {
    return new ThreadPoolExecutor(
        THREADS,
        THREADS,
        0,
        TimeUnit.SECONDS,
        new LinkedBlockingQueue<>(),
        Thread.ofPlatform().name("write-route-", 0).daemon().factory(),
        // A write that ends after the run still gets its answer.
        (task, _) -> task.run());
  }

  /**
   * A client's request. {@code message} gives it as it came, for the owner's {@link
   * ClientRequests}. The result may complete on the replica's thread.
   */
  public CompletableFuture<Routed> submit(
      Caller caller, ParsedWrite write, WriteOptions options, Supplier<byte[]> message) {
    return follow(
        new Errand(caller, write, options, message, given -> end.make(caller, write, given)));
  }

  /** The write of a command, of a page or of the server itself. */
  public CompletableFuture<WriteResult> submit(Caller caller, ServerWrite write) {
    return follow(
            new Errand(
                caller,
                write.update(),
                write.options(),
                write::encode,
                given -> makeHere(caller, write, given)))
        .thenApplyAsync(this::resultOf, pool);
  }

  /** Whether the check holds at the owner, once that shows all that this server does now. */
  public CompletableFuture<Boolean> ask(Caller caller, NumberCheck check) {
    SessionToken seen = replica.sessionToken(directory.seenUsn());
    OwnerQuestion question =
        new OwnerQuestion(
            new OwnerMail.Request(seen, caller, check.encode(), null, replica.timeMillis(), 0));
    replica.owner().submit(question);
    return question.holds;
  }

  /** What this server does as the owner, for {@link OwnerHandle#serve}. */
  public OwnerHandle.Handler service(ClientRequests clients) {
    return new OwnerService(this, clients, awaitAudit);
  }

  /** Returns once none of its threads uses the directory. */
  @Override
  public void close() {
    pool.close();
  }

  CompletableFuture<WriteResult> makeHere(Caller caller, ServerWrite write, WriteOptions options) {
    return switch (write) {
      case ServerWrite.GraceUse use ->
          GraceSignIns.save(
              use,
              options,
              writer,
              !options.needsOwner() || replica.owner().equals(OwnerHandle.ITSELF));
      case ServerWrite.NextCut cut -> writer.write(cut.update(), options, new CutGuard(cut));
      case ServerWrite.Command command -> end.make(caller, command.update(), options);
    };
  }

  private CompletableFuture<Routed> follow(Errand errand) {
    // An anonymous caller is refused here, so that it cannot put the voters to work.
    OwnerNeed need =
        errand.caller().isAnonymous()
            ? OwnerNeed.NONE
            : OwnerNeed.of(errand.write(), errand.options(), configuration);
    if (need == OwnerNeed.NONE || (watch.isLost() && need.yieldsTo(Routed.Miss.OUT_OF_REACH))) {
      return errand.makeHere(errand.options());
    }
    errand.options().requester().enters(RequestStage.OWNER);
    return new OwnerTrip(this, errand, need)
        .send()
        .thenCompose(routed -> {
          if (!(routed instanceof Routed.Miss miss && need.yieldsTo(miss))) {
            return completedFuture(routed);
          }
          watch.noteLoss();
          return completedFuture(errand.options()).thenComposeAsync(errand::makeHere, pool);
        });
  }

  private WriteResult resultOf(Routed routed) {
    if (routed instanceof Routed.Here(WriteResult result)) {
      return result;
    }
    Reply reply = routed.reply();
    return new WriteResult(
        reply.code(), null, reply.message(), directory.seenUsn(), null, null, null);
  }
}
