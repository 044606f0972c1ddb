package dev.ratchet.system;

import static dev.ratchet.system.Cluster.BASE;
import static dev.ratchet.system.Cluster.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ratchet.admin.api.ClusterReport;
import dev.ratchet.admin.api.Member;
import dev.ratchet.admin.api.Reach;
import dev.ratchet.admin.api.RosterReport;
import dev.ratchet.admin.api.Safeguards;
import dev.ratchet.admin.api.ServerReport;
import dev.ratchet.admin.client.Diagnosis;
import dev.ratchet.lab.Disks;
import dev.ratchet.platform.Json;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.openqa.selenium.By;

/** The web console of a real cluster, in a real browser. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ConsoleTest {
  private static final String MARKUP = "<img src=x onerror=alert(1)> & <b>bold</b>";
  private static final int SITES = 14;

  @AutoClose private Cluster cluster;
  @AutoClose private Browser browser;

  @BeforeAll
  void start() throws IOException {
    cluster = Cluster.up("--servers", 4, "--sites", 2);
    browser = new Browser();
  }

  @BeforeEach
  void signIn() throws IOException {
    browser.driver.get(cluster.lab().server("s0").consoleUrl());
    browser.driver.executeScript("sessionStorage.clear()");
    browser.driver.navigate().refresh();
    browser.type("[name=password]", cluster.lab().adminPassword());
    sees("4 of 4 serving");
  }

  @Test
  void onlyAdministratorsGetIn() throws IOException {
    cluster.modify("s0", People.add("porter")).ok();
    cluster.ldap("ldappasswd", "s0", "", "-s", "a porter's password", People.dn("porter")).ok();
    browser.click(By.id("sign-out"));
    browser.type("[name=name]", People.dn("porter"));
    browser.type("[name=password]", "a porter's password");
    sees("not an administrator's name and password");
    assertThat(browser.text()).doesNotContain("serving");
    browser.screenshot("sign-in");
  }

  @Test
  void mapAndTimelineFollowARevert() throws IOException {
    cluster.lab("snapshot", "s1", "old").ok();
    cluster.lab("kill", "s1").ok();
    sees("3 of 4 serving", "ratchet remove s1");
    browser.screenshot("map-down");
    cluster.lab("revert", "s1", "old").ok();
    sees("4 of 4 serving");
    browser.click(By.cssSelector(".tile[title^='s1:']"));
    sees(cluster.invocationId("s1"), "generation token");
    assertThat(browser.count("path.witness")).isPositive();
    browser.screenshot("map");
    browser.click(By.linkText("Timeline"));
    sees("reverted", "generation token");
    browser.screenshot("timeline");
  }

  @Test
  void aServerThatWasSeededAgainIsNotCalledReverted() throws IOException {
    cluster.lab().kill(List.of("s3"));
    Disks.delete(cluster.lab().server("s3").data());
    cluster.lab().start(List.of("s3"));
    cluster.awaitServing("s3");
    browser.click(By.linkText("Timeline"));
    eventually(() ->
        assertThat(browser.text()).containsPattern("s3\\t\\S+\\tre-seeded\\tits disk is empty"));
  }

  @Test
  void valuesThatReadAlikeAreEachShown() throws IOException {
    String more =
        "jpegPhoto:: /9j/4A==\njpegPhoto:: /9j/4Q==\nuserPassword: first one\nuserPassword: second one\n";
    cluster.modify("s0", People.add("double").strip() + "\n" + more).ok();
    browser.driver.executeScript("location.hash = arguments[0]", "#entries/" + People.dn("double"));
    sees("(hidden)\n(hidden)", "(4 bytes of binary data)\n(4 bytes of binary data)");
  }

  @Test
  void aRefusalAtTheEndOfALongListIsInSight() throws IOException {
    browser.driver.executeScript(
        """
        const real = fetch;
        const conflicts = Array.from({ length: 200 }, (_, n) => ({ kind: "orphan", dn: `cn=${n}`, detail: "" }));
        window.fetch = async (url, options) =>
          url.includes("conflicts") ? Response.json({ conflicts }) : real(url, options);
        """);
    browser.click(By.linkText("Conflicts"));
    browser.click(By.xpath("(//button[.='Delete'])[200]"));
    browser.driver.switchTo().alert().accept();
    sees("settled meanwhile");
    assertThat(
            browser.driver.executeScript(
                """
                const { x, y } = document.querySelector("#error").getBoundingClientRect();
                return scrollY > innerHeight && document.elementFromPoint(x + 5, y + 5)?.id;
                """))
        .isEqualTo("error");
    browser.screenshot("refusal");
  }

  @Test
  void directoryTextStaysTextInEntriesAndConflicts() throws IOException {
    String escaped = MARKUP.replaceAll("[<>]", "\\\\$0");
    String entry = "dn: cn=x%s,%s\nobjectClass: device\ncn: x%s\n".formatted(escaped, BASE, MARKUP);
    acrossAPartition(entry, entry);

    browser.click(By.linkText("Conflicts"));
    sees("onerror", "Rename or move");
    assertThat(browser.count("main img, main b")).isZero();
    browser.screenshot("conflicts");
    browser.click(By.xpath("//button[.='Delete']"));
    browser.driver.switchTo().alert().accept();
    sees("No conflicts.");

    browser.click(By.linkText("Entries"));
    browser.type("[type=search]", "x<img");
    browser.click(By.cssSelector("#found a"));
    sees("x" + MARKUP, "entryUUID", "Origin run");
    assertThat(browser.count("main img, main b")).isZero();
    browser.screenshot("entry");
  }

  @Test
  void conflictsAppearByThemselvesAndAStaleDeleteDeletesNobody() throws IOException {
    browser.click(By.linkText("Conflicts"));
    sees("No conflicts.");
    acrossAPartition(account("nora"), account("olle"));
    sees("Its uidNumber 4711 is also that of");
    eventually(() -> assertThat(cluster.ratchet("status").ok()).contains("a clashing number"));
    String rival = browser.text().contains("also that of uid=nora") ? "nora" : "olle";

    // The open question holds the page still while someone else settles the clash.
    browser.click(By.xpath("//button[.='Delete']"));
    cluster
        .modify(
            "s0",
            "dn: %s\nchangetype: modify\nreplace: uidNumber\nuidNumber: 4712\n"
                .formatted(People.dn(rival)))
        .ok();
    browser.driver.switchTo().alert().accept();
    sees("settled meanwhile", "No conflicts.");
    assertThat(cluster.values("s0", "(|(uid=nora)(uid=olle))", "uid")).hasSize(2);
  }

  @Test
  void aDeleteSparesTheEntryThatHasTakenOverTheName() throws IOException {
    String lost = "uid=dup,cn=LostAndFound," + BASE;
    orphanIn("ou=a," + BASE);
    browser.click(By.linkText("Conflicts"));
    sees(lost);

    browser.click(By.xpath("//button[.='Delete']"));
    cluster.ratchet("conflicts", "rename", lost, "uid=first", "--under", BASE).ok();
    orphanIn("ou=b," + BASE);
    browser.driver.switchTo().alert().accept();
    sees("settled meanwhile");
    assertThat(cluster.values("s0", "(uid=dup)", "dn")).containsExactly(lost);

    // One of the two is now both an orphan and a loser.
    orphanIn("ou=c," + BASE);
    cluster.awaitStatus("2 entries have lost a name or parent");
    for (String dn : cluster.values("s0", "(uid=dup*)", "dn")) {
      cluster.ldap("ldapdelete", "s0", "", dn).ok();
    }
  }

  private void orphanIn(String unit) throws IOException {
    cluster.modify("s0", "dn: " + unit + "\nobjectClass: organizationalUnit\n").ok();
    cluster.ratchet("verify", "--wait", 60).ok();
    acrossAPartition(
        "dn: " + unit + "\nchangetype: delete\n",
        "dn: uid=dup," + unit + "\nobjectClass: account\n");
  }

  @Test
  void aTabThatComesBackIsNotGreenUntilItsServerHasAnswered() {
    assertThat(
            browser.driver.executeScript(
                """
                document.dispatchEvent(new Event("visibilitychange"));
                return document.querySelector("#summary").textContent;
                """))
        .isEqualTo("State unknown");
    sees("4 of 4 serving");
  }

  @Test
  void aSlowSearchDoesNotReplaceALaterOne() throws IOException {
    cluster.modify("s0", People.add("early") + People.add("later")).ok();
    browser.click(By.linkText("Entries"));
    browser.driver.executeScript(
        """
        const real = fetch;
        window.fetch = async (url, options) => {
          if (!url.includes("early")) return real(url, options);
          const body = await (await real(url, options)).json();
          await new Promise((resolve) => (window.release = resolve));
          return { status: 200, json: async () => body };
        };
        """);
    browser.type("[type=search]", "early");
    eventually(() ->
        assertThat(browser.driver.executeScript("return 'release' in window")).isEqualTo(true));
    browser.type("[type=search]", "later");
    sees("uid=later");
    browser.driver.executeAsyncScript("release(); setTimeout(arguments[0])");
    assertThat(browser.driver.findElement(By.id("found")).getText()).contains("uid=later");
  }

  @Test
  void anUnchangedRenameLeavesTheConflictListed() throws IOException {
    acrossAPartition(People.add("twin"), People.add("twin"));
    browser.click(By.linkText("Conflicts"));
    browser.click(By.xpath("//button[.='Rename or move']"));
    browser.driver.switchTo().alert().accept();
    sees("Choose another", "It lost its name to " + People.dn("twin"));

    browser.click(By.xpath("//button[.='Rename or move']"));
    browser.driver.switchTo().alert().sendKeys(loser("twin").replace("twin", "other"));
    browser.driver.switchTo().alert().accept();
    sees("without CNF", "It lost its name to " + People.dn("twin"));

    browser.click(By.xpath("//button[.='Rename or move']"));
    browser.driver.switchTo().alert().sendKeys(People.dn("twin2"));
    browser.driver.switchTo().alert().accept();
    sees("No conflicts.");
    assertThat(cluster.values("s0", "(uid=twin*)", "uid"))
        .containsExactlyInAnyOrder("twin", "twin2");
    cluster.ratchet("conflicts", "delete", People.dn("twin2")).failsWith("is not in conflict");
  }

  @Test
  void aConsoleWhoseServerHangsSaysSoAndStillSignsOut() throws IOException {
    cluster.lab("pause", "s0").ok();
    try {
      sees("State unknown", "This server does not answer", "Try another server's console: s");
      browser.screenshot("map-stale");
    } finally {
      cluster.lab("resume", "s0").ok();
    }
    eventually(
        () -> assertThat(browser.text()).contains("4 of 4").doesNotContain("does not answer."));

    cluster.lab("pause", "s0").ok();
    try {
      browser.click(By.id("sign-out"));
      assertThat(browser.text()).contains("Sign in", "Name or DN").doesNotContain("serving");
    } finally {
      cluster.lab("resume", "s0").ok();
    }
  }

  @Test
  void aServerAtTheGateTakesOnlyThePresentPasswordAndShowsItsOwnRevert() throws IOException {
    String admin = cluster.lab().adminDn();
    cluster.ldap("ldappasswd", "s0", "", "-s", "an old password", admin).ok();
    cluster.lab("snapshot", "s0", "old").ok();
    cluster
        .ldapAs(
            admin, "an old password", "ldappasswd", "s0", "", "-s", cluster.lab().adminPassword())
        .ok();
    cluster.lab("partition", "s0").ok();
    try {
      cluster.lab("revert", "s0", "old").ok();
      sees("The session has ended");
      eventually(() -> assertThat(cluster.ratchet("status").ok()).contains("s0: Waiting for"));
      browser.type("[name=password]", "an old password");
      sees("reaches no server that could check your password");

      // It reaches only the other site, and goes on waiting for its witness.
      cluster.lab("kill", "s2").ok();
      cluster.lab("heal").ok();
      eventually(() -> assertThat(cluster.ratchet("status").ok()).contains("s0: Waiting for s2."));
      // Until that site knows that it is alone, it cannot tell a wrong password from a new one.
      eventually(() -> {
        browser.type("[name=password]", "an old password");
        eventually(() -> assertThat(browser.count("#error:not([hidden])")).isOne());
        assertThat(browser.text()).contains("not an administrator's name and password");
      });
      browser.type("[name=password]", cluster.lab().adminPassword());
      sees("2 of 4 serving", "Waiting for s2", "reverted still at the gate s0");
      browser.screenshot("map-gate");

      cluster.lab("pause", "s1", "s3").ok();
      try {
        sees("The server that checked your password does not answer");
      } finally {
        cluster.lab("resume", "s1", "s3").ok();
      }
      sees("2 of 4 serving");

      browser.click(By.linkText("Conflicts"));
      sees("not serving");
      cluster.lab("up").ok();
      sees("No conflicts.", "4 of 4 serving");

      acrossAPartition(People.add("gemini"), People.add("gemini"));
      browser.click(By.xpath("//button[.='Delete']"));
      browser.driver.switchTo().alert().accept();
      sees("began while the server was at the gate", "It lost its name");
      cluster.ratchet("conflicts", "delete", loser("gemini")).ok();
    } finally {
      cluster.lab("heal").ok();
      cluster.lab("up").ok();
    }
  }

  @Test
  void peopleAreFoundByPartOfANameAndPagedPastTwoHundred() throws IOException {
    StringBuilder ldif =
        new StringBuilder("dn: ou=ward," + BASE + "\nobjectClass: organizationalUnit\n\n");
    StringBuilder group =
        new StringBuilder("dn: cn=ward staff," + BASE + "\nobjectClass: groupOfNames\n");
    for (int i = 0; i < 210; i++) {
      String dn = "uid=w%d,ou=ward,%s".formatted(i, BASE);
      ldif.append(
          "dn: %s\nobjectClass: inetOrgPerson\ncn: Ada%d Okafor\nsn: Okafor\n\n".formatted(dn, i));
      group.append("member: ").append(dn).append('\n');
    }
    cluster.modify("s0", ldif.append(group).toString()).ok();
    browser.click(By.linkText("Entries"));
    browser.type("[type=search]", "(broken");
    eventually(() -> assertThat(browser.count("#error:not([hidden])")).isOne());
    browser.type("[type=search]", "kafo ada207");
    sees("uid=w207", "Ada207 Okafor");
    assertThat(browser.count("#error:not([hidden])")).isZero();
    browser.screenshot("find");
    browser.type("[type=search]", "fo ada208");
    sees("uid=w208");
    String name = Base64.getEncoder().encodeToString("山田太郎".getBytes(UTF_8));
    cluster
        .modify(
            "s0",
            "dn: uid=taro,"
                + BASE
                + "\nobjectClass: inetOrgPerson\nsn: de la Cruz\ncn:: "
                + name
                + "\n")
        .ok();
    for (String text : List.of("太郎", "de la Cruz")) {
      browser.type("[type=search]", text);
      sees("uid=taro");
    }

    browser.type("[type=search]", "okafor");
    showsAllAfterOneClick("#found");
    browser.driver.executeScript("location.hash = arguments[0]", "#entries/ou=ward," + BASE);
    showsAllAfterOneClick("aside .card:last-child");
    browser.driver.executeScript("location.hash = arguments[0]", "#entries/cn=ward staff," + BASE);
    showsAllAfterOneClick("td");

    browser.type("[type=search]", "okafor");
    eventually(() -> assertThat(browser.count("#found li a")).isEqualTo(200));
    cluster
        .ldap(
            "ldapdelete",
            "s0",
            "",
            browser.driver.findElement(By.cssSelector("#found li a")).getText())
        .ok();
    showsAllAfterOneClick("#found");

    browser.driver.executeScript("location.hash = arguments[0]", "#entries/ou=ward," + BASE);
    String children = "aside .card:last-child";
    eventually(() -> assertThat(browser.count(children + " li a")).isEqualTo(200));
    cluster.ldap("ldapdelete", "s0", "", "uid=w100,ou=ward," + BASE).ok();
    browser.click(By.cssSelector(children + " button:not([hidden])"));
    eventually(() -> assertThat(browser.count(children + " li a")).isEqualTo(209));
  }

  private String loser(String uid) throws IOException {
    return cluster.values("s0", "(&(sn=" + uid + ")(uid=*CNF:*))", "dn").getFirst();
  }

  private void showsAllAfterOneClick(String list) {
    eventually(() -> assertThat(browser.count(list + " li a")).isEqualTo(200));
    browser.click(By.cssSelector(list + " button:not([hidden])"));
    eventually(() -> assertThat(browser.count(list + " li a")).isEqualTo(210));
    assertThat(browser.count(list + " button:not([hidden])")).isZero();
  }

  @Test
  void selectedTextOutlastsARedraw() throws IOException {
    String id = cluster.invocationId("s3");
    browser.click(By.cssSelector(".tile[title^='s3:']"));
    sees(id);
    browser.driver.executeScript(
        """
        window.chosen = [...document.querySelectorAll("dd")].find((dd) => dd.textContent === arguments[0]);
        getSelection().selectAllChildren(chosen);
        """,
        id);
    eventually(() ->
        assertThat(browser.driver.executeScript("return chosen.isConnected")).isEqualTo(false));
    assertThat(browser.driver.executeScript("return getSelection().toString()")).isEqualTo(id);
  }

  @Test
  void realHostNamesFitTheirSites() throws IOException {
    show(madeUpCluster(21, 3, "ldap-prod-directory-%02d.st-marys.fernwood-health.example"));
    sees("21 of 21 serving");
    browser.click(By.cssSelector(".columns .tile"));
    browser.screenshot("map-host-names");
    assertThat(
            browser.driver.executeScript(
                """
                const tiles = [...document.querySelectorAll(".site .tile")];
                const meet = (a, b) => a.left < b.right && b.left < a.right && a.top < b.bottom && b.top < a.bottom;
                return tiles.filter((tile) => {
                  const [box, site] = [tile, tile.closest(".site")].map((node) => node.getBoundingClientRect());
                  return box.left < site.left || box.right > site.right || tile.scrollWidth > tile.clientWidth
                      || tiles.some((other) => other !== tile && meet(box, other.getBoundingClientRect()));
                }).map((tile) => tile.title);
                """))
        .isEqualTo(List.of());
  }

  private void show(ClusterReport report) {
    browser.driver.executeScript(
        "const report = arguments[0]; window.fetch = async () => new Response(report);",
        Json.pretty(report));
  }

  private static String account(String uid) {
    return """
    dn: %s
    objectClass: account
    objectClass: posixAccount
    cn: x
    uidNumber: 4711
    gidNumber: 100
    homeDirectory: /home/x
    """
        .formatted(People.dn(uid));
  }

  private void acrossAPartition(String onOneSide, String onTheOther) {
    cluster.lab("partition", "s0,s2", "s1,s3").ok();
    eventually(() -> cluster.modify("s0", onOneSide).ok());
    eventually(() -> cluster.modify("s1", onTheOther).ok());
    cluster.lab("heal").ok();
    cluster.ratchet("verify", "--wait", 60).ok();
  }

  /** The page is real, and the report is made up: 320 servers do not fit in a test. */
  @Test
  void threeHundredAndTwentyServersFitOnOneScreen() throws IOException {
    show(madeUpCluster(320, SITES, "ldap%d"));
    sees("316 of 320 serving", "Needs attention (3)");
    browser.type("[type=search]", "LDAP20");
    sees("ldap20:7389");
    browser.screenshot("map-320");
    assertThat(browser.count(".tiles .tile")).isEqualTo(320);
    assertThat(browser.count("path.wan")).isEqualTo(SITES - 1);
    assertThat(browser.driver.executeScript("return document.body.scrollHeight <= innerHeight"))
        .isEqualTo(true);
  }

  private static ClusterReport madeUpCluster(int size, int sites, String hostName) {
    long now = System.currentTimeMillis();
    List<ServerReport> servers = new ArrayList<>();
    for (int i = 0; i < size; i++) {
      Member member =
          new Member(
              hostName.formatted(i), hostName.formatted(i) + ":7389", "site" + i % sites, "", "");
      String supplier = hostName.formatted(i < sites ? 0 : i % sites) + ":7389";
      boolean atGate = i % 100 == 31;
      servers.add(
          i == 77
              ? ServerReport.without(member, ServerReport.UNREACHABLE, "timed out")
              : new ServerReport(
                  member,
                  atGate ? "at-gate" : "serving",
                  "1",
                  new UUID(i, i).toString(),
                  "its files are a copy",
                  atGate ? now : 0,
                  0,
                  0,
                  atGate || i == 200 ? 1_250_000 : i % 9,
                  atGate ? 8 : -1,
                  40_000_000,
                  List.of(supplier),
                  true,
                  List.of(),
                  1000,
                  List.of(),
                  atGate ? "Catching up." : "",
                  List.of(),
                  List.of(),
                  List.of(new ServerReport.Link(supplier, true, true, 0)),
                  Reach.FULL,
                  ServerReport.Formats.UNKNOWN,
                  ServerReport.Downtime.UNKNOWN,
                  ServerReport.Clients.UNKNOWN,
                  null));
    }
    return Diagnosis.of(
        servers, new RosterReport(List.of(), List.of(), 0, List.of(), Safeguards.NONE));
  }

  private void sees(String... texts) {
    eventually(() -> assertThat(browser.text()).contains(texts));
  }
}
