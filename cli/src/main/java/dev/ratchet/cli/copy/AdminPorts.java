package dev.ratchet.cli.copy;

import dev.ratchet.admin.api.Member;
import dev.ratchet.admin.api.Messages.Note;
import dev.ratchet.admin.client.AdminClient;
import dev.ratchet.archive.follow.Servers;
import dev.ratchet.archive.wire.Envelope;
import dev.ratchet.archive.wire.News;
import dev.ratchet.archive.wire.Presence;
import dev.ratchet.archive.wire.Standing;
import dev.ratchet.cli.connect.ClusterOptions;
import dev.ratchet.model.ByteReader;
import dev.ratchet.replication.join.Testimony;
import dev.ratchet.replication.record.Position;
import dev.ratchet.server.config.ConfigException;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;

/** An archive's way to the servers. */
final class AdminPorts implements Servers {
  private final ClusterOptions options;
  private final String cluster;
  private volatile ClusterOptions.Connection connection;

  private interface Call<T> {
    T make(AdminClient client) throws IOException;
  }

  AdminPorts(ClusterOptions options) throws IOException {
    this.options = options;
    connection = options.connect();
    cluster = options.clusterId(connection);
  }

  @Override
  public String cluster() {
    return cluster;
  }

  @Override
  public List<String> contacts() {
    return connection.known().stream().map(Member::adminUrl).toList();
  }

  @Override
  public Standing standing(String url, Standing.Question question) throws IOException {
    return Standing.read(ask(url, "archive/standing", Envelope.of(question::write)));
  }

  @Override
  public News changes(String url, News.Question question) throws IOException {
    return News.read(ask(url, "archive/changes", Envelope.of(question::write)));
  }

  @Override
  public Presence compare(String url, List<Position> heads) throws IOException {
    return Presence.read(
        ask(url, "archive/compare", Envelope.of(out -> out.list(heads, Position::write))));
  }

  @Override
  public void testify(String url, Testimony testimony) throws IOException {
    var _ =
        call(client ->
            client.ask(url, "archive/testimony", Envelope.of(testimony::write), Note.class));
  }

  @Override
  public InputStream backup(String url) throws IOException {
    return call(client -> client.download(url, "backup?history=yes").body());
  }

  private ByteReader ask(String url, String path, Envelope question) throws IOException {
    return call(client -> client.ask(url, path, question, Envelope.class)).open();
  }

  private synchronized ClusterOptions.Connection reconnect() throws IOException {
    return options.connect();
  }

  /** A failure may come from a rotation of the secret, so the credentials are then read again. */
  private <T> T call(Call<T> call) throws IOException {
    try {
      return call.make(connection.client());
    } catch (IOException e) {
      try {
        connection = reconnect();
      } catch (IOException | ConfigException meanwhile) {
        e.addSuppressed(meanwhile);
      }
      throw e;
    }
  }
}
