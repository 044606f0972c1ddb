package dev.ratchet.interop.importing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ratchet.interop.importing.ImportSettings.Strictness;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an import makes of OpenLDAP's cn=config: its access lines and its own attributes. */
class OldConfigTest {
  private static final String CONFIG =
      """
      dn: cn={4}own,cn=schema,cn=config
      olcAttributeTypes: ( 1.2.1 NAME 'diagnosis' SYNTAX 1.3.6.1.4.1.1466.115.121.1.15 )
      olcAttributeTypes: ( 1.2.2 NAME 'isMemberOf' SYNTAX 1.3.6.1.4.1.1466.115.121.1.15 )
      olcAttributeTypes: ( 1.2.3 NAME 'etag' SYNTAX 1.3.6.1.4.1.1466.115.121.1.15 USAGE directoryOperation )

      dn: olcDatabase={-1}frontend,cn=config
      olcDatabase: {-1}frontend
      olcAccess: {0}to * by dn.exact=cn=root manage by * break

      dn: olcDatabase={0}config,cn=config
      olcDatabase: {0}config
      olcAccess: {0}to * by * none

      dn: olcDatabase={1}mdb,cn=config
      olcSuffix: dc=x
      """;

  @TempDir Path dir;

  private Imports with(String accessLines) throws IOException {
    Imports imports = new Imports(dir);
    imports.strictness = new Strictness(false, 0);
    String lines = "olcAccess: " + accessLines.replace("|", "\nolcAccess: ") + "\n";
    imports.schemaFiles = List.of(Files.writeString(dir.resolve("config.ldif"), CONFIG + lines));
    return imports;
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "to attrs=homePhone by self read by * none|to * by * read",
        "to attrs=userPassword,@person by self write|to * by * read",
        "to dn.subtree=\"ou=stand by,dc=x\" by * search|to * by users read",
        "to * by dn.exact=\"cn=kiosk,dc=x\" none by * read",
        "to * by users peername.ip=10.0.0.1 read",
        "to dn.subtree=\"ou=people,dc=x\" by * read"
      })
  void linesThatHideStopTheImportUntilTheyAreAccepted(String lines) throws IOException {
    Imports imports = with(lines);
    assertThatThrownBy(() -> imports.of(Imports.BASE))
        .hasMessageContainingAll("config.ldif, line 16", "--accept-open-access");

    imports.strictness = Strictness.NONE;
    imports.of(Imports.BASE);
    assertThat(imports.report).anyMatch(line -> line.matches("WARNING: .*line 16: .*"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "to attrs=userPassword by self write by anonymous auth by * none|to attrs=shadowLastChange by self write by * read|to * by * read",
        "{1}to * by * none|{0}to dn.subtree=\"dc=x\" by anonymous auth by users =rscd",
        "to * by dn.exact=cn=sync,dc=x read by * +0 break|to * by users read"
      })
  void linesThatHideOnlySecretsDoNot(String lines) throws IOException {
    assertThat(with(lines).of(Imports.BASE)).contains("dn: dc=x");
  }

  @Test
  void anAttributeThatHasNoValueYetIsHiddenToo() throws IOException {
    assertThat(
            Imports.entry(
                with("to * by * read").of(Imports.BASE), "cn=imported-attributes,cn=config"))
        .contains("ratchetAttribute: diagnosis");
  }

  @Test
  void anOrdinaryAttributeWithTheNameOfBookkeepingIsKept() throws IOException {
    String entry =
        "dn: cn=a,dc=x\nobjectClass: device\nisMemberOf: icu\nisMemberOf;deleted: lab\netag: 7\n";
    assertThat(with("to * by * read").of(Imports.BASE + entry))
        .contains("isMemberOf: icu")
        .doesNotContain(": lab", "etag: 7");
  }
}
