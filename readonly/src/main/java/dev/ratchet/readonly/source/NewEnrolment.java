package dev.ratchet.readonly.source;

import com.unboundid.ldif.LDIFAddChangeRecord;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.peer.trust.ServerCertificate;
import dev.ratchet.readonly.link.Credential;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Types;
import java.io.IOException;
import java.util.List;
import java.util.UUID;

/** The two keys of a read-only server that is being added. */
public final class NewEnrolment {
  private final String name;
  private final Dn dn;
  private final ServerCertificate follower = ServerCertificate.selfSigned("Ratchet follower");
  private final ServerCertificate source;

  public NewEnrolment(String name, UUID cluster) {
    source = OwnEnrolments.newSourceKey(cluster);
    this.name = name;
    dn = Enrolment.dnOf(name);
  }

  public LDIFAddChangeRecord entry(List<String> members) {
    var entry = new com.unboundid.ldap.sdk.Entry(dn.toString());
    entry.addAttribute("objectClass", Enrolment.CLASS);
    entry.addAttribute(Enrolment.CERTIFICATE, ServerCertificate.pem(follower.certificate()));
    entry.addAttribute(Enrolment.SOURCE_KEY, source.pem());
    members.forEach(member -> entry.addAttribute(Types.MEMBER.name(), member));
    return new LDIFAddChangeRecord(entry);
  }

  /** Once the directory shows the entry. */
  public Credential credential(Directory directory) throws IOException {
    if (!(directory.get(dn) instanceof Entry added)) {
      throw new IOException(dn + " was deleted meanwhile");
    }
    return new Credential(
        new Credential.Label(name, added.id()),
        follower,
        ServerCertificate.pem(source.certificate()));
  }
}
