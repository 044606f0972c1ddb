package dev.ratchet.admin.syslog;

import dev.ratchet.platform.Failures;
import dev.ratchet.platform.ServerLog;
import dev.ratchet.security.audit.AuditReader;
import dev.ratchet.server.config.Config;
import dev.ratchet.server.config.Setting;
import dev.ratchet.server.setup.Setup;
import java.io.EOFException;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends the audit log's lines to the collector that {@code audit-syslog} names. The log's own files
 * are the queue. Wherever lines may be missing or repeated, the collector is told so.
 */
public final class AuditSender {
  private static final System.Logger LOG = System.getLogger(ServerLog.EVENTS);
  private static final Duration TAIL = Duration.ofMillis(100);
  private static final Duration RETRY = Duration.ofSeconds(2);
  private static final Duration STALL = Duration.ofSeconds(60);

  private final Config config;
  private final Path file;
  private final AuditReader reader;
  private final Consumer<String> warning;
  private String trouble = "";
  private volatile long progressNanos;

  // Null until a collector is named.
  private @Nullable Bookmark saved;
  private String gap = "";

  private AuditSender(Config config, Consumer<String> warning) {
    this.config = config;
    this.warning = warning;
    file = Objects.requireNonNullElse(new Setup(config).auditLog(), Path.of(""));
    reader = new AuditReader(file);
  }

  /** Runs until the process ends. {@code warning} gets the trouble, or an empty text at its end. */
  public static void start(Config config, Consumer<String> warning) {
    Thread.ofPlatform().name("audit-syslog").daemon().start(new AuditSender(config, warning)::run);
  }

  private void run() {
    while (true) {
      String target = config.text(Setting.AUDIT_SYSLOG);
      try {
        if (config.endpoint(Setting.AUDIT_SYSLOG).orElse(null)
            instanceof InetSocketAddress address) {
          connect(address);
        } else {
          report("");
        }
      } catch (IOException | RuntimeException e) {
        report(
            "It cannot send its audit log to %s: %s. It keeps trying."
                .formatted(target, Failures.describe(e)));
      }
      LockSupport.parkNanos(RETRY.toNanos());
    }
  }

  /** Returns once the setting names another collector. */
  private void connect(InetSocketAddress address) throws IOException {
    if (file.toString().isEmpty()) {
      throw new IOException("its audit-log is none");
    }
    Unconfirmed sent = new Unconfirmed(bookmark(), System.nanoTime());
    CompletableFuture<IOException> ending = new CompletableFuture<>();
    try (Collector collector = new Collector(address, config)) {
      progressNanos = System.nanoTime();
      Thread.ofPlatform().name("audit-syslog-watch").daemon().start(() -> watch(collector, ending));
      String before = gap;
      gap =
          "the connection ended, so the lines before this may be missing or repeated; see their sequenceId";
      collector.sendGap(before);
      long began = progressNanos;
      while (config.endpoint(Setting.AUDIT_SYSLOG).equals(Optional.of(address))) {
        if (ending.isDone()) {
          throw ending.join();
        }
        sendSome(collector, sent);
        progressNanos = System.nanoTime();
        save(sent.afterClose(progressNanos));
        // A collector that refuses this server's certificate says so only after the handshake.
        if (progressNanos - began > RETRY.toNanos()) {
          report("");
        }
      }
    } catch (IOException e) {
      // Only one thread is told of a reset. To the other it looks like an orderly close.
      save(sent.afterBreak());
      throw ending.getNow(e);
    }
  }

  private void sendSome(Collector collector, Unconfirmed sent) throws IOException {
    AuditReader.Chunk chunk = reader.after(sent.end().position());
    if (chunk.afterGap()) {
      String text =
          "a file of the audit log was deleted or moved away, and lines of it may never have been sent";
      LOG.log(Level.WARNING, text);
      collector.sendGap(text);
    }
    long number = sent.end().lines();
    long bytes = 0;
    for (byte[] line : chunk.lines()) {
      collector.send(line, ++number);
      bytes += line.length;
    }
    collector.flush();
    if (bytes > 0) {
      sent.add(new Bookmark(chunk.end(), number), bytes, System.nanoTime());
    }
    if (bytes < AuditReader.CHUNK_BYTES / 2) {
      LockSupport.parkNanos(TAIL.toNanos());
    }
  }

  /**
   * A write would find the end of the connection late, and wait for ever for a frozen collector.
   */
  private void watch(Collector collector, CompletableFuture<IOException> ending) {
    try (collector) {
      while (!collector.awaitClose(RETRY)) {
        if (System.nanoTime() - progressNanos > STALL.toNanos()) {
          ending.complete(new IOException("the collector takes nothing"));
          return;
        }
      }
      ending.complete(new EOFException("the collector closed the connection"));
    } catch (IOException e) {
      ending.complete(e);
    }
  }

  private Bookmark bookmark() throws IOException {
    if (saved == null) {
      saved = Bookmark.load(file).orElse(null);
      gap =
          saved == null
              ? "sending begins here, with the present file of the audit log; a revert may have taken lines that were not sent"
              : "the server has started again, so the lines before this may be repeated, or missing if it was reverted";
    }
    if (saved instanceof Bookmark known) {
      return known;
    }
    Bookmark first = new Bookmark(reader.startOfPresentFile(), 0);
    save(first);
    return first;
  }

  /** Sending goes on without the file: an old one only repeats lines after a restart. */
  private void save(Bookmark bookmark) {
    if (!bookmark.equals(saved)) {
      saved = bookmark;
      try {
        bookmark.save(file);
      } catch (IOException e) {
        LOG.log(Level.DEBUG, "cannot note how far the audit log is sent", e);
      }
    }
  }

  private void report(String now) {
    if (now.isEmpty() != trouble.isEmpty()) {
      LOG.log(
          now.isEmpty() ? Level.INFO : Level.WARNING,
          now.isEmpty() ? "the trouble with audit-syslog has ended" : now);
    }
    trouble = now;
    warning.accept(now);
  }
}
