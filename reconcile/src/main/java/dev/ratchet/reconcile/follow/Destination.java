package dev.ratchet.reconcile.follow;

import dev.ratchet.interop.foreign.CarriedPolicy;
import dev.ratchet.reconcile.api.Following;
import dev.ratchet.reconcile.api.Following.Result;
import dev.ratchet.reconcile.api.Undo.EntryCopy;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.function.Consumer;

/** The cluster that a {@link Follower} writes to. */
public interface Destination {
  /** The result comes by the next {@link #flush}. */
  void send(EntryCopy copy, boolean stepsAside, Consumer<Result> result) throws IOException;

  void flush() throws IOException;

  /** What {@link FollowedMoves#plan} gives. */
  Following.Steps plan(Following.Places places) throws IOException;

  /**
   * Makes the policies that came from the old server the same as these, after all that was sent.
   */
  List<Result> setPolicies(List<CarriedPolicy> policies, List<Following.Accounts> accounts)
      throws IOException;

  /** Whether some unconfirmed writes have come to show, or never will, since the last call. */
  boolean unsureWritesHaveLanded() throws IOException;

  /** Why an earlier write may still change the cluster, or empty. */
  String doubt();

  /** What {@link Mirror#writeForeignUuids} writes. */
  InputStream foreignUuids() throws IOException;
}
