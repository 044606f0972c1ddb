package dev.ratchet.interop.importing;

import static dev.ratchet.interop.importing.Imports.BASE;
import static dev.ratchet.interop.importing.Imports.devices;
import static dev.ratchet.interop.importing.Imports.entries;
import static dev.ratchet.interop.importing.Imports.entry;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.ratchet.directory.Directory;
import dev.ratchet.security.hashing.Passwords;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ImportTest {
  private static final String OLD_SERVER =
      """
      dn: cn=nurses,dc=x
      objectClass: groupOfNames
      cn: nurses
      member: CN=Zoë + uid=zoe, ou=People,dc=x
      member: cn=gone,dc=x

      dn: cn=Zoë+uid=zoe,ou=people,dc=x
      objectClass: inetOrgPerson
      objectClass: wardStaff
      cn: Zoë
      cn: ZOË
      sn:: IEzDqWUg
      badge: A1
      badge: a1
      beds: 4
      jpegPhoto:: /9j/AAo=
      userPassword: {ssha}W6ph5Mm5Pz8GgiULbPgzG37mj9g=
      entryUUID: 67c6a9b8-eafa-1039-882d-152569770969
      createTimestamp: 20200224023755Z
      modifyTimestamp: 20210224023755Z
      entryCSN: 20200224023755.130368Z#000000#000#000000

      dn: cn=empty,dc=x
      objectClass: groupOfNames
      cn;vucsn-5e5335e3000000010000: empty
      description;vdcsn-5e5335e3000000010000;deleted: old
      nsUniqueId: 11111111-22223333-44445555-55555555

      dn: ou=people,dc=x
      objectClass: organizationalUnit
      ou: people
      userPassword: secret

      dn: cn=Admin,dc=x
      objectClass: person
      cn: Admin
      sn: Old
      userPassword: {SHA}W6ph5Mm5Pz8GgiULbPgzG37mj9g=

      dn: nsuniqueid=ffffffff-ffffffff-ffffffff-ffffffff,dc=x
      objectClass: nsTombstone

      dn: cn=schema
      attributeTypes: ( 1.2.3 NAME 'beds' EQUALITY integerMatch SYNTAX 1.3.6.1.4.1.1466.115.121.1.27 )

      dn: cn=help desk,cn=config
      objectClass: ratchetAccessRule
      cn: help desk
      ratchetRole: help-desk
      member: cn=nurses,dc=x

      """
          + BASE;

  @TempDir Path dir;
  private Imports imports;

  @BeforeEach
  void prepare() {
    imports = new Imports(dir);
  }

  @Test
  void entriesThatLookAlikeAreEachJudgedRightly() throws IOException {
    String ldif =
        imports.of(
            BASE
                + """
                dn: cn=a,dc=x
                objectClass: device
                cn: a
                c: NL

                dn: cn=b,dc=x
                objectClass: device
                cn: b
                c: NL
                c: BE

                dn: cn=c,dc=x
                objectClass: device
                objectClass: extensibleObject
                objectClass: DEVICE
                cn: c
                c: NL

                dn: cn=d,dc=x
                objectClass: device
                objectClass: extensibleObject
                objectClass: DEVICE
                cn: d
                c: NL
                """);

    assertThat(imports.report)
        .contains(
            "lines 5, 10: kept an entry that breaks the schema: attribute 'c' not allowed",
            "line 10: kept an entry that breaks the schema: attribute 'c' cannot have multiple values",
            "lines 16, 23: dropped a repeated value of objectClass");
    assertThat(ldif).doesNotContain("DEVICE");
  }

  @Test
  void anOldServersFileMovesInWholeAndIsReported() throws IOException {
    String ldif = imports.of(OLD_SERVER);
    assertThat(ldif.lines())
        .contains(
            "member: cn=gone,dc=x",
            "sn:: IEzDqWUg",
            "badge: A1",
            "badge: a1",
            "jpegPhoto:: /9j/AAo=",
            "uid: zoe",
            "cn: empty",
            "userPassword: {ssha}W6ph5Mm5Pz8GgiULbPgzG37mj9g=",
            "entryUUID: 67c6a9b8-eafa-1039-882d-152569770969",
            "createTimestamp: 20200224023755Z",
            "modifyTimestamp: 20210224023755Z",
            "entryUUID: 11111111-2222-3333-4444-555555555555",
            "sn: Old",
            "userPassword: {ARGON2}new",
            "ratchetRole: help-desk");
    assertThat(ldif)
        .doesNotContain("entryCSN", "secret", "description: old", "nsTombstone", "{SHA}")
        .contains("NAME 'beds'");
    assertThat(ldif.lines().filter(line -> line.startsWith("userPassword: {SSHA512}")))
        .singleElement()
        .matches(line ->
            Passwords.matches(
                line.substring("userPassword: ".length()).getBytes(UTF_8),
                "secret".getBytes(UTF_8)));
    assertThat(imports.report)
        .contains(
            "line 7: dropped a repeated value of cn",
            "line 9: kept the unknown object class wardStaff",
            "lines 13, 14: kept the unknown attribute badge",
            "line 21: dropped entryCSN, the old server's own bookkeeping",
            "line 23: kept an entry that breaks the schema: object class 'groupOfNames' requires attribute 'member'",
            "line 40: dropped a tombstone of the old server");
  }

  @Test
  void exportThenImportIsLossless() throws IOException {
    String first = imports.of(OLD_SERVER);
    assertThat(entries(imports.of(first))).isEqualTo(entries(first));
    assertThat(first.indexOf("dn: dc=x")).isLessThan(first.indexOf("dn: ou=people"));
    assertThat(first.indexOf("dn: ou=people")).isLessThan(first.indexOf("uid: zoe"));
  }

  @Test
  void everyKindOfGroupIsExportedWithAllItsMembers() throws IOException {
    String everyone =
        IntStream.range(0, 60_000)
            .mapToObj(i -> "member: cn=d" + i + ",dc=x\n")
            .collect(Collectors.joining());
    String groups =
        """
        dn: cn=mixed,dc=x
        objectClass: groupOfUniqueNames
        cn: mixed
        uniqueMember: cn=all,dc=x
        uniqueMember: cn=d1,dc=x
        member: cn=d1,dc=x
        member: cn=config
        member: cn=gone,dc=x
        memberUid: ann

        dn: cn=parent,dc=x
        objectClass: groupOfNames
        cn: parent
        member: cn=d2,dc=x

        dn: cn=child,cn=parent,dc=x
        objectClass: device
        cn: child

        dn: cn=all,dc=x
        objectClass: groupOfNames
        cn: all
        """
            + everyone;
    String ldif = imports.of(BASE + groups + "\n" + devices(60_000));
    assertThat(
            entries(ldif.replaceAll("(entryUUID|objectSid|\\w+Timestamp): .*\n", "")).stream()
                .filter(lines -> !lines.getFirst().matches("cn: d\\d+"))
                .toList())
        .containsAll(entries(groups))
        .hasSize(6);
    assertThat(ldif.indexOf("dn: cn=parent")).isLessThan(ldif.indexOf("dn: cn=child"));
  }

  /** Listing members keeps state, so the threads that format an export must share none. */
  @Test
  void manyGroupsAreExportedSideBySide() throws IOException {
    String groups =
        IntStream.range(0, 20_000)
            .mapToObj(i ->
                """
                dn: cn=g%1$d,dc=x
                objectClass: groupOfNames
                cn: g%1$d
                member: cn=d%1$d,dc=x

                dn: cn=child,cn=g%1$d,dc=x
                objectClass: device
                cn: child

                """
                    .formatted(i))
            .collect(Collectors.joining());
    assertThat(imports.of(BASE + groups + devices(20_000)).lines())
        .filteredOn(line -> line.startsWith("member: "))
        .hasSize(20_000)
        .doesNotHaveDuplicates();
  }

  @Test
  void theTopmostEntryMayComeManyBlocksLate() throws IOException {
    assertThat(entries(imports.of(devices(10_000) + BASE))).hasSize(10_002);
  }

  @Test
  void withNoFileItMakesTheBaseAndTheAdministrator() throws IOException {
    assertThat(imports.of((Path) null).lines().filter(line -> line.startsWith("dn:")))
        .containsExactly("dn: dc=fernwood,dc=example", "dn: cn=admin,dc=fernwood,dc=example");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          dn: cn=a,dc=x/broken                     | line 40006: expected
          dn: cn=a,dc=x/changetype: delete         | line 40006: an import takes entries
          dn: cn=a,dc=x                            | line 40005: the entry has no attributes
          dn: dc=y/objectClass: domain             | line 40005: 'dc=y' is not under the base
          dn: cn=a,ou=no,dc=x/objectClass: device  | line 40005:
          dn: CN=D7,dc=x/objectClass: device       | 40005
          """)
  void oneBadEntryLeavesNothing(String entry, String message) {
    assertThatThrownBy(() -> imports.of(BASE + devices(10_000) + entry.replace('/', '\n')))
        .isInstanceOf(IOException.class)
        .hasMessageContaining(message);
    assertThat(Directory.exists(dir.resolve("store0"))).isFalse();
  }

  @Test
  void whatSlapcatWritesLoadsAsItIs() throws IOException, InterruptedException {
    Path config =
        Files.writeString(
            dir.resolve("slapd.conf"),
            """
            include /etc/ldap/schema/core.schema
            include /etc/ldap/schema/cosine.schema
            moduleload back_mdb
            database mdb
            suffix dc=x
            directory %s
            """
                .formatted(dir));
    String note = "A line that slapcat folds. ".repeat(9).strip();
    Path in =
        Files.writeString(
            dir.resolve("old.ldif"),
            BASE + "dn: cn=Zoë,dc=x\nobjectClass: device\ndescription: " + note + "\n");
    Path out = dir.resolve("slapcat.ldif");
    for (List<?> command :
        List.of(
            List.of("/usr/sbin/slapadd", "-f", config, "-l", in),
            List.of("/usr/sbin/slapcat", "-f", config, "-l", out))) {
      assertThat(
              new ProcessBuilder(command.stream().map(Object::toString).toList()).start().waitFor())
          .as("%s", command)
          .isZero();
    }
    List<String> uuids =
        Files.readAllLines(out).stream().filter(line -> line.startsWith("entryUUID")).toList();
    assertThat(uuids).hasSize(2);
    assertThat(imports.of(out).lines())
        .containsAll(uuids)
        .contains("description: " + note)
        .noneMatch(line -> line.startsWith("entryCSN"));
  }

  /** These samples are other projects', so the long tier names a copy in {@code -Dexports=DIR}. */
  @EnabledIfSystemProperty(named = "exports", matches = ".+")
  @ParameterizedTest
  @CsvSource({"Ace.ldif, 158", "Example.ldif, 161", "example_com.slapcat.ldif, 15"})
  void realExportsLoadAsTheyAre(String name, int count) throws IOException {
    Path file = Path.of(System.getProperty("exports"), name);
    assumeTrue(!name.contains("slapcat") || Files.exists(file), "only the source of 389-ds has it");
    String first = imports.of(file);
    assertThat(first.lines().filter(line -> line.startsWith("dn:") && !line.endsWith("cn=config")))
        .hasSize(count);
    assertThat(entries(imports.of(first))).isEqualTo(entries(first));
  }
}
