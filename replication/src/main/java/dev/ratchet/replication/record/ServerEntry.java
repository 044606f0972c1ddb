package dev.ratchet.replication.record;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import java.util.List;
import java.util.UUID;

/**
 * A server's replicated description. Only that server writes it.
 *
 * @param details text that the core only carries, such as the server's client URLs
 * @param version the witness list's plain counter
 * @param reason why the invocation ID last changed
 */
public record ServerEntry(
    String address,
    String site,
    String details,
    long version,
    List<String> witnesses,
    UUID invocationId,
    String reason,
    long identityChangedMillis,
    long joinedMillis,
    boolean cloned)
    implements Control {

  static ServerEntry read(ByteReader in) {
    return new ServerEntry(
        in.text(),
        in.text(),
        in.text(),
        in.varLong(),
        in.texts(),
        Uuids.read(in),
        in.text(),
        in.varLong(),
        in.varLong(),
        in.flag());
  }

  void write(ByteWriter out) {
    out.text(address).text(site).text(details).varLong(version).texts(witnesses);
    Uuids.write(invocationId, out);
    out.text(reason).varLong(identityChangedMillis).varLong(joinedMillis).flag(cloned);
  }
}
