package dev.ratchet.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ratchet.admin.api.Member;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ZoneRecordsTest {
  private final ZoneRecords records = new ZoneRecords("ldap.example.", "example.");

  @Test
  void eachServerIsListedForTheZoneAndForItsSite() {
    assertThat(records.of(List.of(at("north", "ldap1:389"), at("St. Ann", "b.example.org:1389"))))
        .containsExactly(
            "_ldap._tcp.ldap.example. 30 IN SRV 0 100 389 ldap1.example.",
            "_ldap._tcp.ldap.example. 30 IN SRV 0 100 1389 b.example.org.",
            "_ldap._tcp.north._sites.ldap.example. 30 IN SRV 0 100 389 ldap1.example.",
            "_ldap._tcp.St\\046\\032Ann._sites.ldap.example. 30 IN SRV 0 100 1389 b.example.org.");
  }

  @Test
  void aServerWithoutANameGetsOne() {
    assertThat(records.of(List.of(at("a", "10.0.0.7:389"), at("a", "[fd00::7]:389"))))
        .contains(
            "_ldap._tcp.ldap.example. 30 IN SRV 0 100 389 ip-10-0-0-7.ldap.example.",
            "ip-10-0-0-7.ldap.example. 30 IN A 10.0.0.7",
            "ip-fd00--7.ldap.example. 30 IN AAAA fd00::7");
  }

  @Test
  void aNamedServerThatListensOnOneAddressKeepsItsName() {
    Member server = new Member("ldap1", "ldap1:7389", "a", "ldap://10.0.0.7:389", "");
    assertThat(records.of(List.of(server)))
        .hasSize(2)
        .allMatch(it -> it.endsWith(" ldap1.example."));
  }

  @Test
  void theZonesOwnNameListsAHundredServersOfAllSites() {
    List<String> lines =
        records.of(
            IntStream.range(0, 320)
                .mapToObj(n -> at("s" + n / 23, "s" + n / 23 + "-" + n + ":389"))
                .toList());

    assertThat(lines).filteredOn(it -> it.contains("._sites.")).hasSize(320);
    assertThat(lines)
        .filteredOn(it -> !it.contains("._sites."))
        .hasSize(100)
        .anyMatch(it -> it.contains(" s13-"));
  }

  @Test
  void aZoneMustBeADomainName() {
    assertThat(new ZoneRecords.Domain().convert("example.org")).isEqualTo("example.org.");
    for (String wrong : List.of("", "a..b", "two words", "dc=example")) {
      assertThatThrownBy(() -> new ZoneRecords.Domain().convert(wrong))
          .hasMessageContaining("not a domain name");
    }
  }

  private static Member at(String site, String ldap) {
    return new Member(ldap, ldap, site, "ldap://" + ldap, "");
  }
}
