package dev.ratchet.admin.status;

import dev.ratchet.admin.api.ServerReport;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * Tells systemd that the start has succeeded, so that a wrong setting fails {@code systemctl
 * start}, and keeps the status line of {@code systemctl status} current. A server at the gate has
 * started: it may be waiting for a peer that the same script starts next.
 */
public final class ServiceManager {
  private static final Duration TICK = Duration.ofSeconds(1);

  private ServiceManager() {}

  /** The status line, and whether the server has got far enough to count as started. */
  public record Line(String text, boolean started) {}

  public static void keepInformed(Replicas replicas) {
    keepInformed(() -> {
      ServerReport report = replicas.report();
      return new Line(report.state() + ". " + report.nextStep(), !report.invocationId().isEmpty());
    });
  }

  public static void keepInformed(Supplier<Line> lines) {
    if (System.getenv("NOTIFY_SOCKET") != null) {
      Thread.ofPlatform().name("admin-systemd").daemon().start(() -> run(lines));
    }
  }

  private static void run(Supplier<Line> lines) {
    try {
      for (String told = ""; ; Thread.sleep(TICK)) {
        Line line = lines.get();
        String status = line.text.strip();
        if (!status.equals(told) && (line.started || !told.isEmpty())) {
          // The JDK has no datagram sockets in the Unix domain.
          new ProcessBuilder("systemd-notify", "--ready", "--status=" + status)
              .inheritIO()
              .start()
              .waitFor();
          told = status;
        }
      }
    } catch (IOException e) {
      System.getLogger(ServiceManager.class.getName())
          .log(Level.WARNING, "cannot notify systemd: " + e.getMessage());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
