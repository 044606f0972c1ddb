package dev.ratchet.server;

import io.netty.channel.Channel;

/** What a serving run does for read-only servers. It is started when the first one calls. */
public interface FollowerService extends AutoCloseable {
  /** Takes over a connection that has no handlers and no event loop. Must not block. */
  void admit(Channel channel, byte[] label);

  @Override
  void close();
}
