package dev.ratchet.admin.status;

import dev.ratchet.admin.api.Messages.Note;
import dev.ratchet.admin.api.Safeguards;
import dev.ratchet.replication.Replica;
import dev.ratchet.replication.identity.WholeRestore;
import dev.ratchet.server.SecretHolders;

/** The {@link Safeguards}, which replicate as marks, so that no revert forgets them. */
public record SafeguardMarks(Replicas replicas) {
  public Safeguards read() {
    return replicas.ask(replica -> {
      SecretHolders holders = replicas.server.secretHolders(replica);
      return new Safeguards(
          replica.ledger().roster().marks().get(backup()),
          holders.revertsNeedSecretBefore(),
          holders.clonesNeedSecretBefore(),
          WholeRestore.lastMillis(replica.ledger()));
    });
  }

  public Note noteBackup() {
    replicas.requirePastGate();
    return replicas.ask(replica -> {
      noteBackup(replica, replica.timeMillis());
      return new Note("Noted.");
    });
  }

  /** On the replica's thread. */
  public void noteBackup(Replica replica, long millis) {
    replica.operator().mark(backup(), millis);
  }

  /** A fork keeps the marks, but not the backups. */
  private String backup() {
    return "backup " + replicas.server.secret().clusterId();
  }
}
