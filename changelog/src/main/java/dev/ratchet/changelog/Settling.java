package dev.ratchet.changelog;

import dev.ratchet.model.Stamp;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tracks which changes are <em>settled</em>: every server shows them, and whatever was written in
 * ignorance of them has its number. Until then a consumer's full read may have mixed the two.
 */
final class Settling {
  private final Supplier<CompletableFuture<Boolean>> rollCalls;
  private Frontier settled = Frontier.EMPTY;
  private Frontier asked = Frontier.EMPTY;
  private @Nullable CompletableFuture<Boolean> rollCall;
  private boolean isAnswered;
  private boolean isWanted;

  Settling(Supplier<CompletableFuture<Boolean>> rollCalls) {
    this.rollCalls = rollCalls;
  }

  /** A change that may not be settled is worth asking about. */
  boolean covers(Stamp stamp) {
    boolean covers = settled.covers(stamp);
    isWanted |= !covers;
    return covers;
  }

  /** Called before the history catches up, so that it then has all that an answer has brought. */
  void beforeCut() {
    isAnswered = rollCall != null && rollCall.isDone();
  }

  /** Called when all that the history had then has its number. */
  void afterAll(Frontier numbered) {
    if (isAnswered && rollCall != null) {
      settled = rollCall.join() ? asked : settled;
      rollCall = null;
    }
    if (isWanted && rollCall == null) {
      isWanted = false;
      asked = numbered;
      rollCall = rollCalls.get();
    }
  }
}
