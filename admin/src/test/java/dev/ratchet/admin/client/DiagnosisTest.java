package dev.ratchet.admin.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.admin.api.ClusterReport;
import dev.ratchet.admin.api.ClusterReport.Finding;
import dev.ratchet.admin.api.Member;
import dev.ratchet.admin.api.Reach;
import dev.ratchet.admin.api.RosterReport;
import dev.ratchet.admin.api.Safeguards;
import dev.ratchet.admin.api.ServerReport;
import dev.ratchet.platform.Json;
import dev.ratchet.platform.Wording;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Servers are named by site and number: a1 is in the site a. */
final class DiagnosisTest {
  @Test
  void sidesOfAPartitionAreUnhealthyAlthoughEachServerIsWell() {
    ClusterReport cluster =
        diagnose(up("a1", "a2"), up("a2", "a3"), up("a3"), up("b1", "b2"), up("b2"));
    assertThat(cluster.healthy()).isFalse();
    assertThat(only(cluster).servers()).containsExactly("b1", "b2");
    assertThat(only(cluster).text()).startsWith("Cut off from a1, a2, a3,");
  }

  @Test
  void aServerThatHasLinksIsNotOfferedForRemovalAndStillJoinsTheOthers() {
    ClusterReport cluster = diagnose(up("a1", "a2"), silent("a2"), up("a3", "a2"));
    assertThat(only(cluster).text()).contains("admin port").doesNotContain("remove");
  }

  @Test
  void aSilentSiteIsOneFindingAndIsNotOfferedForRemoval() {
    ClusterReport cluster = diagnose(up("a1", "a2"), up("a2"), silent("b1"), silent("b2"));
    assertThat(only(cluster).servers()).containsExactly("b1", "b2");
    assertThat(only(cluster).text()).contains("the site b").doesNotContain("remove");
  }

  @Test
  void serversWithTheSameTroubleShareAFindingThatUsesNames() {
    String step = "Waiting for a1:7389.";
    ClusterReport cluster =
        diagnose(
            up("a1"),
            ServerReport.without(member("a2"), "at-gate", step),
            ServerReport.without(member("a3"), "at-gate", step));
    assertThat(only(cluster))
        .isEqualTo(new Finding("gate", List.of("a2", "a3"), "Waiting for a1."));
  }

  @Test
  void aCutOffSiteIsUnhealthyAlthoughItsLinksAreBack() {
    Reach cutOff = new Reach(true, false, List.of(), false, false);
    ClusterReport cluster = diagnose(up("a1", "b1"), serving("b1", "0.2.0", cutOff, "a1"));
    assertThat(cluster.healthy()).isFalse();
    assertThat(only(cluster).text()).contains("The site b is cut off", "in this site only");
  }

  @Test
  void aServerWithoutAWitnessDoesNotSpeakForItsSite() {
    Reach cutOff = new Reach(true, false, List.of(), false, false);
    assertThat(diagnose(up("a1", "b1"), serving("b1", "0.2.0", cutOff, false, "a1")).attention())
        .anyMatch(finding -> finding.text().startsWith("No witness that counts"))
        .noneMatch(finding -> finding.text().contains("it refuses writes"));
  }

  @Test
  void aServerThatIsAloneIsNotSaidToSaveWritesOrToLackOnlyTheWan() {
    Reach alone = new Reach(true, false, List.of(), true, false);
    assertThat(diagnose(up("a1"), serving("b1", "0.2.0", alone)).attention())
        .anyMatch(finding -> finding.text().contains("Reaches no other server"))
        .noneMatch(finding -> finding.text().matches(".*(WAN|saved in this site).*"));
  }

  @Test
  void eachPartOfASplitSiteSaysSoAlthoughAnotherSiteJoinsThem() {
    ClusterReport cluster = diagnose(without("a1", "a2"), without("a2", "a1"), up("b1"));
    assertThat(cluster.attention())
        .containsExactly(
            new Finding("split", List.of("a1"), "The site is split: this part does not reach a2."),
            new Finding("split", List.of("a2"), "The site is split: this part does not reach a1."));
  }

  private static ServerReport without(String name, String missing) {
    return serving(
        name, "0.2.0", new Reach(false, false, List.of(missing + ":7389"), false, false), "b1");
  }

  @Test
  void everyPartOfAReachSurvivesJson() {
    ServerReport report =
        serving("a1", "0.4.0", new Reach(true, true, List.of("a2:7389"), true, true));
    assertThat(Json.read(ServerReport.class, Json.write(report))).isEqualTo(report);
  }

  @Test
  void aReportWithoutAReachReadsAsAFullOne() {
    String json = new String(Json.write(up("a1")), UTF_8).replaceAll(",\"reach\":\\{.*?}", "");
    assertThat(json).doesNotContain("reach");
    assertThat(Json.read(ServerReport.class, json.getBytes(UTF_8))).isEqualTo(up("a1"));
  }

  @Test
  void aServerWithNoTokenSourceIsWarnedOfAndStaysHealthy() {
    ClusterReport report =
        diagnose(edited(up("a1"), "\"warnings\":\\[]", "\"warnings\":[\"Set a token.\"]"));
    assertThat(report.healthy()).isTrue();
    assertThat(report.attention()).extracting(Finding::text).contains("WARNING. Set a token.");
  }

