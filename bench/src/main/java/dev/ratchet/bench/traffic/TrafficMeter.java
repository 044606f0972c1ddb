package dev.ratchet.bench.traffic;

import com.unboundid.util.ssl.PEMFileTrustManager;
import com.unboundid.util.ssl.SSLUtil;
import dev.ratchet.bench.probe.Clock;
import dev.ratchet.bench.probe.Parallel;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Adds up servers' counters from one reading to the next. Servers may come, go and restart in
 * between; what one counts between its last reading and its end is lost.
 */
public final class TrafficMeter implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private final HttpClient http;
  private final Map<URI, Scrape> latest = new HashMap<>();
  private final Map<URI, String> silent = new HashMap<>();
  private Instant began = Instant.now();
  private Traffic sum = new Traffic();

  /** {@code caFile} holds the certificates to trust, if not the JVM's own. */
  public TrafficMeter(@Nullable Path caFile) throws IOException {
    HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    if (caFile != null) {
      try {
        builder.sslContext(
            new SSLUtil(new PEMFileTrustManager(caFile.toFile())).createSSLContext());
      } catch (GeneralSecurityException e) {
        throw new IOException(e.getMessage(), e);
      }
    }
    http = builder.build();
  }

  /** Counts from now. It reads twice, since the first reading connects and so takes long. */
  public void begin(List<URI> consoles) throws IOException {
    read(consoles);
    if (latest.isEmpty()) {
      throw new IOException("no server gave its metrics: " + silent.entrySet().iterator().next());
    }
    var _ = take(consoles);
  }

  /** What was counted since the last call, or since {@link #begin}. */
  public Traffic take(List<URI> consoles) {
    read(consoles);
    Traffic taken = sum.endedAfter(Clock.secondsSince(began), consoles.size(), silent);
    sum = new Traffic();
    began = Instant.now();
    return taken;
  }

  public void read(List<URI> consoles) {
    record Answer(URI console, Optional<Scrape> scrape, String problem) {}
    List<Answer> answers =
        Parallel.map(
            consoles,
            console -> {
              var request = HttpRequest.newBuilder(console.resolve("/metrics")).timeout(PATIENCE);
              try {
                String text = http.send(request.build(), BodyHandlers.ofString()).body();
                return new Answer(console, Scrape.parse(text), "its metrics name no run");
              } catch (IOException e) {
                return new Answer(console, Optional.empty(), e.toString());
              }
            });
    silent.clear();
    for (Answer answer : answers) {
      answer
          .scrape()
          .ifPresentOrElse(
              now -> count(latest.put(answer.console(), now), now),
              () -> silent.put(answer.console(), answer.problem()));
    }
  }

  @Override
  public void close() {
    http.shutdownNow();
  }

  private void count(@Nullable Scrape before, Scrape now) {
    if (before != null && before.run().equals(now.run())) {
      sum.add(before, now);
    } else if (before != null || now.value("uptime_seconds") <= Clock.secondsSince(began)) {
      sum.addNewRun(now);
    }
  }
}
