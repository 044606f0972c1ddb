package dev.ratchet.replication.port;

import dev.ratchet.model.RunId;
import dev.ratchet.replication.record.LayerOffer;
import dev.ratchet.replication.record.LayerRef;
import java.util.List;
import java.util.function.ToLongFunction;

/** The store's layers, as files that pass between servers. No call waits. */
public interface Layers {
  /** Layers that hold nothing past a USN of this journal, oldest first. */
  record Sealed(long lastUsn, List<LayerOffer.Layer> layers) {}

  /** Why a fetch has failed. A lack of room is no fault of its source. */
  record Failure(String cause, boolean lacksRoom) {}

  /**
   * Puts all that is applied into layers, and keeps those that the heads do not cover for peers to
   * fetch, until {@link #release}. Then posts {@code CatchUpPlanner.sealed}.
   */
  void seal(long ticket, ToLongFunction<RunId> heads);

  void release(long ticket);

  /**
   * Begins the connection that the next fetch will use, unless {@link #cancelFetch} comes first.
   */
  void dial(String address);

  /**
   * Copies files from a server, checks and syncs them, and posts {@code CatchUpPlanner.arrived}. A
   * failure posts {@code CatchUpPlanner.fetched}. What an earlier fetch brought is not copied
   * again. Peers can fetch the files from here as they arrive, and until {@link #discardFetched}.
   */
  void fetch(long ticket, String address, boolean betweenSites, List<LayerRef> files);

  /** The same, for files that may be added to a mount which is being readied. */
  void fetchFurther(long ticket, String address, boolean betweenSites, List<LayerRef> files);

  /**
   * Readies the store to mount files that have arrived, and posts {@code CatchUpPlanner.fetched}.
   * If they begin with those of the last call, it goes on from there.
   */
  void ready(long ticket, List<LayerRef> files);

  /** Ends the one fetch that may be under way, and those of peers that wait for it. */
  void cancelFetch();

  /** How that fetch stands. */
  Intake intake();

  /** How the fetches of peers from here stand. */
  Outflow outflow();

  /** Deletes the fetched files that are not mounted. */
  void discardFetched();

  /** The layers that end after this USN must stay on offer. Older ones stay while there is room. */
  void keepAfter(long usn);
}
