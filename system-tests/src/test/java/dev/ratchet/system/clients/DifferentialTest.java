package dev.ratchet.system.clients;

import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.Attribute;
import com.unboundid.ldap.sdk.DeleteRequest;
import com.unboundid.ldap.sdk.Entry;
import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.LDAPRequest;
import com.unboundid.ldap.sdk.SearchRequest;
import com.unboundid.ldap.sdk.SearchScope;
import com.unboundid.ldap.sdk.controls.SubtreeDeleteRequestControl;
import dev.ratchet.system.Cluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Sends the same random requests to Ratchet and to slapd, and compares each answer and the entries
 * after each write. {@code -Dseed=S -Drounds=N} runs seeds S to S+N-1.
 */
class DifferentialTest {
  private static final int REQUESTS_PER_ROUND = 150;
  private static final String LDIF =
      """
      dn: @
      objectClass: domain

      dn: ou=people,@
      objectClass: organizationalUnit

      dn: uid=ann,ou=people,@
      objectClass: account

      dn: uid=bo,ou=people,@
      objectClass: account
      """
          .replace("@", Cluster.BASE);

  private final List<String> differences = new ArrayList<>();
  private final Set<Integer> codesSeen = new TreeSet<>();

  @Test
  void onlyTheDocumentedDifferencesAppear(@TempDir Path directory) throws Exception {
    Path ldif = Files.writeString(directory.resolve("start.ldif"), LDIF);
    try (Slapd slapd = new Slapd(directory, ldif);
        Cluster cluster = Cluster.up("--servers", 2, "--ldif", ldif);
        LDAPConnection reference = slapd.connect();
        LDAPConnection ratchet = cluster.connect("s0")) {
      long first = Long.getLong("seed", 1);
      for (long seed = first; seed < first + Integer.getInteger("rounds", 20); seed++) {
        round(seed, reference, ratchet);
      }
    }
    Files.write(Path.of("target", "differences.txt"), differences);
    assertThat(differences).isEmpty();
    assertThat(codesSeen).contains(0, 5, 6, 16, 17, 20, 21, 32, 65, 66, 68, 122);
  }

  private void round(long seed, LDAPConnection reference, LDAPConnection ratchet)
      throws LDAPException {
    String top = "ou=seed" + seed + "," + Cluster.BASE;
    Entry topEntry =
        new Entry(
            top,
            new Attribute("objectClass", "organizationalUnit"),
            new Attribute("ou", "seed" + seed));
    reference.add(topEntry);
    ratchet.add(topEntry);
    SearchRequest everything =
        new SearchRequest(top, SearchScope.SUB, Filter.createPresenceFilter("objectClass"));
    RandomRequests requests = new RandomRequests(new Random(seed), top);
    for (int step = 0; step < REQUESTS_PER_ROUND; step++) {
      List<Entry> entries = new ArrayList<>(reference.search(everything).getSearchEntries());
      entries.sort(Comparator.comparing(Entry::getDN));
      LDAPRequest request = requests.next(entries);
      Answer expected = Answer.of(reference, request);
      Answer actual = Answer.of(ratchet, request);
      codesSeen.add(expected.code());
      boolean documented = KnownDifferences.explain(request, expected, actual);
      if (!documented) {
        compare("seed " + seed + ", " + KnownDifferences.describe(request), expected, actual);
      }
      Answer expectedEntries = Answer.of(reference, everything);
      Answer actualEntries = Answer.of(ratchet, everything);
      if (!expectedEntries.agreesWith(actualEntries)) {
        if (!documented && expected.code() == actual.code()) {
          compare(
              "seed " + seed + ", after " + KnownDifferences.describe(request),
              expectedEntries,
              actualEntries);
        }
        break;
      }
    }
    // Frees the round's gidNumbers for the next.
    DeleteRequest clear = new DeleteRequest(top);
    clear.addControl(new SubtreeDeleteRequestControl());
    ratchet.delete(clear);
  }

  private void compare(String what, Answer expected, Answer actual) {
    if (!expected.agreesWith(actual)) {
      differences.add(
          (what
                  + " | slapd: "
                  + expected.apartFrom(actual)
                  + " | Ratchet: "
                  + actual.apartFrom(expected))
              .replace("," + Cluster.BASE, ""));
    }
  }
}
