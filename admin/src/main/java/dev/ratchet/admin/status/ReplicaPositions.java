package dev.ratchet.admin.status;

import dev.ratchet.admin.api.Messages.Positions;
import dev.ratchet.admin.http.HttpRefusal;
import dev.ratchet.model.ReplicaHandle;
import dev.ratchet.model.SessionToken;
import dev.ratchet.replication.Replica;
import dev.ratchet.replication.port.ReplicaStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;

/** How far this server's replica has got, for commands that wait for a write to spread. */
public record ReplicaPositions(Replicas replicas) {
  private static final Duration POLL = Duration.ofMillis(10);
  private static final Duration MAX_WAIT = Duration.ofMinutes(4);

  /** So many servers can save a write between them. */
  private static final int SAVERS = 2;

  /** The end of the journal, acknowledged or not. */
  public Positions position() {
    return positions(replicas.ask(replica -> replica.sessionToken(replica.status().lastUsn())));
  }

  private static Positions positions(SessionToken token) {
    return new Positions(List.of(token.text()));
  }

  /** What this server shows, which covers every write that its site has acknowledged. */
  public Positions positionOfSite() {
    replicas.requirePastGate();
    replicas.awaitCurrent();
    // An order to open for reads also ends that wait.
    replicas.requirePastGate();
    ReplicaStatus status = replicas.status();
    if (status.inSite().isolated() && status.servers().size() > SAVERS && hasMates(status)) {
      throw new HttpRefusal(503, "this server reaches no other, so it cannot speak for its site");
    }
    ReplicaHandle run = replicas.server.handle().orElseThrow(HttpRefusal::notServing);
    return positions(
        run.sessionToken(
            replicas.server.directory().orElseThrow(HttpRefusal::notServing).seenUsn()));
  }

  private static boolean hasMates(ReplicaStatus status) {
    return status.servers().stream().filter(each -> each.site().equals(status.site())).count() > 1;
  }

  /** Those of the positions that this server still does not show after a wait. */
  public Positions lacking(Positions positions, long waitMillis) {
    long deadline = System.nanoTime() + Math.clamp(waitMillis, 0, MAX_WAIT.toMillis()) * 1_000_000;
    Replica replica = replicas.ask(Function.identity());
    List<String> left = new ArrayList<>(positions.tokens());
    while (true) {
      left.removeIf(text -> replica.covers(SessionToken.parse(text)));
      if (left.isEmpty() || System.nanoTime() - deadline > 0) {
        return new Positions(left);
      }
      LockSupport.parkNanos(POLL.toNanos());
    }
  }
}
