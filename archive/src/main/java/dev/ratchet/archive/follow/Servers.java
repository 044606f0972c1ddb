package dev.ratchet.archive.follow;

import dev.ratchet.archive.wire.News;
import dev.ratchet.archive.wire.Presence;
import dev.ratchet.archive.wire.Standing;
import dev.ratchet.replication.join.Testimony;
import dev.ratchet.replication.record.Position;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;

/** The way to the cluster's admin ports. Safe for any thread. */
public interface Servers {
  /** The cluster's ID, if that is known before any server has answered. */
  Optional<String> cluster();

  /** Those to ask while none has named the others. */
  List<String> contacts();

  Standing standing(String url, Standing.Question question) throws IOException;

  News changes(String url, News.Question question) throws IOException;

  Presence compare(String url, List<Position> heads) throws IOException;

  void testify(String url, Testimony testimony) throws IOException;

  /**
   * Returns once the server has fixed the backup's content. It has the history, if the server does.
   */
  InputStream backup(String url) throws IOException;
}
