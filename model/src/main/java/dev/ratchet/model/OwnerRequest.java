package dev.ratchet.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A request that only the owner may carry out. Its bytes mean nothing to replication. The methods
 * run on the replica's thread, and exactly one of the last four is called, once.
 */
public interface OwnerRequest {
  /** What to send to the owner, which is ready now. Null if the request has been given up. */
  byte @Nullable [] encode();

  /** Whether its client has left since it was sent. The owner is then told. */
  default boolean isGivenUp() {
    return false;
  }

  /**
   * Whether it is carried out here if the owner is out of reach, which must then be beyond doubt.
   */
  default boolean hasFallback() {
    return false;
  }

  /** What the owner must announce, so that the write can take its date. */
  default List<WriteNotice> notices() {
    return List.of();
  }

  /** This server is the owner. */
  void runHere();

  /** Comes before {@link #runHere}. The action is to run, on any thread, once that is over. */
  default void whenOver(Runnable action) {
    action.run();
  }

  /** Another server has carried the request out, or has refused it. */
  void answered(byte[] answer);

  /** No answer has come. Unless {@code mayHaveRun}, nobody has acted on it and nobody will. */
  void failed(boolean mayHaveRun);

  /** Nobody has acted on it and nobody will, though the owner may well be in reach. */
  default void turnedAway() {
    failed(false);
  }
}
