package dev.ratchet.replication.topology;

import dev.ratchet.model.RunId;
import dev.ratchet.replication.identity.LocalRun;
import dev.ratchet.replication.ledger.Vector;
import dev.ratchet.replication.link.Peer;
import dev.ratchet.replication.record.Position;
import dev.ratchet.replication.wire.Message.Compare;
import dev.ratchet.replication.wire.Message.Heads;
import java.util.HashMap;
import java.util.Map;

/**
 * Says when to leave a working parent for a better one: once both ends hold all that either held a
 * step ago, or when the present tree brings them no closer. So a backlog takes only one path, and a
 * parent that has just woken up delays nobody.
 */
final class Handover {
  private static final long STEP_MILLIS = 1000;
  private static final long HURRIED_STEP_MILLIS = 100;
  private static final int STEPS_WITHOUT_PROGRESS = 3;

  private final LocalRun self;
  private final Vector vector;
  private final Peer peer;
  private final Map<RunId, Long> goal = new HashMap<>();
  private long shortfall;
  private int stalls;
  private int steps;
  private long comparedAt;
  private boolean due;

  Handover(LocalRun self, Vector vector, Peer peer) {
    this.self = self;
    this.vector = vector;
    this.peer = peer;
  }

  boolean isTo(Peer other) {
    return peer.equals(other);
  }

  /**
   * Compares heads every step. Returns whether it is time to change parents.
   *
   * @param hurried the site has two WAN links until then, so the first step is short
   */
  boolean advance(boolean hurried) {
    long stepMillis = hurried && steps == 1 ? HURRIED_STEP_MILLIS : STEP_MILLIS;
    if (!due && (steps == 0 || self.now() - comparedAt >= stepMillis)) {
      steps++;
      comparedAt = self.now();
      peer.send(new Compare());
    }
    return due;
  }

  void received(Heads theirs) {
    if (!goal.isEmpty()) {
      long left = measure(theirs);
      stalls = left < shortfall ? 0 : stalls + 1;
      // Layers on their way move no head, and a site that lacks them can confirm nothing.
      long fetchSteps = left / self.tuning().healBacklog();
      due |= left == 0 || stalls >= STEPS_WITHOUT_PROGRESS + fetchSteps;
    }
    goal.clear();
    for (Position head : theirs.heads()) {
      goal.put(head.run(), Math.max(head.usn(), vector.head(head.run())));
    }
    shortfall = measure(theirs);
    due |= shortfall == 0;
  }

  private long measure(Heads theirs) {
    long sum = 0;
    for (Position head : theirs.heads()) {
      long both = Math.min(head.usn(), vector.head(head.run()));
      sum += Math.max(0, goal.getOrDefault(head.run(), 0L) - both);
    }
    return sum;
  }
}
