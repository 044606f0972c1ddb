package dev.ratchet.ldif;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.ratchet.fuzz.Parser;
import dev.ratchet.interop.ldif.BlockReader;
import dev.ratchet.interop.ldif.LdifException;
import dev.ratchet.interop.ldif.LdifParser;
import dev.ratchet.interop.ldif.LdifRecord;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** LDIF. Where a file is cut into blocks makes no difference to what is read from it. */
public final class LdifFileParser implements Parser {
  @Override
  public List<byte[]> samples() {
    return Parser.utf8(
        "version: 1\n\n# a\n b\ndn: dc=x\ndc: x\n\ndn:: Y249w6ksZGM9eA==\ncn;lang-fr:: w6k=\nsn: a\n b \n",
        "\uFEFFdn: cn=a,dc=x\r\nchangetype: modify\r\nadd: sn\r\nsn: \u00e9\r\n-\r\n\r\ndn: dc=y\r\nl:\r\n",
        "dn: dc=x\ndc: x\n\nsearch: 2\nresult: 0 Success\n");
  }

  /** A value's URL would have a file of this machine read. */
  static boolean mayNameAFile(byte[] input) {
    return new String(input, ISO_8859_1).indexOf('<') >= 0;
  }

  @Override
  public boolean accepts(byte[] input) throws IOException {
    if (mayNameAFile(input)) {
      return false;
    }
    List<String> whole = read(input, input.length + 1);
    Parser.require(Objects.equals(whole, read(input, 256)), "blocks change what a file says");
    Parser.require(
        input.length > 1024 || Objects.equals(whole, read(input, 8)),
        "small blocks change what a file says");
    return whole != null;
  }

  /** Null if the file is refused. */
  private static @Nullable List<String> read(byte[] input, int blockBytes) throws IOException {
    List<String> lines = new ArrayList<>();
    try (BlockReader blocks = new BlockReader(new ByteArrayInputStream(input), blockBytes)) {
      for (var block = blocks.next(); block != null; block = blocks.next()) {
        LdifParser parser = new LdifParser(block);
        for (LdifRecord record = parser.next(); record != null; record = parser.next()) {
          lines.add(record.line() + " " + record.dn());
          for (LdifRecord.Field field : record.fields()) {
            lines.add(
                field.line() + " " + field.name() + ":" + new String(field.value(), ISO_8859_1));
          }
        }
      }
      return lines;
    } catch (LdifException refused) {
      return null;
    }
  }
}
