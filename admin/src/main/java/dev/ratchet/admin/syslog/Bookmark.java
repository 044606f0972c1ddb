package dev.ratchet.admin.syslog;

import dev.ratchet.security.audit.AuditReader;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;

/**
 * How far the audit log has been sent.
 *
 * @param lines how many were sent before it, so that a line which is sent again has the same number
 */
record Bookmark(AuditReader.Position position, long lines) {
  /** Empty if there is none, or a power cut has torn it. */
  static Optional<Bookmark> load(Path auditLog) {
    try (DataInputStream in = new DataInputStream(Files.newInputStream(beside(auditLog)))) {
      return Optional.of(
          new Bookmark(new AuditReader.Position(in.readLong(), in.readLong()), in.readLong()));
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  /** It is written in place, which a full disk still allows. */
  void save(Path auditLog) throws IOException {
    ByteBuffer bytes =
        ByteBuffer.allocate(3 * Long.BYTES)
            .putLong(position.head())
            .putLong(position.offset())
            .putLong(lines);
    Files.write(
        beside(auditLog), bytes.array(), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
  }

  private static Path beside(Path auditLog) {
    return Path.of(auditLog + ".sent");
  }
}
