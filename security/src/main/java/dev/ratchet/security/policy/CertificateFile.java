package dev.ratchet.security.policy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.StringReader;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.bouncycastle.asn1.ASN1InputStream;
import org.bouncycastle.asn1.ASN1Primitive;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemReader;

/**
 * A file of certificates or revocation lists, as PEM or DER. The JDK's reader stops without an
 * error at a broken one that follows a good one.
 */
public final class CertificateFile {
  private static final byte SEQUENCE = 0x30;
  private static final Pattern END = Pattern.compile("-----END ");

  private CertificateFile() {}

  public static boolean isWhole(byte[] file) {
    return read(file, _ -> {});
  }

  /**
   * Visits each item, whose sequences are parsed only as they are read. False if the file has none,
   * or is cut short, or the visitor throws.
   */
  static boolean read(byte[] file, Consumer<ASN1Primitive> visitor) {
    try {
      if (file.length > 0 && file[0] == SEQUENCE) {
        readDer(file, visitor);
        return true;
      }
      return readPem(new String(file, ISO_8859_1).stripTrailing(), visitor);
    } catch (IOException | RuntimeException malformed) {
      return false;
    }
  }

  /** To a reader, a block whose first line is cut short is only a comment. */
  private static boolean readPem(String text, Consumer<ASN1Primitive> visitor) throws IOException {
    int blocks = 0;
    String lastLine = "";
    try (PemReader reader = new PemReader(new StringReader(text))) {
      while (reader.readPemObject() instanceof PemObject block) {
        readDer(block.getContent(), visitor);
        lastLine = END.pattern() + block.getType() + "-----";
        blocks++;
      }
    }
    return blocks > 0 && text.endsWith(lastLine) && END.matcher(text).results().count() == blocks;
  }

  private static void readDer(byte[] der, Consumer<ASN1Primitive> visitor) throws IOException {
    try (ASN1InputStream in = new ASN1InputStream(der, true)) {
      while (in.readObject() instanceof ASN1Primitive item) {
        visitor.accept(item);
      }
    }
  }
}
