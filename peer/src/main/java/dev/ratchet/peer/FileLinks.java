package dev.ratchet.peer;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Dials and accepts {@link FileLink}s and their lanes, and gives their ends a thread. */
final class FileLinks {
  private final Endpoint endpoint;

  /** The links on which this server sends, by the greeting of their lanes. */
  private final Map<Greeting, FileLink> sending = new ConcurrentHashMap<>();

  FileLinks(Endpoint endpoint) {
    this.endpoint = endpoint;
  }

  FileLink dial(String source, Greeting.Purpose purpose) {
    Greeting greeting = endpoint.greeting(purpose);
    FileLink link = new FileLink(lane -> endpoint.dial(source, greeting.ofLane(), lane));
    endpoint.dial(source, greeting, link.frames);
    return link;
  }

  Conversation accept(Greeting caller, String what, FileLink.End sender) {
    FileLink link = new FileLink(lane -> lane.ended("only a receiver dials"));
    sending.put(caller.ofLane(), link);
    FileLink.End offTheLinksThreads =
        _ -> {
          endpoint.moveToFileLoop(link.frames.awaitConnection()).sync();
          sender.use(link);
        };
    var _ =
        run(offTheLinksThreads, link)
            .whenComplete((_, failure) -> {
              sending.remove(caller.ofLane());
              if (failure != null) {
                PeerLog.LOG.log(
                    System.Logger.Level.INFO,
                    "sending " + what + " stopped: " + failure.getMessage());
              }
            });
    return link.frames;
  }

  Conversation acceptLane(Greeting caller) {
    return sending.get(caller) instanceof FileLink link ? new SendingLane(link) : new Probe();
  }

  /** Closes the link when that end returns. */
  CompletableFuture<Void> run(FileLink.End end, FileLink link) {
    CompletableFuture<Void> done = new CompletableFuture<>();
    Runnable task =
        () -> {
          try (link) {
            end.use(link);
            done.complete(null);
          } catch (IOException | InterruptedException | RuntimeException e) {
            done.completeExceptionally(e);
          }
        };
    if (!endpoint.work(task)) {
      link.close();
      done.completeExceptionally(new IOException("the run has ended"));
    }
    return done;
  }

  private final class SendingLane implements Conversation {
    private final FileLink link;

    SendingLane(FileLink link) {
      this.link = link;
    }

    @Override
    public void began(Connection lane, Greeting peer) {
      endpoint.work(() -> {
        try {
          endpoint.moveToFileLoop(lane).sync();
          link.lanes.add(lane);
        } catch (InterruptedException e) {
          Thread.currentThread().interrupt();
        }
      });
    }

    /** Credit comes on the link's first connection. */
    @Override
    public void frame(ByteBuf frame) {}

    /** Pieces may be lost with it. */
    @Override
    public void ended(String cause) {
      link.frames.ended(cause);
    }
  }
}
