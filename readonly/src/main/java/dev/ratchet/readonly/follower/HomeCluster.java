package dev.ratchet.readonly.follower;

import dev.ratchet.disk.ReadOnlyDirectory;
import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.readonly.link.Messages;
import dev.ratchet.replication.record.Epochs;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * The cluster that first welcomed this credential. A copy of it that was made at format 4 does not
 * know that it is one, and has the enrolment's keys. Any thread.
 */
final class HomeCluster {
  private final Path file;
  private final String source;
  private boolean unsaved;

  /** Without its source's site and list of servers. */
  private Messages.Welcome last = new Messages.Welcome("", List.of(), 0, "", 0, Epochs.NONE, "");

  /** What was noted for another {@code source} certificate does not count. */
  HomeCluster(Path file, String source) throws IOException {
    this.file = file;
    this.source = source;
    if (ReadOnlyDirectory.load(file).orElse(null) instanceof ByteReader in
        && in.text().equals(source)) {
      last = Messages.Welcome.read(in);
    }
  }

  synchronized Messages.Welcome lastWelcome() {
    return last;
  }

  synchronized void require(Messages.Welcome welcome) throws IOException {
    if (!last.cluster().isEmpty() && !last.cluster().equals(welcome.cluster())) {
      throw new IOException("it is not of the cluster that this server has followed");
    }
    var next =
        new Messages.Welcome(
            "",
            List.of(),
            welcome.format(),
            welcome.cluster(),
            welcome.clusterFormat(),
            welcome.epochs(),
            welcome.digestOfProof());
    if (unsaved || !next.equals(last)) {
      last = next;
      unsaved = !ReadOnlyDirectory.trySave(file, new ByteWriter().text(source).raw(next.encode()));
    }
  }
}
