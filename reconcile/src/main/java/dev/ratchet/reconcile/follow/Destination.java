package dev.ratchet.reconcile.follow;

import dev.ratchet.interop.foreign.CarriedPolicy;
import dev.ratchet.interop.foreign.CarriedReadRule;
import dev.ratchet.reconcile.api.Following;
import dev.ratchet.reconcile.api.Following.Handling;
import dev.ratchet.reconcile.api.Following.Result;
import dev.ratchet.reconcile.api.Undo.EntryCopy;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The cluster that a {@link Follower} writes to. */
public interface Destination {
  /** The result comes by the next {@link #flush}. */
  void send(EntryCopy copy, Handling handling, Consumer<Result> result) throws IOException;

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

  /** What {@link MirroredReadRules#apply} does, ahead of the copies that wait for a flush. */
  List<Result> addReadRules(List<CarriedReadRule> rules) throws IOException;

  /** What {@link ClusterChanges#since} gives. */
  Following.Changes changesSince(Following.Position from) throws IOException;

  /** Null if the cluster has no such entry. */
  @Nullable String nameOf(UUID uuid) throws IOException;
}
