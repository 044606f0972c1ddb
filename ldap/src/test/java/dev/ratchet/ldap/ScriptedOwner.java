package dev.ratchet.ldap;

import dev.ratchet.model.OwnerHandle;
import dev.ratchet.model.OwnerRequest;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** Finds the owner where a test says. By default it is the server itself. */
final class ScriptedOwner implements OwnerHandle {
  final AtomicInteger requests = new AtomicInteger();
  volatile Consumer<OwnerRequest> route = OwnerRequest::runHere;

  /** What forwarded requests wait for, once they are admitted. */
  volatile CompletableFuture<?> wave = CompletableFuture.completedFuture(true);

  private volatile Handler handler;

  @Override
  public void submit(OwnerRequest request) {
    requests.incrementAndGet();
    route.accept(request);
  }

  @Override
  public void serve(Handler next) {
    handler = next;
  }

  /** Sends the request to this same server, as bytes, and as if from another. */
  void forward(OwnerRequest request) {
    if (request.encode() instanceof byte[] bytes) {
      CompletableFuture<Boolean> over = new CompletableFuture<>();
      CompletableFuture<byte[]> answer =
          handler.refusalOf(bytes, over) instanceof byte[] refusal
              ? CompletableFuture.completedFuture(refusal)
              : wave.thenCompose(_ -> handler.carryOut(bytes, 0, request::isGivenUp));
      var _ = answer.whenComplete((_, _) -> over.complete(true)).thenAccept(request::answered);
    } else {
      request.failed(false);
    }
  }
}
