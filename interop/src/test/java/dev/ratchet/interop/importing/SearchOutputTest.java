package dev.ratchet.interop.importing;

import static dev.ratchet.interop.importing.Imports.BASE;
import static dev.ratchet.interop.importing.Imports.devices;
import static dev.ratchet.interop.importing.Imports.entries;
import static dev.ratchet.interop.importing.Imports.entry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files that ldapsearch, ldifde and an export write. */
class SearchOutputTest {
  @TempDir Path dir;
  private Imports imports;

  @BeforeEach
  void prepare() {
    imports = new Imports(dir);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "search: 2\nresult: 0 Success\npagedresults: cookie=%s\n",
        "# pagedresults: estimate=9 cookie=%s\n"
      })
  void aPagedSearchMustHaveEnded(String page) throws IOException {
    String unfinished = BASE + page.formatted("AgA=") + devices(10_000) + page.formatted("AwA=");
    assertThatThrownBy(() -> imports.of(unfinished)).hasMessageContaining("cookie pending");
    assertThat(dir.resolve("store0")).doesNotExist();
    assertThat(entries(imports.of(unfinished + page.formatted("")))).hasSize(10_002);
  }

  @Test
  void anExportMustHaveEnded() throws IOException {
    String export = imports.of(BASE + devices(10_000));
    int entry = export.indexOf("dn: ", export.length() / 2);
    int value = export.indexOf("\ncn: d", entry) + "\ncn: d".length();
    for (int cut : List.of(entry, value, export.lastIndexOf('#'))) {
      assertThatThrownBy(() -> imports.of("\uFEFF" + export.substring(0, cut)))
          .hasMessageContainingAll("line 1", "cut short");
    }
    assertThat(entries(imports.of(export.strip().replace("\n", "\r\n")))).hasSize(10_002);
    assertThat(entries(imports.of(export.replaceAll("(?m)^#.*", "").strip()))).hasSize(10_002);
  }

  @Test
  void referencesAndAMissingResultAreReported() throws IOException {
    imports.of("# extended LDIF\n\n" + BASE + "ref: ldap://b/dc=b\n\n# refldap://c/dc=c\n");
    assertThat(imports.report)
        .anyMatch(line -> line.matches("line 1: .*entries may be missing"))
        .anyMatch(line -> line.startsWith("lines 7, 9: skipped a search reference"));
  }

  @Test
  void rangesAreJoinedIfTheyAreAllThere() throws IOException {
    String group = BASE + devices(2) + "dn: cn=g,dc=x\nobjectClass: groupOfNames\n";
    String first = "member;range=0-0: cn=d0,dc=x\n";
    String last = "member;Range=1-*: cn=d1,dc=x\n";
    assertThat(entry(imports.of(group + first + last), "cn=g,dc=x"))
        .contains("member: cn=d0,dc=x", "member: cn=d1,dc=x");
    for (String part : List.of(first, last)) {
      assertThatThrownBy(() -> imports.of(group + part))
          .hasMessageContainingAll("line 15", "only one range");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-16", "UTF-16LE", "x-UTF-16LE-BOM"})
  void utf16IsNamedAsTheCause(String charset) throws IOException {
    Path file =
        Files.write(
            dir.resolve("windows.ldf"),
            BASE.replace("\n", "\r\n").getBytes(Charset.forName(charset)));
    assertThatThrownBy(() -> imports.of(file)).hasMessageContaining("UTF-16");
    assertThatThrownBy(() -> SchemaFiles.read(List.of(file))).hasMessageContaining("UTF-16");
  }

  @Test
  void activeDirectorysIdentifiersBecomeText() throws IOException {
    String ldif =
        imports.of(
            BASE
                + """
                dn: cn=a,dc=x
                objectClass: user
                objectSid:: AQUAAAAAAAUVAAAA/////wIAAAADAAAAUAQAAA==
                objectGUID:: M6KRgFVEd2aImaq7zN3u/w==

                dn: cn=b,dc=x
                objectClass: group
                objectSid;binary:: AQIAAAAAAAUgAAAAIAIAAA==

                dn: cn=c,dc=x
                objectClass: group
                objectSid:: AQUAAA==
                """);
    assertThat(entry(ldif, "cn=a,dc=x"))
        .contains(
            "objectSid: S-1-5-21-4294967295-2-3-1104",
            "entryUUID: 8091a233-4455-6677-8899-aabbccddeeff");
    assertThat(entry(ldif, "cn=b,dc=x")).contains("objectSid: S-1-5-32-544");
    assertThat(imports.report)
        .contains("line 16: dropped a value of objectSid that is not a valid SID");
  }
}
