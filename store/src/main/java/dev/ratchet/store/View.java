package dev.ratchet.store;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * The levels that readers consult at one time. It keeps their files for as long as it is in use.
 */
final class View implements AutoCloseable {
  final Levels levels;

  /** Rises when levels leave, because the base has their changes. */
  final long folds;

  /** Rises when the substring indexes change, by a seal, a mount or a fold. */
  final long pieceVersion;

  private final AtomicInteger users = new AtomicInteger(1);

  View(Levels levels, long folds, long pieceVersion) {
    this.levels = levels;
    this.folds = folds;
    this.pieceVersion = pieceVersion;
    forEachLayer(Layer::retain);
  }

  /** False if its last user has left, and a newer view has taken its place. */
  boolean enter() {
    return users.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
  }

  @Override
  public void close() {
    if (users.decrementAndGet() == 0) {
      forEachLayer(Layer::release);
    }
  }

  private void forEachLayer(Consumer<Layer> action) {
    for (Level level : levels.all) {
      if (level instanceof Layer layer) {
        action.accept(layer);
      }
    }
  }
}
