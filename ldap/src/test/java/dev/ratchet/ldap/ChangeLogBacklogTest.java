package dev.ratchet.ldap;

import static dev.ratchet.ldap.Clinic.BASE;
import static dev.ratchet.ldap.Clinic.EVERYONE;
import static dev.ratchet.ldap.Clinic.PEOPLE;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.ChangeLogEntry;
import com.unboundid.ldap.sdk.Entry;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import com.unboundid.ldap.sdk.SearchScope;
import dev.ratchet.directory.Directory;
import dev.ratchet.model.Write;
import dev.ratchet.model.Write.Draft;
import dev.ratchet.schema.Dn;
import dev.ratchet.state.change.Author;
import dev.ratchet.state.change.Op;
import dev.ratchet.state.change.Payload;
import dev.ratchet.state.change.Provenance;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backlog that takes many cuts, each of which is made while the directory is ahead of it. */
class ChangeLogBacklogTest {
  private static final String ANN = "uid=ann," + PEOPLE;

  @TempDir Path home;
  @AutoClose LoggedClinic logged;
  @AutoClose LDAPConnection admin;

  @BeforeEach
  void start() throws Exception {
    logged = new LoggedClinic(home);
    logged.eventsACut = 1;
    admin = logged.clinic.admin();
  }

  @ParameterizedTest
  @ValueSource(strings = {"manager", "member"})
  void aValueThatIsToldBeforeItsEntryIsAddedFollowsARenameAboveIt(String attribute)
      throws Exception {
    String bob = "uid=bob,ou=open," + BASE;
    admin.add("dn: ou=closed," + BASE, "objectClass: organizationalUnit");
    add(ANN);
    admin.modifyDN("ou=closed," + BASE, "ou=open", true);
    add(bob);
    admin.modify(ANN, new Modification(ModificationType.ADD, attribute, bob));

    assertThat(copyOf(ANN).getAttributeValues(attribute)).containsExactly(bob);
  }

  @ParameterizedTest
  @ValueSource(strings = {"seeAlso", "member"})
  void aValueThatIsToldBeforeItsEntryIsAddedFollowsItToAConflictsName(String attribute)
      throws Exception {
    String bob = "uid=bob," + PEOPLE;
    String cat = "uid=cat," + PEOPLE;
    String dan = "uid=dan," + PEOPLE;
    add(ANN);
    admin.modify(ANN, new Modification(ModificationType.ADD, attribute, cat));
    add(cat);
    add(dan);
    add(bob);
    admin.modify(ANN, new Modification(ModificationType.ADD, attribute, bob));
    renameAsIfUnheardOf(dan, bob);

    String[] shown = admin.getEntry(ANN).getAttributeValues(attribute);
    assertThat(shown).anyMatch(value -> value.startsWith("uid=bob CNF:"));
    assertThat(copyOf(ANN).getAttributeValues(attribute)).containsExactlyInAnyOrder(shown);
  }

  @Test
  void anOrphanThatOnlyTheFullReadSawGoesBack() throws Exception {
    String ward = "ou=ward," + BASE;
    admin.add("dn: " + ward, "objectClass: organizationalUnit");
    add("uid=bob," + ward);
    admin.modify(EVERYONE, new Modification(ModificationType.ADD, "member", "uid=bob," + ward));
    logged.eventsACut = 1000;
    LogConsumer consumer = new LogConsumer(admin);
    long id = logged.clinic.directory.get(Dn.of(ward)).id();
    arrives(new Op.Delete(id, id), logged.clinic.replica.timeMillis(), List.of());
    assertThat(admin.getEntry("uid=bob,cn=LostAndFound," + BASE)).isNotNull();
    consumer.readAll();
    logged.undelete(ward, id);
    consumer.assertFollows();
  }

  /** As a server would that has not heard of the name's holder. */
  private void renameAsIfUnheardOf(String from, String taken) {
    Directory directory = logged.clinic.directory;
    var holder = directory.get(Dn.of(taken));
    var entry = directory.get(Dn.of(from));
    var found = new Provenance.Overwritten(0, entry.name(), List.of());
    Op rename = new Op.Rename(entry.id(), holder.name(), List.of());
    arrives(rename, holder.nameStamp().version() + 1, List.of(found));
  }

  private void arrives(Op op, long version, List<Provenance.Overwritten> found) {
    byte[] payload =
        Payload.encode(
            List.of(op), new Provenance(new Author(op.id(), Author.Command.NONE), "b", found));
    CompletableFuture<Write.Outcome> saved = new CompletableFuture<>();
    logged.clinic.replica.submit(
        new Write() {
          @Override
          public Verdict check(Draft draft) {
            return new Verdict.Accept(version, payload);
          }

          @Override
          public void finish(Outcome outcome) {
            saved.complete(outcome);
          }
        });
    assertThat(saved.join()).isEqualTo(Write.Outcome.SAVED);
  }

  private void add(String dn) throws Exception {
    admin.add(
        "dn: " + dn,
        "objectClass: inetOrgPerson",
        "objectClass: extensibleObject",
        "cn: x",
        "sn: x");
  }

  private Entry copyOf(String dn) throws LDAPException {
    Entry copy = new Entry(dn);
    for (Entry found :
        admin.search("cn=changelog", SearchScope.ONE, "(targetDN=" + dn + ")").getSearchEntries()) {
      ChangeLogEntry record = new ChangeLogEntry(found);
      copy =
          record.getModifications() == null
              ? new Entry(dn, record.getAddAttributes())
              : Entry.applyModifications(copy, true, record.getModifications());
    }
    return copy;
  }
}
