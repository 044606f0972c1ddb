package dev.ratchet.readonly.link;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.peer.trust.ServerCertificate;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What a read-only server has in place of the cluster secret.
 *
 * @param own the certificate that it shows, and its key
 * @param source the certificate that full servers show it, as PEM. Only they have its key.
 */
public record Credential(Label label, ServerCertificate own, String source) {
  public static final String FILE_NAME = "read-only.pem";

  private static final Pattern LAYOUT =
      Pattern.compile("name: (\\S+)\\s+entry: (\\d{1,19})\\s+(.*)source:\\s+(.*)", Pattern.DOTALL);

  /**
   * Says which enrolment a credential belongs to. It is sent before TLS begins.
   *
   * @param entryId finds an enrolment that is deleted, as the name finds one that was written anew
   */
  public record Label(String name, long entryId) {
    public static Label decode(byte[] bytes) {
      return read(new ByteReader(bytes));
    }

    static Label read(ByteReader in) {
      return new Label(in.text(), in.varLong());
    }

    byte[] encode() {
      return new ByteWriter().text(name).varLong(entryId).toArray();
    }
  }

  /** Whether these credentials make their server a read-only one. */
  public static boolean isIn(Path credentials) {
    return Files.exists(credentials.resolve(FILE_NAME));
  }

  public static Credential load(Path credentials) throws IOException {
    Path file = credentials.resolve(FILE_NAME);
    Matcher parts = LAYOUT.matcher(new String(Files.readAllBytes(file), UTF_8));
    try {
      if (!parts.matches()) {
        throw new IllegalArgumentException("a part is missing");
      }
      Credential credential =
          new Credential(
              new Label(parts.group(1), Long.parseLong(parts.group(2))),
              ServerCertificate.parse(parts.group(3)),
              parts.group(4));
      ReferenceCountUtil.release(LinkTls.ofFollower(credential));
      return credential;
    } catch (IllegalArgumentException e) {
      throw new IOException(
          file + " is not as 'ratchet read-only add' wrote it: " + e.getMessage(), e);
    }
  }

  public String text() {
    return "name: %s\nentry: %s\n%ssource:\n%s"
        .formatted(label.name, label.entryId, own.pem(), source);
  }
}
