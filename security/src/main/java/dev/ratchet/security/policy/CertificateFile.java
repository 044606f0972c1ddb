package dev.ratchet.security.policy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.bouncycastle.asn1.ASN1InputStream;
import org.bouncycastle.asn1.ASN1Primitive;
import org.bouncycastle.util.encoders.Base64;

/**
 * A file of certificates or revocation lists, as PEM or DER, with any remarks around them. The
 * JDK's reader stops without an error at a broken one that follows a good one.
 */
public final class CertificateFile {
  private static final byte SEQUENCE = 0x30;
  private static final Pattern BLOCK =
      Pattern.compile("-----BEGIN ([^-]++)-----([^-]*+)-----END \\1-----");

  /** What no remark has: a piece of a block's first or last line, or the tags of DER. */
  private static final Pattern REMNANT =
      Pattern.compile("-----(BEG|END)|(?m:^)(-{1,5}|-----BE?)\\z|[\\x01-\\x06]");

  /** With this OpenSSL starts the description that it puts before a list's block. */
  private static final String HEADING = "Certificate Revocation List (CRL):";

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
      int at = readDer(file, 0, visitor);
      String text = new String(file, ISO_8859_1);
      boolean whole = true;
      for (Matcher block = BLOCK.matcher(text); block.find(at); ) {
        byte[] der = Base64.decode(block.group(2));
        whole &= readDer(der, 0, visitor) == der.length;
        whole &= !REMNANT.matcher(text).region(at, block.start()).find();
        at = readDer(file, block.end(), visitor);
      }
      String rest = text.substring(at);
      return whole && at > 0 && !REMNANT.matcher(rest).find() && !rest.contains(HEADING);
    } catch (IOException | RuntimeException malformed) {
      return false;
    }
  }

  /** Visits the items that start there, after any white space, and gives the end of the last. */
  private static int readDer(byte[] bytes, int start, Consumer<ASN1Primitive> visitor)
      throws IOException {
    int end = start;
    for (int at = start; at < bytes.length; ) {
      if (Character.isWhitespace(bytes[at])) {
        at++;
      } else if (startsItem(bytes, at)) {
        ByteArrayInputStream rest = new ByteArrayInputStream(bytes, at, bytes.length - at);
        try (ASN1InputStream in = new ASN1InputStream(rest, bytes.length - at, true)) {
          visitor.accept(in.readObject());
        }
        at = bytes.length - rest.available();
        end = at;
      } else {
        break;
      }
    }
    return end;
  }

  /** A sequence's tag is also the digit 0, with which a remark may start, as in a date. */
  private static boolean startsItem(byte[] bytes, int at) {
    return bytes[at] == SEQUENCE
        && (at + 1 == bytes.length || Byte.toUnsignedInt(bytes[at + 1]) > '9');
  }
}
