package dev.ratchet.admin.syslog;

import dev.ratchet.platform.Failures;
import dev.ratchet.platform.ServerLog;
import dev.ratchet.security.audit.AuditReader;
import dev.ratchet.server.ServerProcess;
import dev.ratchet.server.config.Config;
import dev.ratchet.server.config.Setting;
import dev.ratchet.server.setup.Setup;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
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

  /** How long a connection takes lines before it is ended, to learn that they have arrived. */
  private static final Duration TURN = Duration.ofSeconds(10);

  private final ServerProcess server;
  private final Config config;
  private final Path file;
  private final AuditReader reader;
  private final Consumer<String> warning;
  private String trouble = "";

  // Null until a collector is named.
  private @Nullable Bookmark saved;
  private String gap = "";

  private AuditSender(ServerProcess server, Consumer<String> warning) {
    this.server = server;
    config = server.config();
    this.warning = warning;
    file = Objects.requireNonNullElse(new Setup(config).auditLog(), Path.of(""));
    reader = new AuditReader(file);
  }

  /** Runs until the process ends. {@code warning} gets the trouble, or an empty text at its end. */
  public static void start(ServerProcess server, Consumer<String> warning) {
    Thread.ofPlatform().name("audit-syslog").daemon().start(new AuditSender(server, warning)::run);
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
    Unconfirmed read = new Unconfirmed(bookmark(), System.nanoTime());
    Collector collector = open(address);
    try {
      String before = gap;
      gap =
          "the connection ended, so the lines before this may be missing or repeated; see their sequenceId";
      collector.sendGap(before);
      Stretch sent = new Stretch(read.end(), 0);
      long began = System.nanoTime();
      while (config.endpoint(Setting.AUDIT_SYSLOG).equals(Optional.of(address))) {
        sent = sendSome(collector, sent);
        long age = System.nanoTime() - began;
        if (trouble.isEmpty() ? sent.bytes > 0 && age > TURN.toNanos() : age > RETRY.toNanos()) {
          // A collector that dies closes its end too. The next connection then breaks with it.
          try (Collector last = collector) {
            collector = open(address);
            last.confirm();
          }
          began = System.nanoTime();
          read.add(sent.end, sent.bytes, began);
          sent = new Stretch(sent.end, 0);
          report("");
        }
        save(read.afterClose(System.nanoTime()));
      }
    } catch (IOException e) {
      save(read.afterBreak());
      throw e;
    } finally {
      collector.close();
    }
  }

  private Collector open(InetSocketAddress address) throws IOException {
    return new Collector(address, Collector.context(server), config.host());
  }

  /** What one connection has sent. */
  private record Stretch(Bookmark end, long bytes) {}

  private Stretch sendSome(Collector collector, Stretch sent) throws IOException {
    AuditReader.Chunk chunk = reader.after(sent.end.position());
    if (chunk.afterGap()) {
      String text =
          "a file of the audit log was deleted or moved away, and lines of it may never have been sent";
      LOG.log(Level.WARNING, text);
      collector.sendGap(text);
    }
    long number = sent.end.lines();
    long bytes = 0;
    for (byte[] line : chunk.lines()) {
      collector.send(line, ++number);
      bytes += line.length;
    }
    collector.flush();
    if (bytes < AuditReader.CHUNK_BYTES / 2) {
      LockSupport.parkNanos(TAIL.toNanos());
    }
    return bytes == 0 ? sent : new Stretch(new Bookmark(chunk.end(), number), sent.bytes + bytes);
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
