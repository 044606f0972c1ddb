package dev.ratchet.ldif;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.fuzz.Parser;
import dev.ratchet.interop.importing.SchemaFiles;
import dev.ratchet.schema.Schema;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Schema files, and single definitions as clients write them. What is accepted can be published.
 */
public final class SchemaFileParser implements Parser {
  private final Path file = Files.createTempFile("ratchet-fuzz", ".schema");

  public SchemaFileParser() throws IOException {
    file.toFile().deleteOnExit();
  }

  @Override
  public List<byte[]> samples() {
    return Parser.utf8(
        """
        objectidentifier Ward 1.3.6.1.4.1.99999
        # Beds
        attributetype ( Ward:1.1 NAME ( 'bed' 'cot' ) DESC 'a bed' EQUALITY integerMatch
          ORDERING integerOrderingMatch SYNTAX 1.3.6.1.4.1.1466.115.121.1.27{8} SINGLE-VALUE )
        attributetype ( Ward:1.2 NAME 'wing' SUP name X-ORIGIN ( 'a' 'b' ) )
        objectclass ( Ward:2.1 NAME 'patient' SUP ( top $ person ) STRUCTURAL
          MUST bed MAY ( wing $ mail ) )
        """,
        """
        dn: cn={1}ward,cn=schema,cn=config
        olcAttributeTypes: {0}( 1.2.3 NAME 'bed' SUP cn USAGE userApplications )
        olcObjectClasses: {0}( 1.2.4 NAME 'patient' AUXILIARY MAY bed )
        """,
        "( 1.2.3 NAME 'bed' SUP name )\n( 1.2.4 NAME 'patient' SUP top AUXILIARY MAY bed )");
  }

  @Override
  public boolean accepts(byte[] input) throws IOException {
    List<String> lines = new String(input, UTF_8).lines().limit(8).toList();
    var _ = Schema.of(lines, lines).published();
    if (LdifFileParser.mayNameAFile(input)) {
      return false;
    }
    Files.write(file, input);
    Schema schema;
    try {
      schema = SchemaFiles.read(List.of(file)).addTo(Schema.standard());
    } catch (IOException refused) {
      return false;
    }
    Schema reopened = Schema.of(schema.addedAttributeTypes(), schema.addedObjectClasses());
    Parser.require(
        reopened.published().equals(schema.published()), "a stored schema reads as another");
    return true;
  }
}
