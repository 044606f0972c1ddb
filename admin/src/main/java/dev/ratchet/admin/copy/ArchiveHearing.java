package dev.ratchet.admin.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.admin.api.Member;
import dev.ratchet.admin.api.Messages.Note;
import dev.ratchet.admin.http.AdminRequest;
import dev.ratchet.admin.http.HttpRefusal;
import dev.ratchet.admin.status.Replicas;
import dev.ratchet.archive.wire.Envelope;
import dev.ratchet.archive.wire.Presence;
import dev.ratchet.peer.trust.ClusterSecret;
import dev.ratchet.peer.trust.Keyring;
import dev.ratchet.peer.trust.SecretParcel;
import dev.ratchet.peer.trust.SecretPlea;
import dev.ratchet.peer.trust.ServerKey;
import dev.ratchet.replication.join.Testimony;
import dev.ratchet.replication.record.Position;
import dev.ratchet.server.Server;
import java.io.IOException;
import java.security.MessageDigest;
import java.security.cert.CertificateException;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;

/** What a server says to the archive as a witness. It works at the gate. */
public record ArchiveHearing(Server server, Replicas replicas) {
  private static final Set<String> ROUTES =
      Set.of("POST /api/archive/compare", "POST /api/archive/testimony");

  /**
   * For an archive that acts as a person, since a closed server can check no password. It opens
   * only the two routes here, and ends with the cluster secret that it is made from.
   */
  public Note pass() {
    return new Note(passOf(server.secret().current().inUse()));
  }

  public boolean admits(AdminRequest request) {
    byte[] shown = request.bearerToken().getBytes(UTF_8);
    return ROUTES.contains(request.route())
        && server.secret().current().secrets().stream()
            .anyMatch(secret -> MessageDigest.isEqual(shown, passOf(secret).getBytes(UTF_8)));
  }

  private static String passOf(ClusterSecret secret) {
    return HexFormat.of().formatHex(secret.sign("ratchet-archive-pass/1"));
  }

  /**
   * Anyone may ask for the secret that a removal has made. Only an archive that it names can open
   * the answer, and only with the former secret.
   */
  public Envelope grant(AdminRequest request) throws IOException {
    Keyring held = server.secret().current();
    try {
      if (SecretPlea.in(request.body(Envelope.class).open().bytes()).orElse(null)
              instanceof SecretPlea plea
          && plea.address().startsWith(SecretPlea.ARCHIVE)
          && !held.accepts(plea.held())
          && held.follows(plea.held())
          && held.entitled().test(plea.address())) {
        String key = plea.address().substring(SecretPlea.ARCHIVE.length());
        byte[] parcel = SecretParcel.seal(held, ServerKey.generate(), key, plea.held());
        return Envelope.of(out -> out.bytes(parcel));
      }
    } catch (CertificateException e) {
      throw new IllegalArgumentException("the request names no secret", e);
    }
    throw new HttpRefusal(403, "this server has no newer secret for that archive");
  }

  public Object answer(AdminRequest request) {
    return request.path().endsWith("/compare") ? compare(request) : hear(request);
  }

  private Envelope compare(AdminRequest request) {
    List<Position> heads = request.body(Envelope.class).open().list(Position::read);
    return Envelope.of(
        new Presence(
                Replicas.await(server.ask(replica -> replica.archive().compare(heads))),
                replicas.members().stream().map(Member::adminUrl).toList())
            ::write);
  }

  private Note hear(AdminRequest request) {
    Testimony testimony = Testimony.read(request.body(Envelope.class).open());
    return Replicas.await(
        server.ask(replica -> {
          replica.archive().hear(testimony);
          return new Note("Noted.");
        }));
  }
}
