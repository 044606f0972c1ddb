package dev.ratchet.directory;

import dev.ratchet.model.Change;
import dev.ratchet.model.ChangeBlock;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Gives changes to the bulk path. */
public final class Blocks {
  private record Block(List<Change> changes) implements ChangeBlock {
    @Override
    public int count() {
      return changes.size();
    }

    @Override
    public int weight() {
      return changes.stream().mapToInt(Change::weight).sum();
    }
  }

  private Blocks() {}

  public static List<ChangeBlock> of(List<Change> changes, int blockSize) {
    List<ChangeBlock> blocks = new ArrayList<>();
    for (int from = 0; from < changes.size(); from += blockSize) {
      blocks.add(new Block(changes.subList(from, Math.min(changes.size(), from + blockSize))));
    }
    return blocks;
  }

  /** Returns once all are applied, or throws the first failure. */
  public static void apply(Directory directory, List<Change> changes, int blockSize) {
    long firstUsn = directory.appliedUsn() + 1;
    List<CompletableFuture<Long>> rounds = new ArrayList<>();
    for (ChangeBlock block : of(changes, blockSize)) {
      rounds.add(directory.bulk().add(firstUsn, block));
      firstUsn += block.count();
    }
    directory.bulk().endPortion();
    rounds.forEach(CompletableFuture::join);
  }
}
