package dev.ratchet.interop.importing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.interop.exporting.Exporter;
import dev.ratchet.model.Change;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import dev.ratchet.schema.Dn;
import dev.ratchet.security.policy.BoundValues;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.state.change.Op;
import dev.ratchet.state.change.Payload;
import dev.ratchet.store.StoreSettings;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An export and an import give nobody a right. */
class ExportedRightsTest {
  private static final String RULE = "cn=boss,cn=config";
  private static final String FILE =
      Imports.BASE
          + Imports.devices(2)
          + """
          dn: cn=boss,cn=config
          objectClass: ratchetAccessRule
          cn: boss
          ratchetRole: administrator
          ratchetScope: cn=d0,dc=x
          ratchetScope: cn=d1,dc=x
          member: cn=d0,dc=x

          """;

  @TempDir Path dir;

  @Test
  void aRuleThatHasLostItsScopesDoesNotComeBackWithout() throws IOException {
    Imports imports = new Imports(dir);
    imports.of(FILE);
    String export = exportAfter(RULE, withoutScope("cn=d0,dc=x"), withoutScope("cn=d1,dc=x"));
    assertThat(Imports.entry(imports.of(export), RULE)).contains("ratchetScope: cn=nothing");
  }

  @Test
  void aMemberThatWasWrittenBeforeItsEntryIsStillNoReference() throws IOException {
    Imports imports = new Imports(dir);
    imports.of(FILE);
    byte[] late = "cn=d1,dc=x".getBytes(UTF_8);
    String export = exportAfter(RULE, new Edit.MemberName(MemberKind.MEMBER, late, late, true));
    assertThat(Imports.entries(imports.of(export))).isEqualTo(Imports.entries(export));
    try (Directory directory =
        Directory.open(dir.resolve("store1"), StoreSettings.forMemory(32 << 20))) {
      Entry rule = directory.get(Dn.of(RULE));
      Entry member = directory.get(Dn.of("cn=d1,dc=x"));
      assertThat(member.groups()).containsExactly(rule.id());
      assertThat(rule.hasMember(MemberKind.MEMBER, member)).isFalse();
      assertThat(rule.hasMember(MemberKind.MEMBER, directory.get(Dn.of("cn=d0,dc=x")))).isTrue();
    }
  }

  @Test
  void theOlderMembersAndOwnersOfAGroupWithoutRightsStayUnbound() throws IOException {
    Imports imports = new Imports(dir);
    String team = "cn=team,dc=x";
    imports.of(
        FILE
            + "\ndn: cn=team,dc=x\nobjectClass: groupOfNames\nmember: cn=d1,dc=x\nowner: cn=d0,dc=x\n");
    byte[] member = "cn=d0,ratchet-entry=1.0".getBytes(UTF_8);
    String export =
        exportAfter(
            team,
            new Edit.MemberName(MemberKind.MEMBER, member, member, true),
            new Edit.Value("owner", "cn=d1,ratchet-entry=1.0".getBytes(UTF_8), true));
    assertThat(Imports.entries(imports.of(export))).isEqualTo(Imports.entries(export));
    try (Directory directory =
        Directory.open(dir.resolve("store1"), StoreSettings.forMemory(32 << 20))) {
      assertThat(BoundValues.notesForImport(directory.get(Dn.of(team)), directory))
          .map(note -> new String(note, UTF_8))
          .containsExactly("cn=d0,dc=x", "owner:cn=d1,dc=x");
    }
  }

  @Test
  void anAttributeWithoutADefinitionStaysHidden() throws IOException {
    Imports imports = new Imports(dir);
    imports.of(FILE);
    String export = exportAfter(RULE, new Edit.Value("doorPin", "4711".getBytes(UTF_8), true));
    assertThat(Imports.entry(imports.of(export), "cn=undefined-attributes,cn=config"))
        .contains("ratchetAttribute: doorPin");
  }

  private static Edit withoutScope(String dn) {
    return new Edit.Value("ratchetScope", dn.getBytes(UTF_8), false);
  }

  /** Each edit comes from another server. */
  private String exportAfter(String dn, Edit... edits) throws IOException {
    try (Directory directory =
        Directory.open(dir.resolve("store0"), StoreSettings.forMemory(32 << 20))) {
      for (int usn = 1; usn <= edits.length; usn++) {
        Op op = new Op.Modify(directory.get(Dn.of(dn)).id(), List.of(edits[usn - 1]));
        Stamp stamp = new Stamp(1, 1, new RunId(usn, usn), 1);
        directory
            .apply(usn, List.of(new Change(stamp, 0, false, Payload.encode(List.of(op)))))
            .join();
      }
      ByteArrayOutputStream out = new ByteArrayOutputStream();
      Exporter.write(directory, dir, out, true, 0);
      return out.toString(UTF_8);
    }
  }
}
