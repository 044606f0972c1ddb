package dev.ratchet.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.Attribute;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import dev.ratchet.disk.DataDirectory;
import dev.ratchet.disk.DiskLimits;
import dev.ratchet.disk.FileDisk;
import dev.ratchet.disk.FileJournal;
import dev.ratchet.disk.JournalListener;
import dev.ratchet.model.Change;
import dev.ratchet.platform.Json;
import dev.ratchet.state.change.Payload;
import dev.ratchet.state.change.PlainOp;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Holds generated backlogs against what they must leave, and against a real journal. */
class GeneratedBacklogTest {
  @AutoClose final PortRange ports = PortRange.any();

  public record Verdict(String promise, boolean kept) {}

  public record Report(List<Verdict> promises) {}

  @Test
  void everyAnswerIsRight() {
    String trial = "revert --entries 5000 --backlog 60000 --generate --seconds 1 --writes 20";
    Object[] command =
        ("bench " + trial + " --warm-up 1 --json --base-port " + ports.base()).split(" ");
    Report report = Json.read(Report.class, Programs.ratchet(command).ok().getBytes(UTF_8));
    assertThat(report.promises()).extracting(Verdict::promise).contains("First answers", "Backlog");
    assertThat(report.promises()).allMatch(Verdict::kept);
  }

  @Test
  void itsChangesAreSpelledAsThoseOfARealLoad(@TempDir Path folder)
      throws IOException, LDAPException {
    Path ldif = folder.resolve("hospital.ldif");
    Programs.ratchet("bench", "generate", "--entries", 5000, "--out", ldif).ok();
    try (Cluster cluster = Cluster.up("--servers", 2, "--ldif", ldif)) {
      addAndDeleteTwice(cluster);
      String load = "bench shift --entries 5000 --writes 400 --reads 1 --seconds 2 --warm-up 1";
      cluster.ratchet((Object[]) load.split(" ")).ok();
      resetTwiceInOneSecond(cluster);
      cluster.lab().stop(List.of("s0"));
      Path data = cluster.lab().server("s0").data();
      List<String> real = shapesIn(data);
      Path name = folder.resolve("backlog.json");
      Programs.ratchet(
              "bench", "backlog", data, "--entries", 5000, "--changes", 10_000, "--out", name)
          .ok();
      List<String> all = shapesIn(data);
      Set<String> generated = Set.copyOf(all.subList(real.size(), all.size()));

      assertThat(real).containsAll(generated);
      assertThat(real).filteredOn(shape -> shape.contains("FIRST_ADD")).hasSize(1);
      // The rest are such as the first add of all, or a member's return to a group.
      assertThat(real).filteredOn(generated::contains).hasSizeGreaterThan(real.size() * 9 / 10);
    }
  }

  /**
   * A cluster's first add and first delete are spelled differently, and so is each that races them.
   * The second delete is an ordinary one, which a short load makes only by chance.
   */
  private static void addAndDeleteTwice(Cluster cluster) throws IOException, LDAPException {
    try (LDAPConnection client = cluster.connect("s0")) {
      for (String name : List.of("first", "second")) {
        String dn = "cn=" + name + "," + Cluster.BASE;
        Cluster.untilTaken(() -> client.add(dn, new Attribute("objectClass", "device")));
        client.delete(dn);
      }
    }
  }

  /** The second leaves pwdChangedTime as it was. A short load does that only by chance. */
  private static void resetTwiceInOneSecond(Cluster cluster) throws IOException, LDAPException {
    try (LDAPConnection client = cluster.connect("s0")) {
      String dn = cluster.values("s0", "(objectClass=inetOrgPerson)", "dn").getFirst();
      Set<String> times = new HashSet<>();
      do {
        String password = "reset-" + times.size();
        client.modify(
            dn,
            new Modification(ModificationType.REPLACE, "userPassword", password),
            new Modification(ModificationType.REPLACE, "description", password));
      } while (times.add(client.getEntry(dn, "+").getAttributeValue("pwdChangedTime")));
    }
  }

  /** Each write's operations and provenance, with their names, values and numbers blanked. */
  private static List<String> shapesIn(Path data) throws IOException {
    try (DataDirectory directory =
            DataDirectory.ofAnyCluster(data, DiskLimits.of(Long.MAX_VALUE, 0));
        FileDisk disk = directory.open(directory.current(), JournalListener.NONE)) {
      FileJournal journal = disk.journal();
      List<Change> changes = new ArrayList<>();
      while (changes.size() < journal.lastUsn()) {
        changes.addAll(journal.read(changes.size(), journal.lastUsn(), Integer.MAX_VALUE));
      }
      return changes.stream()
          .filter(change -> !change.control())
          .map(Change::payload)
          .map(bytes -> Payload.decode(bytes) + " " + Payload.provenance(bytes, new PlainOp()))
          .map(text -> text.replaceAll("(?i)(uuid|rdn|server|origin|present)=[^,]*|@\\w+|\\d+", ""))
          .toList();
    }
  }
}
