package dev.ratchet.peer;

import io.netty.buffer.ByteBuf;

/** What a connection is used for once both ends have greeted. Calls come from its event loop. */
interface Conversation {
  void began(Connection connection, Greeting peer);

  /** The frame is only valid during the call, unless it is retained. */
  void frame(ByteBuf frame);

  /** Instead of {@link #began}: the dialled server shares the secret, but no format. */
  default void metOtherRelease() {}

  /** Called exactly once, also when a dial fails. */
  void ended(String cause);

  /** That peer finds another server at this one's address. The connection ends next. */
  default void displaced(String peer) {}
}
