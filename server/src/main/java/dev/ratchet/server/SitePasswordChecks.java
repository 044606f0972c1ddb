package dev.ratchet.server;

import dev.ratchet.peer.Topic;
import dev.ratchet.security.hashing.SiteHelp;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Sends password checks to the other serving servers of this site, each in turn. */
final class SitePasswordChecks implements SiteHelp {
  private static final long LIST_MILLIS = 500;

  private final Server server;
  private final Run run;
  private final AtomicInteger asked = new AtomicInteger();
  private @Nullable CompletableFuture<List<String>> helpers;
  private long listedAt;

  SitePasswordChecks(Server server, Run run) {
    this.server = server;
    this.run = run;
  }

  @Override
  public CompletableFuture<byte[]> ask(byte[] request) {
    return helpers()
        .thenCompose(addresses ->
            addresses.isEmpty()
                ? SiteHelp.NONE.ask(request)
                : run.network()
                    .orElseThrow()
                    .call(
                        addresses.get(Math.floorMod(asked.getAndIncrement(), addresses.size())),
                        Topic.PASSWORD_CHECK,
                        request));
  }

  private synchronized CompletableFuture<List<String>> helpers() {
    long now = server.uptimeMillis();
    if (helpers == null || now - listedAt > LIST_MILLIS) {
      helpers = server.ask(Optional.of(run), replica -> replica.status().servingMates());
      listedAt = now;
    }
    return helpers;
  }
}
