package dev.ratchet.peer;

import dev.ratchet.replication.wire.Message;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Finds the serving servers that a stopped one would meet if it started. It tells them nothing. */
public final class ServingPeers {
  private static final long PATIENCE_SECONDS = 5;

  private ServingPeers() {}

  /**
   * Those of the addresses that are not blocked, share the secret, and say that they serve or are
   * of a release that cannot be asked.
   */
  public static List<String> among(Collection<String> addresses, PeerSettings settings)
      throws IOException {
    Endpoint endpoint = new Endpoint(settings, _ -> new Probe());
    try {
      Map<String, Answer> answers = new HashMap<>();
      for (String address : addresses) {
        Answer answer = new Answer();
        answers.put(address, answer);
        endpoint.dial(
            address, Greeting.Purpose.LINK, new PeerLink(0, answer, new ConcurrentHashMap<>()));
      }
      answers.values().removeIf(answer -> !answer.serving.join());
      return answers.keySet().stream().sorted().toList();
    } finally {
      endpoint.close();
    }
  }

  private static final class Answer implements LinkEvents {
    final CompletableFuture<Boolean> serving =
        new CompletableFuture<Boolean>()
            .completeOnTimeout(false, PATIENCE_SECONDS, TimeUnit.SECONDS);

    @Override
    public void opened(long link, long nonce) {}

    @Override
    public void received(long link, Message message) {
      serving.complete(message instanceof Message.Hello hello && hello.pulse().serving());
    }

    @Override
    public void metOtherRelease(long link) {
      serving.complete(true);
    }

    /** It is linked to a server that runs at the stopped one's own address. */
    @Override
    public void displaced(String peer) {
      serving.complete(true);
    }

    @Override
    public void closed(long link) {
      serving.complete(false);
    }
  }
}
