package dev.ratchet.peer;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** A connection that only learns who answers. */
final class Probe implements Conversation {
  final CompletableFuture<Greeting> answer = new CompletableFuture<>();

  @Override
  public void began(Connection connection, Greeting peer) {
    answer.complete(peer);
    connection.close();
  }

  @Override
  public void frame(ByteBuf frame) {}

  @Override
  public void ended(String cause) {
    answer.completeExceptionally(new IOException(cause));
  }
}
