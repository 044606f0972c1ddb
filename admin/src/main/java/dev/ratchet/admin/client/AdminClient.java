package dev.ratchet.admin.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import dev.ratchet.admin.api.ClusterAccess;
import dev.ratchet.admin.api.Invocation;
import dev.ratchet.admin.api.Messages.Note;
import dev.ratchet.admin.api.Messages.Positions;
import dev.ratchet.peer.trust.Keyring;
import dev.ratchet.platform.Json;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Calls servers' admin interfaces, as a holder of the cluster secret or as a person. Safe for many
 * threads.
 */
public final class AdminClient {
  /** For requests that do real work. A status has the shorter limit given to the constructor. */
  private static final Duration WORK_LIMIT = Duration.ofMinutes(5);

  private final Proof proof;
  private final Duration patience;
  private final Invocation command;
  private final Consumer<String> warnings;
  private @Nullable Duration longestSilence;
  private final AtomicBoolean warned = new AtomicBoolean();

  /** The servers that know of this command, by their URLs without a fragment. */
  private Set<URI> told = ConcurrentHashMap.newKeySet();

  private AtomicReference<String> lastToAnswer = new AtomicReference<>("");

  public AdminClient(Supplier<Keyring> keyring, Duration patience) {
    this(new SecretProof(keyring), patience, _ -> {}, Invocation.NONE);
  }

  /** {@code warnings} hears once that a server has saved writes in its own site only. */
  public AdminClient(
      Proof proof, Duration patience, Consumer<String> warnings, Invocation command) {
    this.proof = proof;
    this.patience = patience;
    this.warnings = warnings;
    this.command = command;
  }

  /**
   * A client that keeps asking a server whether it is there, while it waits for its work. It gives
   * up on one that has answered nothing for that long.
   */
  public AdminClient bearingSilenceFor(Duration longest) {
    AdminClient watchful = with(proof);
    watchful.longestSilence = longest;
    return watchful;
  }

  /** A client of the same command, with these secrets. */
  public AdminClient holding(Supplier<Keyring> keyring) {
    return with(new SecretProof(keyring));
  }

  /** If it acts as a person, a client that shows the archive's pass instead. */
  public AdminClient showing(String pass) {
    return proof instanceof PersonProof person ? with(new PassProof(person, pass)) : this;
  }

  public AdminClient with(Proof other) {
    AdminClient copy = new AdminClient(other, patience, warnings, command);
    copy.told = told;
    copy.lastToAnswer = lastToAnswer;
    return copy;
  }

  /** Why the person's sign-in was refused, if it was. */
  public Optional<String> refusal() {
    return proof instanceof PersonProof person ? person.refusal() : Optional.empty();
  }

  /** Has the server that answered last audit that the command has failed, if any has answered. */
  public void reportFailure() throws IOException {
    String url = Objects.requireNonNull(lastToAnswer.get());
    if (!url.isEmpty()) {
      var _ = ask(url, "command/failed", "", Note.class);
    }
  }

  public static String encode(String parameter) {
    return URLEncoder.encode(parameter, UTF_8);
  }

  /** A question that a live server answers at once. */
  public <T> T ask(String url, String path, Class<T> answer) throws IOException {
    return ask(url, path, null, answer);
  }

  /** The same, as a POST if there is a body. */
  public <T> T ask(String url, String path, @Nullable Object body, Class<T> answer)
      throws IOException {
    try (InputStream in = open(url, path, body, patience).getInputStream()) {
      return Json.read(answer, in.readAllBytes());
    }
  }

  public <T> T get(String url, String path, Class<T> answer) throws IOException {
    return Json.read(answer, bytes(url, path, null));
  }

  public <T> T post(String url, String path, Object body, Class<T> answer) throws IOException {
    return Json.read(answer, bytes(url, path, body));
  }

  /** A POST if there is a body, else a GET. */
  public byte[] bytes(String url, String path, @Nullable Object body) throws IOException {
    return longestSilence == null
        ? work(url, path, body)
        : Vigil.keep(
            () -> work(url, path, body),
            () -> ask(url, "position", Positions.class),
            longestSilence);
  }

