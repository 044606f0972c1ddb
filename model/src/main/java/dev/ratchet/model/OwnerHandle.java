package dev.ratchet.model;

import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The way to the owner: the one server of the cluster that may make a write which {@link
 * Write#needsOwner}. Safe to call from any thread.
 */
public interface OwnerHandle {
  /** For a server without peers. */
  OwnerHandle ITSELF =
      new OwnerHandle() {
        @Override
        public void submit(OwnerRequest request) {
          request.runHere();
        }

        @Override
        public void serve(Handler requests) {}
      };

  /** Finds the owner, has one elected if there is none, and takes the request to it. */
  void submit(OwnerRequest request);

  /** From now on this server may be the owner. */
  void serve(Handler requests);

  /** Carries out other servers' requests. */
  interface Handler {
    /**
     * Runs on the replica's thread as a request arrives. Gives the answer to one that there is no
     * room for, or else null, and keeps the room until {@code over} ends.
     */
    byte @Nullable [] refusalOf(byte[] request, CompletableFuture<?> over);

    /**
     * Runs on the replica's thread, and must not block. If the result fails, the sender hears that
     * the outcome is unknown.
     *
     * @param ageMillis the request was sent no longer ago than this
     * @param withdrawn whether its client has left since; safe on any thread
     */
    CompletableFuture<byte[]> carryOut(byte[] request, long ageMillis, BooleanSupplier withdrawn);
  }
}
