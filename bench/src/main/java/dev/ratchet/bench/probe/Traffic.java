package dev.ratchet.bench.probe;

import dev.ratchet.bench.result.Report;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** What some Ratchet servers have received from their peers, by their own metrics. */
public record Traffic(long bytes, long changes, long duplicates) {
  /** The sum over these consoles. A server's counts start again when it does. */
  public static Traffic of(List<URI> consoles) {
    Traffic sum = new Traffic(0, 0, 0);
    for (Traffic one : Parallel.map(consoles, Traffic::scrape)) {
      sum =
          new Traffic(
              sum.bytes + one.bytes, sum.changes + one.changes, sum.duplicates + one.duplicates);
    }
    return sum;
  }

  public Traffic since(Traffic earlier) {
    return new Traffic(
        bytes - earlier.bytes, changes - earlier.changes, duplicates - earlier.duplicates);
  }

  public Report report(String name, Report report) {
    report.figure(name + "_received_mb", bytes / 1e6);
    report.figure(name + "_changes_received", (double) changes);
    report.figure(name + "_changes_already_held", (double) duplicates);
    return changes == duplicates
        ? report
        : report.figure(name + "_receipts_per_change", (double) changes / (changes - duplicates));
  }

  private static Traffic scrape(URI console) throws IOException {
    var stream = console.resolve("/metrics").toURL().openStream();
    try (var reader = new BufferedReader(new InputStreamReader(stream, StandardCharsets.UTF_8))) {
      List<String> lines = reader.readAllLines();
      return new Traffic(
          counter(lines, "ratchet_peer_received_bytes_total "),
          counter(lines, "ratchet_changes_received_total "),
          counter(lines, "ratchet_duplicates_received_total "));
    }
  }

  private static long counter(List<String> lines, String prefix) throws IOException {
    for (String line : lines) {
      if (line.startsWith(prefix)) {
        return Long.parseLong(line.substring(prefix.length()));
      }
    }
    throw new IOException("the metrics have no " + prefix.strip());
  }
}
