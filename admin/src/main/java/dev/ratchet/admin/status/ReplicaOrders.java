package dev.ratchet.admin.status;

import dev.ratchet.admin.api.Member;
import dev.ratchet.admin.api.Messages.Note;
import dev.ratchet.admin.api.RevertRehearsal;
import dev.ratchet.admin.api.RosterReport.Removed;
import dev.ratchet.admin.http.HttpRefusal;
import dev.ratchet.archive.wire.ArchiveMarks;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.tree.EarlyForgetting;
import dev.ratchet.replication.join.GateRehearsal.Verdict;
import dev.ratchet.replication.port.ReplicaStatus;
import dev.ratchet.replication.record.ServerEntry;
import dev.ratchet.server.Drain;
import dev.ratchet.server.Server;
import dev.ratchet.server.config.Setting;
import dev.ratchet.server.setup.UsedPools;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** What operators tell this server's replica to do. */
public record ReplicaOrders(Server server, Replicas replicas) {
  /** {@code secret} is the newest that the caller has seen on any server, or 0. */
  public Note declareGone(String address, int secret) {
    int known = Math.max(secret, server.secret().current().newest().label().number());
    return replicas.ask(replica -> {
      replica.operator().declareGone(address);
      server.secretHolders(replica).noteKnown(address, known, replica.operator()::mark);
      return new Note(address + " is declared gone.");
    });
  }

  public Removed removed() {
    return replicas.ask(replica ->
        new Removed(replica.operator().removed().stream().map(Replicas::member).toList()));
  }

  public Note readmit(String nameOrAddress, boolean acceptsLoss, UnaryOperator<String> names) {
    if (!acceptsLoss) {
      server.directory().ifPresent(directory -> requireNothingForgotten(directory, names));
    }
    return replicas.ask(replica -> {
      String address =
          Member.called(nameOrAddress, replica.operator().removed(), Replicas::member)
              .map(ServerEntry::address)
              .orElse(nameOrAddress);
      replica.operator().readmit(address);
      server.secretHolders(replica).noteKnown(address, 0, replica.operator()::mark);
      return new Note(address + " may join again.");
    });
  }

  private static void requireNothingForgotten(Directory directory, UnaryOperator<String> names) {
    List<String> attributes = new ArrayList<>();
    for (EarlyForgetting each : EarlyForgetting.all(directory.published().store())) {
      if (directory.get(each.entry()) instanceof Entry entry) {
        attributes.add(
            "%s of %s (up to %s)"
                .formatted(
                    each.attribute(),
                    names.apply(entry.toString()),
                    Instant.ofEpochMilli(each.version())));
      }
    }
    if (!attributes.isEmpty()) {
      throw new HttpRefusal(
          409,
          "A server that returns with its old disk would lose the edits that only it holds of "
              + String.join(", and of ", attributes)
              + ". Too many values have been removed there to remember. A server with an empty disk loses nothing."
              + " Otherwise run this again with --accept-loss. Once it is back, `ratchet history ENTRY --on SERVER`"
              + " lists its edits, so that you can make them again. If it was removed longer ago than the history"
              + " goes back, first read its disk with `ratchet export --data DIR`.");
    }
  }

  public Note reopen(boolean chosen) throws IOException {
    // A damaged note is refused here, where the operator sees it.
    var _ = new UsedPools(server.config().credentials(), server.secret().clusterId()).read();
    return replicas.ask(replica -> {
      replica.operator().reopen(chosen);
      return new Note(
          replicas.self().name()
              + (replica.isPastGate()
                  ? " serves already."
                  : " opens, unless it still has a reason not to."));
    });
  }

  public RevertRehearsal rehearseRevert(RevertRehearsal.Plan plan) {
    CompletableFuture<Verdict> answer = new CompletableFuture<>();
    Verdict verdict =
        Replicas.await(
            replicas.ask(replica -> {
              replica.operator().rehearseRevert(Set.copyOf(plan.servers()), answer::complete);
              return answer;
            }));
    Duration retention = server.config().duration(Setting.JOURNAL_RETENTION);
    boolean needed =
        replicas.ask(replica ->
            ArchiveMarks.of(replica, server.secret().clusterId())
                .needs(replica, plan.servers(), retention));
    return new RevertRehearsal(verdict.opens(), verdict.missing(), verdict.allReverted(), needed);
  }

  public Note drain(Consumer<Drain> step) {
    try {
      step.accept(server.drain().orElseThrow(HttpRefusal::notServing));
    } catch (IllegalStateException e) {
      throw new HttpRefusal(503, String.valueOf(e.getMessage()));
    }
    return new Note("Done.");
  }

  public Note saveAlone() {
    return replicas.ask(replica -> {
      replica.operator().saveAlone();
      return new Note(
          replicas.self().name() + " saves writes in its own site until the backlog has crossed.");
    });
  }

  public Note openForReads() {
    return replicas.ask(replica -> {
      if (replica.status().state() != ReplicaStatus.State.AT_GATE
          && replica.siteStatus().refusal().isEmpty()) {
        throw new IllegalArgumentException(
            replicas.self().name() + " is not waiting at the gate, or for its site");
      }
      if (server.drain().filter(Drain::keepsPortsClosed).isPresent()) {
        throw new IllegalArgumentException(
            replicas.self().name()
                + " is drained; first run: ratchet drain --end "
                + replicas.self().name());
      }
      replica.operator().openForReads();
      return new Note(
          replicas.self().name() + " answers reads, which may be stale, but takes no write.");
    });
  }
}