  private byte[] work(String url, String path, @Nullable Object body) throws IOException {
    try (InputStream in = open(url, path, body, WORK_LIMIT).getInputStream()) {
      return in.readAllBytes();
    }
  }

  /**
   * A long answer. Reading it fails, rather than ends, if the server stops part of the way.
   *
   * @param lackingSites the sites whose writes it may lack, if it is a backup or an export
   */
  public record Download(InputStream body, List<String> lackingSites) {}

  public Download download(String url, String path) throws IOException {
    return download(url, path, null);
  }

  /** A POST if there is a body. */
  public Download download(String url, String path, @Nullable Object body) throws IOException {
    HttpURLConnection connection = open(url, path, body, WORK_LIMIT);
    InputStream in =
        new FilterInputStream(connection.getInputStream()) {
          @Override
          public int read(byte[] buffer, int offset, int length) throws IOException {
            try {
              return super.read(buffer, offset, length);
            } catch (IOException e) {
              throw new IOException(
                  "%s stopped part of the way (%s); see its log".formatted(url, e.getMessage()), e);
            }
          }
        };
    return new Download(
        ClusterAccess.ZSTD.equals(connection.getContentType())
            ? new ZstdInputStreamNoFinalizer(in)
            : in,
        connection
            .getHeaderFields()
            .getOrDefault(ClusterAccess.LACKING_SITE_HEADER, List.of())
            .stream()
            .map(site -> URLDecoder.decode(site, UTF_8))
            .toList());
  }

  private HttpURLConnection open(String url, String path, @Nullable Object body, Duration limit)
      throws IOException {
    if (!url.matches("https?://[^/]+/?(#.+)?")) {
      throw new IOException("'" + url + "' is not an admin URL, such as https://ldap1:7390");
    }
    return proof.open(
        URI.create(url).resolve("/api/" + path),
        connection -> send(connection, url, body, limit),
        (connection, own) -> send(connection, url, own, patience));
  }

  private HttpURLConnection send(
      HttpURLConnection connection, String url, @Nullable Object body, Duration limit)
      throws IOException {
    connection.setInstanceFollowRedirects(false);
    connection.setConnectTimeout((int) patience.toMillis());
    connection.setReadTimeout((int) limit.toMillis());
    connection.setRequestProperty(ClusterAccess.OPERATOR_HEADER, encode(command.operator()));
    connection.setRequestProperty(ClusterAccess.COMMAND_HEADER, encode(command.words()));
    URI server = URI.create(url).resolve("/");
    if (!command.equals(Invocation.NONE) && !told.contains(server)) {
      connection.setRequestProperty(
          ClusterAccess.BEGINS_HEADER, command.unattended() ? ClusterAccess.UNATTENDED : "yes");
    }
    if (URI.create(url).getRawFragment() instanceof String readOnly) {
      connection.setRequestProperty(ClusterAccess.READ_ONLY_HEADER, readOnly);
    }
    connection.setRequestProperty("Accept", ClusterAccess.ZSTD + ", */*");
    int code;
    try {
      if (body != null) {
        byte[] json = Json.write(body);
        connection.setDoOutput(true);
        connection.setFixedLengthStreamingMode(json.length); // Also stops a silent second attempt.
        try (OutputStream out = connection.getOutputStream()) {
          out.write(json);
        }
      }
      code = connection.getResponseCode();
    } catch (IOException e) {
      throw new IOException(
          url + ": " + Objects.requireNonNullElse(e.getMessage(), e.toString()), e);
    }
    if (connection.getHeaderField(ClusterAccess.SAVED_ALONE_HEADER) != null
        && !warned.getAndSet(true)) {
      warnings.accept(
          "Saved alone: this site is cut off, and no other site holds these writes yet.");
    }
    if (code == HttpURLConnection.HTTP_OK) {
      told.add(server);
      lastToAnswer.set(server.toString());
      return connection;
    }
    try (InputStream error = connection.getErrorStream()) {
      boolean ours = error != null && "application/json".equals(connection.getContentType());
      throw new Proof.Refused(
          code,
          ours ? Json.read(Note.class, error.readAllBytes()).message() : url + ": HTTP " + code);
    }
  }
}