  @Test
  void aServerThatCannotReadTheClustersFormatIsToldToUpgrade() {
    ServerReport upgraded =
        edited(serving("a1", "0.6.0"), "\"inUse\":0,\"newest\":0", "\"inUse\":3,\"newest\":4");
    ServerReport last =
        edited(serving("a2", "0.5.0"), "\"inUse\":0,\"newest\":0", "\"inUse\":3,\"newest\":3");
    assertThat(diagnose(upgraded, edited(last, ",\"warnings\":\\[]", "")).attention())
        .noneMatch(finding -> finding.text().contains("cannot join"));
    ServerReport old = edited(serving("a2", "0.3.0"), ",\"(reach|formats)\":\\{.*?}", "");
    old = edited(old, "\"state\":\"serving\"", "\"state\":\"at-gate\"");
    old = edited(old, "\"nextStep\":\"\"", "\"nextStep\":\"Waiting for a1. Declare it gone.\"");
    assertThat(diagnose(upgraded, old).attention())
        .filteredOn(finding -> finding.servers().contains("a2"))
        .singleElement()
        .extracting(Finding::text)
        .asString()
        .contains("Version 0.3.0 cannot join", "Upgrade it");
  }

  @Test
  void serversWhoseDisksAllEndBeforeTheFirstStartWereDownTogether() {
    long now = System.currentTimeMillis();
    ServerReport first = down("a1", now - 9_000_000, now - 60_000);
    ClusterReport cluster = diagnose(first, down("a2", now - 7_200_000, now - 1000));
    assertThat(cluster.healthy()).isTrue();
    assertThat(only(cluster).text())
        .startsWith("All servers were down together")
        .contains(Wording.time(Instant.ofEpochMilli(now - 7_200_000)));

    assertThat(diagnose(first, down("a2", now - 30_000, now - 1000)).attention())
        .as("restarted in turn")
        .isEmpty();
    assertThat(diagnose(down("a1", 0, now), down("a2", 0, now)).attention()).as("new").isEmpty();
    assertThat(diagnose(down("a1", 1, 2), down("a2", 1, 2)).attention()).as("long ago").isEmpty();
  }

  private static ServerReport down(String name, long diskEnd, long start) {
    return edited(
        up(name, name.equals("a1") ? "a2" : "a1"),
        "\"diskEndMillis\":0,\"endMillis\":0",
        "\"diskEndMillis\":%d,\"endMillis\":%d".formatted(diskEnd, start));
  }

  private static ServerReport edited(ServerReport report, String pattern, String text) {
    String json = new String(Json.write(report), UTF_8).replaceAll(pattern, text);
    return Json.read(ServerReport.class, json.getBytes(UTF_8));
  }

  @Test
  void mixedVersionsAreToldButHealthy() {
    ClusterReport cluster = diagnose(serving("a1", "0.1.0", "a2"), up("a2"));
    assertThat(cluster.healthy()).isTrue();
    assertThat(only(cluster).text()).contains("0.1.0 on a1; 0.2.0 on a2");
  }

  @Test
  void aRosterFromTheFirstReleaseHasNoConflicts() {
    byte[] json = "{\"members\":[],\"timeline\":[]}".getBytes(UTF_8);
    assertThat(Json.read(RosterReport.class, json).conflicts()).isZero();
  }

  private static ClusterReport diagnose(ServerReport... servers) {
    return Diagnosis.of(
        List.of(servers), new RosterReport(List.of(), List.of(), 0, List.of(), Safeguards.NONE));
  }

  private static Finding only(ClusterReport cluster) {
    assertThat(cluster.attention()).hasSize(1);
    return cluster.attention().getFirst();
  }

  private static Member member(String name) {
    return new Member(name, name + ":7389", name.substring(0, 1), "", "");
  }

  private static ServerReport silent(String name) {
    return ServerReport.without(member(name), ServerReport.UNREACHABLE, "timed out");
  }

  private static ServerReport up(String name, String... linked) {
    return serving(name, "0.2.0", linked);
  }

  private static ServerReport serving(String name, String version, String... linked) {
    return serving(name, version, Reach.FULL, linked);
  }

  private static ServerReport serving(String name, String version, Reach reach, String... linked) {
    return serving(name, version, reach, true, linked);
  }

  private static ServerReport serving(
      String name, String version, Reach reach, boolean witnessed, String... linked) {
    List<String> none = List.of();
    List<ServerReport.Link> links =
        Stream.of(linked).map(to -> new ServerReport.Link(to + ":7389", true, true, 0)).toList();
    return new ServerReport(
        member(name),
        "serving",
        version,
        "id",
        "",
        0,
        0,
        0,
        0,
        -1,
        0,
        none,
        witnessed,
        none,
        1,
        none,
        "",
        none,
        none,
        links,
        reach,
        ServerReport.Formats.UNKNOWN,
        ServerReport.Downtime.UNKNOWN,
        ServerReport.Clients.UNKNOWN,
        null);
  }
}
