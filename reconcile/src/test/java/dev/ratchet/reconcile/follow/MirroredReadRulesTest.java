package dev.ratchet.reconcile.follow;

import static dev.ratchet.write.fixture.WritableStore.ANN;
import static dev.ratchet.write.fixture.WritableStore.BOB;
import static dev.ratchet.write.fixture.WritableStore.CAT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.Entry;
import dev.ratchet.interop.importing.LiveImport;
import dev.ratchet.reconcile.api.Following.Result;
import dev.ratchet.schema.Schema;
import dev.ratchet.security.access.ReadAccess;
import dev.ratchet.write.fixture.WritableStore;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MirroredReadRulesTest extends MirroredStore {
  @Test
  void everyDenialHolds() throws Exception {
    follow("o=h", "sn", "ldap:///" + ANN + " || ldap:///" + BOB);
    follow("ou=icu,o=h", "sn", "ldap:///" + ANN + " || ldap:///" + CAT);

    assertThat(
            Stream.of(ANN, BOB, CAT)
                .filter(dn ->
                    access(dn).rights().reads(store.entry(BOB), Schema.standard().type("sn"))))
        .containsExactly(ANN);
  }

  @Test
  void aRuleComesBeforeItsUnitAndIsMadeOnce() throws Exception {
    assertThat(follow("ou=new,o=h", "*", "ldap:///" + ANN)).hasSize(1);
    store.save(WritableStore.unit("ou=new,o=h"));

    assertThat(Stream.of(ANN, BOB).filter(dn -> access(dn).entry(store.entry("ou=new,o=h"))))
        .containsExactly(ANN);
    assertThat(follow("ou=new,o=h", "*", "ldap:///" + ANN)).isEmpty();
  }

  private ReadAccess access(String dn) {
    return security.readAccess(
        security.bind(dn, "pw".getBytes(UTF_8), "127.0.0.1").join().caller());
  }

  private List<Result> follow(String holder, String attribute, String readers) throws IOException {
    Entry entry = new Entry(holder);
    entry.addAttribute(
        "aci",
        "(targetattr=\"%s\")(version 3.0; acl \"a\"; deny (read) userdn != \"%s\";)"
            .formatted(attribute, readers));
    List<Result> results =
        new MirroredReadRules(store.directory, writes).apply(LiveImport.hidingOf(entry).rules());
    assertThat(results).allSatisfy(result -> assertThat(result.outcome().problem()).isEmpty());
    return results;
  }
}
