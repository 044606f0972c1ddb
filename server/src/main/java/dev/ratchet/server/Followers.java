package dev.ratchet.server;

import io.netty.channel.Channel;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** One run's {@link FollowerService}, which costs nothing until a read-only server calls. */
final class Followers implements BiConsumer<Channel, byte[]> {
  private final Server server;
  private final Run run;
  private @Nullable FollowerService service;

  Followers(Server server, Run run) {
    this.server = server;
    this.run = run;
  }

  @Override
  public synchronized void accept(Channel channel, byte[] label) {
    var services = server.followerServices;
    if (services == null || !run.serving()) {
      channel.unsafe().closeForcibly();
      return;
    }
    if (service == null) {
      service = services.apply(new ServingParts(server, run));
    }
    service.admit(channel, label);
  }

  synchronized Optional<FollowerService> service() {
    return Optional.ofNullable(service);
  }

  /** Once the run has ceased to serve. */
  void close() {
    service().ifPresent(FollowerService::close);
  }
}
