package dev.ratchet.peer;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.Format;
import dev.ratchet.model.NewerFormatException;
import dev.ratchet.replication.record.PackedChanges;
import dev.ratchet.replication.wire.Message;
import dev.ratchet.replication.wire.MessageCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A connection that carries replicas' messages. A frame is a packing byte and some messages. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class PeerLink implements Conversation {
  private static final int PLAIN = 0;
  private static final int ZSTD = 1;

  /** Instead of messages, a proof of a new secret. */
  private static final int PROOF = 2;

  /** Below this, zstd's header outweighs what it saves. */
  private static final int MIN_COMPRESSED_BYTES = 256;

  /** Inside a site only a backlog is worth the time. */
  private static final int MIN_COMPRESSED_LOCAL_BYTES = 32 << 10;

  /** A burst is cut into frames of about this size, so that the peer can start on the first. */
  private static final int TARGET_FRAME_BYTES = 128 << 10;

  private final long number;
  private final LinkEvents events;
  private final Map<Long, PeerLink> links;
  private volatile @Nullable Connection connection;
  private volatile @Nullable LinkThread thread;
  private volatile boolean abandoned;
  private volatile int format = Format.OLDEST_SPOKEN;

  // The replica's thread alone uses these two.
  private List<Message> burst = new ArrayList<>();
  private boolean betweenSites;

  PeerLink(long number, LinkEvents events, Map<Long, PeerLink> links) {
    this.number = number;
    this.events = events;
    this.links = links;
    links.put(number, this);
  }

  /** True for the first message of a burst. */
  boolean queue(Message message, boolean crossesSites) {
    betweenSites = crossesSites;
    burst.add(message);
    return burst.size() == 1;
  }

  /** Hands the burst to the event loop. False while the link is still being dialled. */
  boolean flush(@Nullable LinkLoop own) {
    Connection open = connection;
    if (open == null) {
      return !links.containsKey(number);
    }
    if (!burst.isEmpty() && open.channel().isActive()) {
      List<Message> messages = burst;
      int compressFrom = betweenSites ? MIN_COMPRESSED_BYTES : MIN_COMPRESSED_LOCAL_BYTES;
      Runnable write = () -> write(open, messages, compressFrom);
      LinkThread carrier = Objects.requireNonNull(thread);
      carrier.carried(weight(messages));
      if (own == null) {
        carrier.write(write);
      } else {
        carrier.write(write, own.eventLoop());
      }
    }
    burst = new ArrayList<>();
    return true;
  }

  private static long weight(List<Message> messages) {
    long weight = 0;
    for (Message message : messages) {
      weight += message instanceof Message.Changes carried ? carried.block().weight() : 0;
    }
    return weight;
  }

  boolean isArriving() {
    return connection instanceof Connection open && open.isArriving();
  }

  /** Messages that were not flushed are dropped. */
  void abandon() {
    abandoned = true;
    burst.clear();
    Connection open = connection;
    if (open != null) {
      open.close();
    }
  }

  @Override
  public void began(Connection opened, Greeting peer) {
    format = Math.min(peer.newestFormat(), Format.NEWEST);
    thread = new LinkThread(opened.channel());
    connection = opened;
    if (abandoned) {
      opened.close();
    } else {
      events.opened(number, peer.linkNonce());
    }
  }

  @Override
  public void displaced(String peer) {
    events.displaced(peer);
  }

  @Override
  public void metOtherRelease() {
    events.metOtherRelease(number);
  }

  @Override
  public void frame(ByteBuf frame) {
    int packing = frame.readUnsignedByte();
    byte[] bytes = ByteBufUtil.getBytes(frame);
    if (packing == PROOF) {
      Objects.requireNonNull(connection).receivedProof(bytes);
      return;
    } else if (packing == ZSTD) {
      bytes = FrameZip.unzip(bytes);
    } else if (packing != PLAIN) {
      throw new NewerFormatException("frame packing " + packing);
    }
    Objects.requireNonNull(thread).carried(bytes.length);
    ByteReader in = new ByteReader(bytes);
    while (in.hasMore() && !abandoned) {
      Message message = MessageCodec.read(in, format);
      if (message instanceof Message.Changes carried && connection instanceof Connection open) {
        open.countChanges(carried.block().count());
      }
      events.received(number, message);
    }
  }

  @Override
  public void ended(String cause) {
    if (links.remove(number) != null && !abandoned) {
      events.closed(number);
    }
  }

  private void write(Connection open, List<Message> messages, int compressFrom) {
    ByteWriter out = new ByteWriter(512);
    for (Message message : messages) {
      MessageCodec.write(message, format, out);
      boolean packed =
          message instanceof Message.Changes carried && carried.block() instanceof PackedChanges;
      if (packed || out.size() >= TARGET_FRAME_BYTES) {
        send(open, out, !packed);
        out.clear();
      }
    }
    if (out.size() > 0) {
      send(open, out, out.size() >= compressFrom);
    }
  }

  static void sendProof(Connection open, byte[] proof) {
    open.send(open.newFrame(1 + proof.length).writeByte(PROOF).writeBytes(proof));
  }

  private static void send(Connection open, ByteWriter out, boolean compress) {
    if (compress) {
      byte[] packed = FrameZip.zip(out.toArray());
      open.send(open.newFrame(1 + packed.length).writeByte(ZSTD).writeBytes(packed));
    } else {
      ByteBuf frame = open.newFrame(1 + out.size()).writeByte(PLAIN);
      open.send(frame.writeBytes(out.array(), 0, out.size()));
    }
  }
}
