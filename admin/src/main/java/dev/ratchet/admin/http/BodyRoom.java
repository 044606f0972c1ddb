package dev.ratchet.admin.http;

import java.util.ArrayList;
import java.util.List;

/**
 * The memory for large requests. One sender gets two thirds of it at most, and whoever finds none
 * waits. Safe for any thread.
 */
final class BodyRoom {
  /**
   * Room for a copy of the largest entry, and of as large a group as the heap can compare. A member
   * takes 39 bytes here, and about ten times that while it is compared.
   */
  static final int MAX_BODY_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 32, 32 << 20, 512 << 20);

  final int largest;
  private final List<Claim> waiting = new ArrayList<>();
  private final List<Claim> granted = new ArrayList<>();

  BodyRoom(int largest) {
    this.largest = largest;
  }

  /** One request's. */
  final class Claim {
    private final long bytes;
    private final Runnable onGranted;
    private String sender = "";
    private boolean ended;

    /** {@code onGranted} must not block. */
    Claim(long bytes, Runnable onGranted) {
      this.bytes = bytes;
      this.onGranted = onGranted;
    }

    void makeFor(String name) {
      synchronized (BodyRoom.this) {
        if (!ended) {
          sender = name;
          waiting.add(this);
          grant();
        }
      }
    }

    /** It may be called at any stage, and again. */
    void end() {
      synchronized (BodyRoom.this) {
        ended = true;
        waiting.remove(this);
        granted.remove(this);
        grant();
      }
    }
  }

  private void grant() {
    for (Claim claim : List.copyOf(waiting)) {
      long all = claim.bytes;
      long own = claim.bytes;
      for (Claim other : granted) {
        all += other.bytes;
        own += other.sender.equals(claim.sender) ? other.bytes : 0;
      }
      if (all <= 3L * largest / 2 && own <= largest) {
        waiting.remove(claim);
        granted.add(claim);
        claim.onGranted.run();
      }
    }
  }
}
