package dev.ratchet.readonly.source;

import dev.ratchet.model.RunId;
import dev.ratchet.peer.trust.ServerCertificate;
import dev.ratchet.readonly.link.Waits;
import dev.ratchet.replication.identity.WholeRestore;
import dev.ratchet.server.Server;
import java.io.IOException;
import java.time.Duration;
import java.util.UUID;

/**
 * Tells a cluster's own enrolments from those that a fork has brought along, keys and all. It must
 * serve only the first kind. An import drops the keys.
 */
record OwnEnrolments(UUID cluster, boolean isFork) {
  /** Up to format 4, a source's certificate has only this for its name. */
  private static final String SOURCE = "Ratchet source";

  private static final Duration PATIENCE = Duration.ofSeconds(5);

  static OwnEnrolments of(Server server) throws IOException {
    UUID cluster = server.secret().clusterId();
    RunId fork = WholeRestore.originOfFork(cluster);
    return Waits.on(
        server.ask(replica -> new OwnEnrolments(cluster, replica.vector().head(fork) > 0)),
        PATIENCE);
  }

  static ServerCertificate newSourceKey(UUID cluster) {
    return ServerCertificate.selfSigned(SOURCE + " " + cluster);
  }

  boolean include(Enrolment enrolment) {
    String name =
        ServerCertificate.parse(enrolment.sourceKey())
            .certificate()
            .getSubjectX500Principal()
            .getName();
    return name.equals("CN=" + SOURCE) ? !isFork : name.equals("CN=" + SOURCE + " " + cluster);
  }
}
