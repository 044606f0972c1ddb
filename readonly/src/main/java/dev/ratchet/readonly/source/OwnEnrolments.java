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
 * Tells a cluster's own enrolments from those that a fork or an export has brought along, keys and
 * all. It must serve only the first kind.
 */
record OwnEnrolments(UUID cluster, boolean isFork, long epoch) {
  /** Up to format 4, a source's certificate has only this for its name. */
  private static final String SOURCE = "Ratchet source";

  private static final Duration PATIENCE = Duration.ofSeconds(5);

  static OwnEnrolments of(Server server) throws IOException {
    UUID cluster = server.secret().clusterId();
    RunId fork = WholeRestore.originOfFork(cluster);
    return Waits.on(
        server.ask(replica ->
            new OwnEnrolments(cluster, replica.vector().head(fork) > 0, replica.ledger().epoch())),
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
    return name.equals("CN=" + SOURCE)
        ? !isFork && !enrolment.imported()
        : name.equals("CN=" + SOURCE + " " + cluster);
  }
}
