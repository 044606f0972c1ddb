package dev.ratchet.write;

import static dev.ratchet.write.fixture.WritableStore.NURSES;
import static dev.ratchet.write.fixture.WritableStore.delete;
import static dev.ratchet.write.fixture.WritableStore.modify;
import static dev.ratchet.write.fixture.WritableStore.rename;
import static dev.ratchet.write.fixture.WritableStore.unit;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.schema.Dn;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.state.change.Op;
import dev.ratchet.write.fixture.WritableStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No letter of a value that waited for its entry changes unless uSNChanged does. */
class PolledSpellingsTest {
  @AutoClose WritableStore server;
  private final List<String> saved = new ArrayList<>();

  @BeforeEach
  void start(@TempDir Path folder) throws Exception {
    server = new WritableStore(folder);
  }

  @Test
  void aUnitReturnsInAnotherCase() {
    String member = "ou=bed,ou=ward,o=h";
    server.save(unit("ou=ward,o=h"), modify(NURSES, "replace: member|member: " + member));

    List.of(delete("ou=ward,o=h"), unit("ou=Ward,o=h"), unit("ou=bed,ou=Ward,o=h"))
        .forEach(ldif -> tryAndPoll(ldif, NURSES));

    assertThat(server.values(NURSES, "member")).containsExactly(member);
    assertThat(server.values(member, "memberOf")).containsExactly(NURSES);
  }

  @Test
  void theUnitAboveAnImportedValueGoesAndReturns() {
    String member = "OU=Bed, OU=WARD, O=H";
    byte[] key = Dn.of(member).normalized().getBytes(UTF_8);
    Edit plain = new Edit.MemberName(MemberKind.MEMBER, key, member.getBytes(UTF_8), true);
    server.core.originate(new Op.Modify(server.entry(NURSES).id(), List.of(plain)));

    List.of(
            unit("ou=ward,o=h"),
            delete("ou=ward,o=h"),
            unit("ou=Ward,o=h"),
            unit("ou=bed,ou=Ward,o=h"))
        .forEach(ldif -> tryAndPoll(ldif, NURSES));

    assertThat(server.values(NURSES, "member")).contains(member);
  }

  @Test
  void randomAddsDeletesAndRenames() {
    for (int seed = 0; seed < 10 * Integer.getInteger("seeds", 4); seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      String top = "ou=top" + seed + ",o=h";
      String group = "cn=g" + seed + ",o=h";
      server.save(unit(top), "dn: " + group + "|objectClass: groupOfNames|member: o=h");
      saved.clear();
      for (int step = 0; step < 120; step++) {
        String dn = top;
        for (int depth = random.nextInt(3); depth >= 0; depth--) {
          dn = rdn(random, seed) + "," + dn;
        }
        tryAndPoll(
            switch (step == 10 ? -1 : random.nextInt(9)) {
              case -1 -> modify(group, "add: member|member: " + rdn(random, seed) + "," + dn);
              case 0 -> rename(dn, rdn(random, seed), null);
              case 1, 2, 3, 4 -> delete(dn);
              default -> unit(dn);
            },
            group);
      }
    }
  }

  private static String rdn(SplittableRandom random, int seed) {
    return "ou=" + "aAaAbB".charAt(random.nextInt(6)) + seed;
  }

  private void tryAndPoll(String ldif, String group) {
    List<String> members = server.values(group, "member");
    long usn = server.entry(group).usnChanged();
    server.core.pass(10);
    if (server.code(ldif) == 0) {
      saved.add(ldif);
    }
    if (server.entry(group).usnChanged() == usn) {
      assertThat(server.values(group, "member")).as("after %s", saved).isEqualTo(members);
    }
  }
}
