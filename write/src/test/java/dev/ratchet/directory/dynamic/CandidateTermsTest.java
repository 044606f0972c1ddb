package dev.ratchet.directory.dynamic;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.directory.Directory;
import dev.ratchet.schema.Filter;
import dev.ratchet.store.RowWatch;
import dev.ratchet.store.StoreSettings;
import dev.ratchet.write.fixture.WritableStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CandidateTermsTest {
  private static final int GROUPS = 500;

  @Test
  void planningAChainReadsEachGroupOnlyAFewTimes(@TempDir Path folder) throws Exception {
    List<String> entries =
        new ArrayList<>(
            List.of(
                "dn: o=h|objectClass: organization|o: h",
                "dn: cn=vpn,o=h|objectClass: groupOfNames|cn: vpn|member: o=h"));
    for (int i = 0; i < GROUPS; i++) {
      entries.add(
          "dn: cn=g%1$d,o=h|objectClass: groupOfURLs|cn: g%1$d|memberURL: ldap:///o=h??sub?(l=%1$d)"
              .formatted(i));
    }
    WritableStore.load(folder.resolve("store"), entries);
    try (Directory directory =
        Directory.open(folder.resolve("store"), StoreSettings.forMemory(32 << 20))) {
      Filter chain =
          Filter.compile(
              com.unboundid.ldap.sdk.Filter.create(
                  "(memberOf:1.2.840.113556.1.4.1941:=cn=vpn,o=h)"),
              directory.schema());
      Memberships memberships = new Memberships(new DynamicGroups(directory), Reader.UNLIMITED);
      AtomicLong reads = new AtomicLong();
      Filter planned =
          ScopedValue.where(RowWatch.CURRENT, _ -> reads.incrementAndGet())
              .call(() -> memberships.forIndexes(chain));
      assertThat(planned).isSameAs(chain);
      assertThat(reads).hasValueBetween(GROUPS, 5 * GROUPS);
    }
  }
}
