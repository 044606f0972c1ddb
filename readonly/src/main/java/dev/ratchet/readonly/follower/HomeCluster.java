package dev.ratchet.readonly.follower;

import dev.ratchet.disk.ReadOnlyDirectory;
import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.Format;
import dev.ratchet.readonly.link.Messages;
import java.io.IOException;
import java.nio.file.Path;

/**
 * The cluster that first welcomed this credential. A copy of it that was made at format 4 does not
 * know that it is one, and has the enrolment's keys. Any thread.
 */
final class HomeCluster {
  private final Path file;
  private final String source;
  private String cluster = "";

  /** From format 5 on, all its servers name it. */
  private int format = Format.FOURTH;

  /** What was noted for another {@code source} certificate does not count. */
  HomeCluster(Path file, String source) throws IOException {
    this.file = file;
    this.source = source;
    if (ReadOnlyDirectory.load(file).orElse(null) instanceof ByteReader in
        && in.text().equals(source)) {
      cluster = in.text();
      format = in.varInt();
    }
  }

  synchronized void require(Messages.Welcome welcome) throws IOException {
    if (welcome.cluster().isEmpty() && format < Format.FIFTH) {
      return;
    } else if (!cluster.isEmpty() && !cluster.equals(welcome.cluster())) {
      throw new IOException("it is not of the cluster that this server has followed");
    }
    if (cluster.isEmpty() || format != welcome.clusterFormat()) {
      ReadOnlyDirectory.save(
          file,
          new ByteWriter().text(source).text(welcome.cluster()).varLong(welcome.clusterFormat()));
      cluster = welcome.cluster();
      format = welcome.clusterFormat();
    }
  }
}
