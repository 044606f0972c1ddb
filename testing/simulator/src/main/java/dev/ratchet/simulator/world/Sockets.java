package dev.ratchet.simulator.world;

import dev.ratchet.replication.port.Network;
import dev.ratchet.replication.wire.Message;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One process's network port. */
final class Sockets implements Network {
  private final ReplicaProcess process;
  private final Map<Long, Socket> open = new HashMap<>();
  private final List<Unflushed> unflushed = new ArrayList<>();

  // Dialled links are odd and accepted ones even, so a replay numbers its dials the same way.
  private long lastDialled = -1;
  private long lastAccepted;

  /** The links on which a message has begun to arrive. */
  private final BitSet arriving = new BitSet();

  private static final class Socket {
    Wires.@Nullable End end;
    long sent;
    boolean closed;
  }

  private record Unflushed(Socket socket, Message message) {}

  Sockets(ReplicaProcess process) {
    this.process = process;
  }

  @Override
  public long connect(String address) {
    lastDialled += 2;
    open.put(lastDialled, new Socket());
    if (!process.replaying()) {
      wires().dial(process, lastDialled, address);
    }
    return lastDialled;
  }

  @Override
  public void send(long link, Message message, boolean betweenSites) {
    Socket socket = open.get(link);
    if (socket != null) {
      Violation.unless(socket.end != null, "a link opens before it is used");
      unflushed.add(new Unflushed(socket, message));
    }
  }

  @Override
  public void flush() {
    for (Unflushed item : unflushed) {
      Socket socket = item.socket;
      long sequence = socket.sent++;
      process.spendProcessor();
      if (socket.end != null && !socket.closed && !process.replaying()) {
        wires().send(socket.end, sequence, item.message);
        if (item.message instanceof Message.Pulse pulse) {
          process.observers().forEach(observer -> observer.pulsed(process.machine, pulse));
        }
      }
    }
    unflushed.clear();
  }

  @Override
  public boolean isArriving(long link) {
    return arriving.get((int) link);
  }

  void setArriving(long link, boolean begun) {
    arriving.set((int) link, begun && open.containsKey(link));
  }

  @Override
  public void close(long link) {
    Socket socket = open.remove(link);
    if (socket != null) {
      socket.closed = true;
      if (socket.end != null && socket.end.owner == process) {
        wires().close(socket.end);
      }
    }
  }

  int count() {
    return open.size();
  }

  long accept() {
    lastAccepted += 2;
    return lastAccepted;
  }

  boolean isDialling(long link) {
    return open.containsKey(link);
  }

  void opened(long link, Wires.End end) {
    Socket socket = link % 2 == 0 ? open.computeIfAbsent(link, _ -> new Socket()) : open.get(link);
    if (socket != null) {
      socket.end = end;
    } else if (end.owner == process) {
      wires().close(end);
    }
  }

  void closed(long link) {
    open.remove(link);
  }

  String peerOf(long link) {
    Socket socket = open.get(link);
    return (socket == null || socket.end == null ? "?" : socket.end.other.owner.machine)
        + "#"
        + link;
  }

  void abandon(boolean tellsPeers) {
    unflushed.clear();
    if (tellsPeers) {
      List.copyOf(open.keySet()).forEach(this::close);
    }
    open.clear();
  }

  private Wires wires() {
    return process.machine.world.wires;
  }
}
