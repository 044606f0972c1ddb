package dev.ratchet.system;

import static dev.ratchet.system.Cluster.BASE;
import static dev.ratchet.system.Cluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPEntrySource;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SearchRequest;
import com.unboundid.ldap.sdk.SearchScope;
import dev.ratchet.lab.LabServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The runbook of docs/history.md: a job goes wrong under load, its server is reverted, and its
 * changes are found and undone while the load goes on. {@code -Dwrites=100000} gives the full size.
 */
class BadJobTest {
  private static final int WRITES = Integer.getInteger("writes", 1000);
  private static final int JOB_THREADS = 50;
  private static final int GOOD_THREADS = 4;
  private static final String JOB = "cn=job," + BASE;
  private static final String GROUP = "cn=staff," + BASE;

  @TempDir Path folder;
  @AutoClose Cluster cluster;

  /**
   * For each user that good writes went to, the last saved title, and later ones of unknown
   * outcome.
   */
  private final Map<Integer, Set<String>> titles = new ConcurrentHashMap<>();

  private volatile boolean stopping;

  @Test
  void isFoundAndUndoneWithNoGoodWriteLost() throws Exception {
    // Unless they are the three oldest, one of s0, s2 and s4 keeps no history.
    cluster = Cluster.up("--servers", 5, "--sites", 2, "--ldif", people());
    cluster
        .modify(
            "s0",
            "dn: cn=jobs,cn=config\nobjectClass: ratchetAccessRule\nratchetRole: administrator\nmember: "
                + JOB
                + "\n")
        .ok();
    cluster.lab().snapshot("s0", "evening");
    String since = Instant.now().minusSeconds(60).toString();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      List<Future<Void>> load =
          IntStream.range(0, GOOD_THREADS)
              .mapToObj(thread -> threads.submit(() -> writeGood(thread)))
              .toList();
      try {
        for (Future<Void> part :
            IntStream.range(0, JOB_THREADS)
                .mapToObj(thread -> threads.submit(() -> writeBad(thread)))
                .toList()) {
          part.get();
        }
        cluster.lab("revert", "s0", "evening").ok();
        cluster.awaitServing("s0");
        findAndUndo(since);
      } finally {
        stopping = true;
      }
      for (Future<Void> part : load) {
        part.get();
      }
    }
    eventually(() -> cluster.ratchet("verify").ok());
    assertAllIsAsItShouldBe();
  }

  private void findAndUndo(String since) {
    // A twentieth of the writes are to one group.
    int entries = WRITES - WRITES / 20 + 1;
    for (String server : List.of("s0", "s2", "s4")) {
      eventually(() ->
          assertThat(cluster.ratchet("history", user(0), "--server", server).ok())
              .contains(
                  "by " + JOB + ", on s0",
                  "- description: Old",
                  "+ description: Bad",
                  "userPassword (secret)")
              .doesNotContain("{", "lack", "out of reach"));
    }
    assertThat(cluster.ratchet("history", user(0), "--on", "s0").ok())
        .contains("+ description: Bad");
    assertThat(cluster.ratchet("history", user(0), "--on", "s9").ok())
        .startsWith("No changes on s9, but some on s0");
    assertThat(
            timed("history", "--by", JOB, "--since", since, "--json")
                .lines()
                .filter(line -> line.contains("\"server\":\"s0\""))
                .count())
        .isEqualTo(WRITES);
    assertThat(
            timed("undo", "--by", JOB, "--since", since, "--dry-run")
                .lines()
                .filter(line -> line.startsWith("This was"))
                .toList())
        .singleElement()
        .asString()
        .contains(" %,d changes".formatted(entries));
    assertThat(
            timed("undo", "--by", JOB, "--since", since)
                .lines()
                .filter(line -> line.contains("voided") || line.startsWith("Made"))
                .toList())
        .hasSize(2)
        .last()
        .asString()
        .contains(" %,d changes".formatted(entries));
    assertThat(timed("history", user(4))).contains("+ memberOf: " + GROUP, "- memberOf: " + GROUP);
    assertThat(timed("history", user(0))).contains("by operator:", "with ratchet undo");
  }

  private String timed(Object... command) {
    long start = System.nanoTime();
    String output = cluster.ratchet(command).ok();
    System.out.printf(
        "%.1f s for %s%n", (System.nanoTime() - start) / 1e9, Arrays.toString(command));
    return output;
  }

  private Void writeBad(int thread) throws Exception {
    try (LDAPConnection job = signIn("s0", JOB, "job-password")) {
      for (int i = thread * WRITES / JOB_THREADS; i < (thread + 1L) * WRITES / JOB_THREADS; i++) {
        int number = i;
        Cluster.untilTaken(() -> spoil(job, number));
      }
    }
    return null;
  }

  private static void spoil(LDAPConnection job, int i) throws Exception {
    switch (i % 20) {
      case 1 -> job.delete(user(i));
      case 2 -> job.modifyDN(user(i), "uid=wrong" + i, true);
      case 3 -> job.add("dn: uid=wrong" + i + "," + BASE, "objectClass: account");
      case 4 -> job.modify(GROUP, new Modification(ModificationType.ADD, "member", user(i)));
      default ->
          job.modify(
              user(i),
              replace("description", "Bad"),
              replace(i == 0 ? "userPassword" : "title", "Bad and wrong"));
    }
  }

  /** The snapshot has just paused a server, and many sign in at once. */
  private LDAPConnection signIn(String server, String dn, String password) throws Exception {
    var client = new LDAPConnection(LabServer.HOST, cluster.lab().server(server).ports().ldap());
    Cluster.untilTaken(() -> client.bind(dn, password));
    return client;
  }

  private Void writeGood(int thread) throws Exception {
    Random random = new Random(thread);
    try (LDAPConnection good =
        signIn("s" + (1 + thread), cluster.lab().adminDn(), cluster.lab().adminPassword())) {
      for (int count = 0; !stopping; count++) {
        int i = random.nextInt(WRITES / GOOD_THREADS) * GOOD_THREADS + thread;
        String title = "Good " + count;
        try {
          good.modify(user(i), replace("title", title));
          titles.put(i, new HashSet<>(Set.of(title)));
        } catch (LDAPException e) {
          if (e.getResultCode().equals(ResultCode.TIME_LIMIT_EXCEEDED)) {
            titles.computeIfAbsent(i, _ -> new HashSet<>(Set.of("Old"))).add(title);
          } else {
            assertThat(e.getResultCode())
                .isIn(ResultCode.NO_SUCH_OBJECT, ResultCode.BUSY, ResultCode.UNAVAILABLE);
          }
        }
      }
    }
    return null;
  }

  private void assertAllIsAsItShouldBe() throws Exception {
    try (LDAPConnection reader = cluster.connect("s1");
        LDAPEntrySource users =
            new LDAPEntrySource(
                reader, new SearchRequest(BASE, SearchScope.ONE, "(uid=*)"), false)) {
      int count = 0;
      for (var entry = users.nextEntry(); entry != null; entry = users.nextEntry(), count++) {
        int i = Integer.parseInt(entry.getAttributeValue("sn"));
        assertThat(entry.getDN()).isEqualTo(user(i));
        assertThat(entry.getAttributeValues("uid")).containsExactly("u" + i);
        assertThat(entry.getAttributeValues("description")).containsExactly("Old");
        assertThat(entry.getAttributeValues("title"))
            .as(user(i))
            .singleElement()
            .isIn(titles.getOrDefault(i, Set.of("Old")));
      }
      assertThat(count).isEqualTo(WRITES);
      assertThat(reader.getEntry(GROUP).getAttributeValues("member")).containsExactly(JOB);
      assertThat(titles).isNotEmpty();
      System.out.printf("%,d users kept a good write%n", titles.size());
    }
  }

  private Path people() throws IOException {
    Path file = folder.resolve("people.ldif");
    try (var out = Files.newBufferedWriter(file)) {
      out.write(
          "dn: %s\nobjectClass: domain\n\ndn: %s\nobjectClass: person\nsn: job\nuserPassword: job-password\n\ndn: %s\nobjectClass: groupOfNames\nmember: %2$s\n\n"
              .formatted(BASE, JOB, GROUP));
      for (int i = 0; i < WRITES; i++) {
        out.write(
            "dn: %s\nobjectClass: inetOrgPerson\ncn: User\nsn: %d\ntitle: Old\ndescription: Old\n\n"
                .formatted(user(i), i));
      }
    }
    return file;
  }

  private static Modification replace(String attribute, String value) {
    return new Modification(ModificationType.REPLACE, attribute, value);
  }

  private static String user(int number) {
    return "uid=u" + number + "," + BASE;
  }
}
