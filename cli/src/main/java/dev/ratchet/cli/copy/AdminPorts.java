package dev.ratchet.cli.copy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.ratchet.admin.api.Member;
import dev.ratchet.admin.api.Messages.Note;
import dev.ratchet.admin.client.AdminClient;
import dev.ratchet.admin.client.ArchivePlea;
import dev.ratchet.admin.client.Proof;
import dev.ratchet.archive.follow.Servers;
import dev.ratchet.archive.wire.Envelope;
import dev.ratchet.archive.wire.News;
import dev.ratchet.archive.wire.Presence;
import dev.ratchet.archive.wire.Standing;
import dev.ratchet.cli.connect.ClusterOptions;
import dev.ratchet.model.ByteReader;
import dev.ratchet.peer.trust.Keyring;
import dev.ratchet.peer.trust.ServerKey;
import dev.ratchet.platform.PrivateFiles;
import dev.ratchet.replication.join.Testimony;
import dev.ratchet.replication.record.Position;
import dev.ratchet.server.config.ConfigException;
import dev.ratchet.server.setup.Credentials;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** An archive's way to the servers. */
final class AdminPorts implements Servers {
  private final ClusterOptions options;
  private final Optional<String> cluster;
  private final Path passFile;
  private final @Nullable ServerKey key;
  private volatile String pass;
  private volatile ClusterOptions.Connection connection;

  private interface Call<T> {
    T make(AdminClient client) throws IOException;
  }

  AdminPorts(ClusterOptions options, Path folder) throws IOException {
    this.options = options;
    connection = options.connect();
    cluster = askForCluster();
    key = options.hasOwnSecret() ? ownKey() : null;
    passFile = folder.resolve("witness.pass");
    pass = Files.exists(passFile) ? Files.readString(passFile, ISO_8859_1).strip() : "";
  }

  private @Nullable ServerKey ownKey() {
    try {
      return ServerKey.ofArchive(connection.credentials());
    } catch (IOException e) {
      System.err.println(
          "After a removal, copy the new secret here: the archive cannot keep a key of its own ("
              + e.getMessage()
              + ").");
      return null;
    }
  }

  /** A person cannot sign in while all servers are closed, and they may be waiting for this. */
  private Optional<String> askForCluster() throws IOException {
    try {
      return Optional.of(options.clusterId(connection));
    } catch (IOException e) {
      if (!options.actsAsPerson() || options.refusal().isPresent()) {
        throw e;
      }
      return Optional.empty();
    }
  }

  @Override
  public Optional<String> cluster() {
    return cluster;
  }

  @Override
  public List<String> contacts() {
    return connection.known().stream().map(Member::adminUrl).toList();
  }

  @Override
  public Standing standing(String url, Standing.Question question) throws IOException {
    boolean reports = options.actsAsPerson() && question.inStepMillis() > 0;
    String path =
        "archive/standing"
            + (reports && renewPass(url)
                ? "?pass=yes"
                : key == null ? "" : "?key=" + AdminClient.encode(key.publicKey()));
    return Standing.read(ask(url, path, Envelope.of(question::write)));
  }

  /** Returns whether the folder has the pass of that server's secret. */
  private boolean renewPass(String url) throws IOException {
    try {
      String given = call(url, client -> client.ask(url, "archive/pass", Note.class)).message();
      if (!given.equals(pass)) {
        PrivateFiles.replace(passFile, given);
        pass = given;
      }
      return true;
    } catch (Proof.Refused e) {
      if (!e.isUnknownRoute()) {
        throw e;
      }
      return false;
    }
  }

  @Override
  public News changes(String url, News.Question question) throws IOException {
    return News.read(ask(url, "archive/changes", Envelope.of(question::write)));
  }

  @Override
  public Presence compare(String url, List<Position> heads) throws IOException {
    Envelope question = Envelope.of(out -> out.list(heads, Position::write));
    return Presence.read(
        call(
                url,
                client ->
                    client.showing(pass).ask(url, "archive/compare", question, Envelope.class))
            .open());
  }

  @Override
  public void testify(String url, Testimony testimony) throws IOException {
    var _ =
        call(
            url,
            client ->
                client
                    .showing(pass)
                    .ask(url, "archive/testimony", Envelope.of(testimony::write), Note.class));
  }

  @Override
  public InputStream backup(String url) throws IOException {
    return call(url, client -> client.download(url, "backup?history=yes").body());
  }

  private ByteReader ask(String url, String path, Envelope question) throws IOException {
    return call(url, client -> client.ask(url, path, question, Envelope.class)).open();
  }

  private synchronized ClusterOptions.Connection reconnect() throws IOException {
    return options.connect();
  }

  private void askForNewSecret(String url, ServerKey own) throws IOException {
    Path credentials = connection.credentials();
    Keyring held = Credentials.load(credentials);
    Keyring next = new ArchivePlea(held, own).make(connection.client(), url);
    synchronized (this) {
      // An operator or another thread may have brought a later one meanwhile.
      if (Credentials.load(credentials).pem().equals(held.pem())) {
        Credentials.replace(credentials, next);
        connection = reconnect();
      }
    }
  }

  /** A failure may come from a rotation of the secret, so it then looks for a newer one. */
  private <T> T call(String url, Call<T> call) throws IOException {
    try {
      return call.make(connection.client());
    } catch (IOException e) {
      try {
        connection = reconnect();
        if (key != null && (e instanceof Proof.Refused || e.getCause() instanceof SSLException)) {
          askForNewSecret(url, key);
        }
      } catch (IOException | ConfigException meanwhile) {
        e.addSuppressed(meanwhile);
      }
      throw e;
    }
  }
}
