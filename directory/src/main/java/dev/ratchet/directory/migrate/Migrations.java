package dev.ratchet.directory.migrate;

import dev.ratchet.directory.published.PublishedState;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * All that brings old data up to date, in order. Old changes need no step: they keep their meaning,
 * since a reverted server may deliver one at any time.
 */
public final class Migrations {
  private sealed interface Step {}

  /** Changes only this server's form of the data, before the first read. It may be repeated. */
  private record AtOpen(Consumer<PublishedState> work) implements Step {}

  private record ByWrites(Function<Entries, Repair> repair) implements Step {}

  /** Add at the end: a cluster records how many of the repairs it has had. */
  private static final List<Step> STEPS =
      List.of(
          new AtOpen(ChangeLogMigration::run),
          new AtOpen(TermMigration::run),
          new ByWrites(MembersWithOptions::new),
          new ByWrites(FrozenMembers::new),
          new ByWrites(UnmarkedGroups::new));

  private Migrations() {}

  public static void atOpen(PublishedState published) {
    for (Step step : STEPS) {
      if (step instanceof AtOpen local) {
        local.work.accept(published);
      }
    }
  }

  public static List<Repair> repairs(Entries directory) {
    return STEPS.stream()
        .<Repair>mapMulti((step, found) -> {
          if (step instanceof ByWrites replicated) {
            found.accept(replicated.repair.apply(directory));
          }
        })
        .toList();
  }
}
