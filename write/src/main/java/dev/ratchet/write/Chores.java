package dev.ratchet.write;

import dev.ratchet.directory.Directory;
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
  final UnmarkedGroups unmarkedGroups;
  private final MembersWithOptions membersWithOptions;
  private final FrozenMembers frozenMembers;
  private final List<Thread> threads;
  private boolean rewritten;
  private boolean thawed;
  private volatile boolean stopped;

  Chores(Writer writer, Directory directory) {
    treeDeletes = new TreeDeletes(writer, directory);
    returningMembers = new ReturningMembers(writer, directory);
    lookAlikes = new LookAlikeConflicts(writer, directory);
    membersWithOptions = new MembersWithOptions(directory, writer);
    frozenMembers = new FrozenMembers(writer, directory);
    unmarkedGroups = new UnmarkedGroups(writer, directory);
    long periodMillis =
        ThreadLocalRandom.current()
            .nextLong(1000L * MIN_PERIOD_SECONDS, 1000L * MAX_PERIOD_SECONDS);
    threads =
        List.of(
            repeating("stalled-steps", 0, periodMillis, this::takeOverStalled),
            repeating(
                "deleted-numbers", 0, periodMillis, () -> writer.numbers().held.catchUp().get()),
            repeating("member-options", periodMillis, periodMillis, this::rewriteMembers),
            repeating("frozen-members", periodMillis, periodMillis, this::removeFrozenMembers),
            repeating("unmarked-groups", periodMillis, periodMillis, unmarkedGroups::markAll),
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

  private void takeOverStalled() throws InterruptedException, ExecutionException {
    var _ = treeDeletes.takeOverStalled();
    returningMembers.askForReturned();
    returningMembers.takeOverStalled();
  }

  private void rewriteMembers() throws InterruptedException, ExecutionException {
    rewritten = rewritten || membersWithOptions.rewriteAll();
  }

  private void removeFrozenMembers() throws InterruptedException, ExecutionException {
    thawed = thawed || frozenMembers.removeAll();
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
