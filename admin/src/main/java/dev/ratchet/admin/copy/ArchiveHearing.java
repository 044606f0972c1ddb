package dev.ratchet.admin.copy;

import dev.ratchet.admin.api.Member;
import dev.ratchet.admin.api.Messages.Note;
import dev.ratchet.admin.http.AdminRequest;
import dev.ratchet.admin.status.Replicas;
import dev.ratchet.archive.wire.Envelope;
import dev.ratchet.archive.wire.Presence;
import dev.ratchet.replication.join.Testimony;
import dev.ratchet.replication.record.Position;
import dev.ratchet.server.Server;
import java.util.List;

/** What a server says to the archive as a witness. It works at the gate. */
public record ArchiveHearing(Server server, Replicas replicas) {
  public Envelope compare(AdminRequest request) {
    List<Position> heads = request.body(Envelope.class).open().list(Position::read);
    return Envelope.of(
        new Presence(
                Replicas.await(server.ask(replica -> replica.archive().compare(heads))),
                replicas.members().stream().map(Member::adminUrl).toList())
            ::write);
  }

  public Note hear(AdminRequest request) {
    Testimony testimony = Testimony.read(request.body(Envelope.class).open());
    return Replicas.await(
        server.ask(replica -> {
          replica.archive().hear(testimony);
          return new Note("Noted.");
        }));
  }
}
