package dev.ratchet.write;

import dev.ratchet.directory.Directory;
import dev.ratchet.model.ReplicaHandle;
import dev.ratchet.platform.Periodic;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;

/** The writes that a serving server makes of its own accord. */
final class Chores {
  /** Each server draws its own period, so that few of them take over the same work. */
  private static final int MIN_PERIOD_SECONDS = 10;

  private static final int MAX_PERIOD_SECONDS = 30;

  /** For the work that clients would notice. */
  private static final long PROMPT_MILLIS = 250;

  final TreeDeletes treeDeletes;
  final ReturningMembers returningMembers;
  final LookAlikeConflicts lookAlikes;
  final Repairs repairs;
  private final List<Thread> threads;
  private volatile boolean stopped;

  Chores(Writer writer, Directory directory, ReplicaHandle replica) {
    treeDeletes = new TreeDeletes(writer, directory);
    returningMembers = new ReturningMembers(writer, directory);
    lookAlikes = new LookAlikeConflicts(writer, directory);
    repairs = new Repairs(writer, directory, replica);
    long periodMillis =
        ThreadLocalRandom.current()
            .nextLong(1000L * MIN_PERIOD_SECONDS, 1000L * MAX_PERIOD_SECONDS);
    threads =
        List.of(
            repeating("stalled-steps", 0, periodMillis, this::takeOverStalled),
            repeating(
                "deleted-numbers", 0, periodMillis, () -> writer.numbers().held.catchUp().get()),
            repeating("repairs", periodMillis, periodMillis, repairs::advance),
            repeating("returning-members", PROMPT_MILLIS, PROMPT_MILLIS, returningMembers::sendOwn),
            repeating("look-alikes", PROMPT_MILLIS, PROMPT_MILLIS, lookAlikes::markLosers));
  }

  void start() {
    threads.forEach(Thread::start);
  }

  void stop() {
    stopped = true;
    threads.forEach(Thread::interrupt);
  }

  void undeleted(long id) {
    returningMembers.undeleted(id);
    repairs.undeleted(id);
  }

  private void takeOverStalled() throws InterruptedException, ExecutionException {
    var _ = treeDeletes.takeOverStalled();
    returningMembers.askForReturned();
    returningMembers.takeOverStalled();
  }

  private Thread repeating(String name, long firstMillis, long periodMillis, Periodic.Turn turn) {
    Periodic chore = new Periodic(name, () -> stopped, turn);
    return Thread.ofVirtual()
        .name("write-chores")
        .unstarted(() -> {
          try {
            for (long wait = firstMillis; !stopped; wait = periodMillis) {
              Thread.sleep(wait);
              chore.attempt();
            }
          } catch (InterruptedException runEnded) {
            // The next run goes on.
          }
        });
  }
}
