package dev.ratchet.admin.copy;

import dev.ratchet.admin.api.Messages.Note;
import dev.ratchet.admin.http.AdminRequest;
import dev.ratchet.admin.http.HttpRefusal;
import dev.ratchet.admin.status.ReplicaPositions;
import dev.ratchet.admin.status.Replicas;
import dev.ratchet.admin.status.SafeguardMarks;
import dev.ratchet.archive.wire.ArchiveMarks;
import dev.ratchet.archive.wire.Envelope;
import dev.ratchet.archive.wire.Heads;
import dev.ratchet.archive.wire.News;
import dev.ratchet.archive.wire.Source;
import dev.ratchet.archive.wire.Standing;
import dev.ratchet.model.Format;
import dev.ratchet.model.ReplicaHandle;
import dev.ratchet.model.RunId;
import dev.ratchet.model.SessionToken;
import dev.ratchet.replication.Replica;
import dev.ratchet.replication.ledger.Ledger;
import dev.ratchet.replication.ledger.Timeline;
import dev.ratchet.replication.log.Stretch;
import dev.ratchet.replication.record.Position;
import dev.ratchet.replication.record.ServerEntry;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.server.Server;
import dev.ratchet.server.ServingParts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;

/** What a server gives an archive. It remembers nothing of it, and no write waits for it. */
public final class ArchiveSupply {
  private static final int ANSWER_WEIGHT = 4 << 20;

  /** After this, the archive asks each site by itself. */
  private static final Duration OTHER_SITES = Duration.ofMillis(700);

  private final Server server;
  private final Replicas replicas;
  private final ServingParts run;
  private final ReplicaHandle handle;

  public ArchiveSupply(Server server, Replicas replicas) {
    replicas.requirePastGate();
    this.server = server;
    this.replicas = replicas;
    run = server.servingParts().orElseThrow(HttpRefusal::notServing);
    handle = server.handle().orElseThrow(HttpRefusal::notServing);
  }

  public Envelope standing(AdminRequest request) {
    Standing.Question question = Standing.Question.read(request.body(Envelope.class).open());
    record Journaled(
        long usn, Timeline timeline, List<Position> heads, BitSet pools, boolean holdsAll) {}
    // A server of an older format takes no pass.
    boolean witness =
        request.ticket().isEmpty()
            || (request.text("pass").equals("yes") && handle.format() >= Format.SEVENTH);
    Journaled now =
        ask(replica -> {
          ArchiveMarks.report(replica, server.secret().clusterId(), question, witness);
          if (request.ticket().isEmpty() && !request.text("key").isEmpty()) {
            server
                .secretHolders(replica)
                .noteArchive(request.text("key"), replica.operator()::mark);
          }
          new SafeguardMarks(replicas).noteBackup(replica, question.backupMillis());
          Ledger ledger = replica.ledger();
          return new Journaled(
              ledger.lastUsn(),
              Timeline.of(ledger),
              question.wantsHeads() ? ledger.vector().headsSince(0) : List.of(),
              question.wantsHeads() ? ledger.claims().takenAndNext(0, List.of()) : new BitSet(),
              ledger.vector().holds(question.heads()));
        });
    awaitCommon(now.usn);
    return Envelope.of(
        new Standing(
                server.secret().clusterId().toString(),
                now.timeline,
                name(),
                time(),
                sources(),
                now.heads,
                now.pools,
                !now.holdsAll)
            ::write);
  }

  public Envelope changes(AdminRequest request, Supplier<Caller> caller) {
    News.Question question = News.Question.read(request.body(Envelope.class).open());
    Timeline timeline = ask(replica -> Timeline.of(replica.ledger()));
    if (!question.run().equals(name())) {
      run.security().recordCopy("archive", caller.get(), request.client().address());
      return Envelope.of(new News(timeline, name(), 0, List.of(), null, time())::write);
    }
    News.Goal goal = question.goalUsn() == 0 ? newGoal(question.heads()) : null;
    long untilUsn =
        goal == null ? Math.min(question.goalUsn(), run.directory().seenUsn()) : goal.usn();
    long afterUsn = firstLacked(question);
    List<Stretch> stretches = new ArrayList<>();
    for (long usn = afterUsn, weight = 0; usn < untilUsn && weight < ANSWER_WEIGHT; ) {
      long from = usn;
      Stretch next = ask(replica -> Stretch.after(from, untilUsn, replica.ledger(), run.journal()));
      stretches.add(next);
      usn = next.lastUsn();
      // The archive may be unable to pass what is absent here.
      weight += next.absent().isEmpty() ? next.block().weight() : ANSWER_WEIGHT;
    }
    return Envelope.of(new News(timeline, name(), afterUsn, stretches, goal, time())::write);
  }

  public Note retire() {
    awaitCommon(
        ask(replica -> {
          ArchiveMarks.retire(replica, server.secret().clusterId());
          server.secretHolders(replica).retireArchives(replica.operator()::mark);
          return replica.ledger().lastUsn();
        }));
    return new Note("The cluster no longer expects an archive, until one runs again.");
  }

  private News.Goal newGoal(List<Position> theirs) {
    long millis = time();
    CompletableFuture<Boolean> others = new CompletableFuture<>();
    handle.catchUp(others::complete);
    boolean everySite =
        others.completeOnTimeout(false, OTHER_SITES.toMillis(), TimeUnit.MILLISECONDS).join();
    long usn =
        SessionToken.parse(new ReplicaPositions(replicas).positionOfSite().tokens().getFirst())
            .usn();
    awaitCommon(usn);
    return ask(replica ->
        new News.Goal(
            usn,
            millis,
            everySite,
            List.copyOf(replica.ledger().roster().layout().sites().keySet()),
            !replica.vector().holds(theirs)));
  }

  private long firstLacked(News.Question question) {
    if (question.heads().isEmpty()) {
      return question.afterUsn();
    }
    Heads theirs = new Heads(question.heads());
    return ask(replica -> {
      Ledger ledger = replica.ledger();
      long usn =
          theirs.hold(ledger.trimmedHeads())
              ? Math.max(question.afterUsn(), ledger.trimmedUsn())
              : question.afterUsn();
      return usn < ledger.trimmedUsn() ? usn : run.journal().skip(usn, theirs::of);
    });
  }

  /** Any server of the site can then go on from here, also after this one's revert. */
  private void awaitCommon(long usn) {
    CompletableFuture<Boolean> common = new CompletableFuture<>();
    handle.awaitCommon(usn, common::complete);
    if (!Replicas.await(common) || handle.isOpenedForReads()) {
      throw new HttpRefusal(503, "this server is out of step with its site");
    }
  }

  private List<Source> sources() {
    List<String> keepers =
        server.history().orElseThrow(HttpRefusal::notServing).keepers().stream()
            .map(ServerEntry::address)
            .toList();
    return replicas.members().stream()
        .map(each ->
            new Source(each.name(), each.site(), each.adminUrl(), keepers.contains(each.address())))
        .toList();
  }

  private RunId name() {
    return handle.sessionToken(0).run();
  }

  /** A resumed snapshot has an old time, and an old journal. */
  private long time() {
    long millis = handle.timeMillis();
    if (!handle.knowsTime() || !handle.tokenUnchanged()) {
      throw new HttpRefusal(503, "this server does not know the cluster's time");
    }
    return millis;
  }

  private <T> T ask(Function<Replica, T> question) {
    return Replicas.await(run.ask(question));
  }
}
