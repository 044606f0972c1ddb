package dev.ratchet.system;

import static dev.ratchet.system.Cluster.BASE;
import static dev.ratchet.system.Cluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.PublicKey;
import java.security.cert.CertificateFactory;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.openqa.selenium.By;

/** Calls to the help desk, taken on a phone in Tokyo, over HTTPS. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class HelpDeskTest {
  private static final String WARD = "ou=ward," + BASE;
  private static final String ZOE = "uid=zn," + WARD;
  private static final String DESK = "uid=desk," + BASE;
  private static final String BOSS = "uid=boss," + BASE;
  private static final String SAM = "uid=sam," + WARD;
  private static final String SETUP =
      """
      dn: %1$s\nobjectClass: organizationalUnit

      dn: %2$s\nobjectClass: inetOrgPerson\ncn: Zoë <b>Núñez\nsn: Núñez\ncarLicense: KEPT-BACK\nuserPassword: her own password

      dn: %3$s\nobjectClass: inetOrgPerson\ncn: Zoe Nunez of the desk\nsn: Nunez\nuserPassword: the desk's password

      dn: cn=nurses,%1$s\nobjectClass: groupOfMembers

      dn: cn=cars,cn=config\nobjectClass: ratchetReadRule\nratchetAttribute: carLicense

      dn: cn=desk,cn=config\nobjectClass: ratchetAccessRule\nratchetRole: help-desk\nratchetScope: %1$s\nmember: %3$s

      dn: cn=groups,cn=config\nobjectClass: ratchetAccessRule\nratchetRole: editor\nratchetAttribute: member\nmember: %3$s

      dn: %4$s\nobjectClass: inetOrgPerson\ncn: The Boss\nsn: Boss\nuserPassword: the boss's password

      dn: %5$s\nobjectClass: inetOrgPerson\ncn: Sam Reed\nsn: Reed\ntitle: Night nurse\nuserPassword: his own password

      dn: cn=nights,%1$s\nobjectClass: groupOfNames\nowner: %4$s\nmember: uid=left-long-ago,%1$s

      dn: cn=owners,cn=config\nobjectClass: ratchetAccessRule\nratchetRole: group-owner
      """
          .formatted(WARD, ZOE, DESK, BOSS, SAM);

  @AutoClose Cluster cluster;
  @AutoClose Browser browser;

  @BeforeAll
  void start() throws Exception {
    cluster = Cluster.up("--servers", 4, "--sites", 2);
    cluster.lab().down();
    Path config = cluster.lab().server("s0").config();
    Files.writeString(
        config,
        Files.readString(config).replace("admin-listen = 127.0.0.1", "admin-listen = 0.0.0.0"));
    cluster.lab().start(List.of("s0", "s1", "s2", "s3"));
    cluster.awaitServing("s0", "s1", "s2", "s3");
    for (String entry : SETUP.split("\n\n", 0)) {
      Cluster.onceTaken(() -> cluster.modify("s0", entry + "\n")).ok();
    }
    browser = new Browser(trustingOnly(cluster.lab().credentials().resolve("ldap.crt")));
    browser.driver.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", 360, "height", 640, "deviceScaleFactor", 1, "mobile", false));
    browser.driver.executeCdpCommand(
        "Emulation.setTimezoneOverride", Map.of("timezoneId", "Asia/Tokyo"));
  }

  private static String trustingOnly(Path certificate) throws Exception {
    try (InputStream in = Files.newInputStream(certificate)) {
      PublicKey key =
          CertificateFactory.getInstance("X.509").generateCertificate(in).getPublicKey();
      return "--ignore-certificate-errors-spki-list="
          + Base64.getEncoder()
              .encodeToString(MessageDigest.getInstance("SHA-256").digest(key.getEncoded()));
    }
  }

  private void signIn(String name, String password) throws IOException {
    browser.driver.get("https://127.0.0.1:" + cluster.lab().server("s0").ports().admin());
    browser.driver.executeScript("sessionStorage.clear()");
    // A server answers nobody for a moment after a cut has healed.
    eventually(() -> {
      browser.driver.navigate().refresh();
      browser.type("[name=name]", name);
      browser.type("[name=password]", password);
      eventually(
          () -> assertThat(browser.count("#error:not([hidden]), nav:not([hidden])")).isOne());
      assertThat(browser.text()).contains("Sign out");
    });
  }

  @Test
  void sheIsFoundUnlockedResetGroupedAndUndeleted() throws IOException {
    for (int guess = 0;
        cluster.values("s0", "(uid=zn)", "pwdAccountLockedTime").isEmpty();
        guess++) {
      cluster.ldapAs(ZOE, "guess " + guess, "ldapwhoami", "s0", "").failsWith("(49)");
    }
    signIn(DESK, "the desk's password");
    browser.type("[type=search]", "nunez ZOE");
    browser.click(By.linkText("Zoë <b>Núñez"));
    sees("Wrong passwords locked", "came from 127.0.0.1", "add by cn=admin");
    assertThat(browser.text())
        .doesNotContain("KEPT-BACK", "Conflicts", "serving", "Disable", "Enable")
        .doesNotContainPattern("\\dT\\d\\d:");
    fitsTheScreen("desk-locked");

    press("Unlock");
    seesOutcome("Unlocked.");
    Cluster.onceTaken(() -> cluster.ldapAs(ZOE, "her own password", "ldapwhoami", "s2", "")).ok();
    pressAndConfirm("Reset password");
    seesOutcome("The new password is");
    String password = browser.driver.findElement(By.cssSelector("#outcome code")).getText();
    browser.screenshot("desk-reset");
    browser.type("[type=search]", "nurs");
    press("Add");
    seesOutcome("Added to nurses.");
    sees("You set the password " + password);
    Cluster.onceTaken(
            () -> cluster.ldapAs(ZOE, password, "ldappasswd", "s2", "", "-s", "her next password"))
        .ok();
    seesOutcome("no longer works");
    assertThat(browser.text()).doesNotContain(password);
    press("Remove");
    seesOutcome("Removed from nurses.");
    sees("membership by " + DESK, "− memberOf: cn=nurses", "userPassword (secret)");

    browser.driver.navigate().back();
    sees("Find a person", ZOE);
    assertThat(browser.text()).doesNotContain("of the desk");
    cluster.ldap("ldapdelete", "s0", "", ZOE).ok();
    browser.type("[type=search]", ZOE);
    sees("None.");
    press("Look among deleted people");
    sees("Deleted 20");
    fitsTheScreen("desk-deleted");
    browser.click(By.linkText("Zoë <b>Núñez"));
    pressAndConfirm("Undelete");
    seesOutcome("Undeleted.");
    Cluster.onceTaken(() -> cluster.ldapAs(ZOE, "her next password", "ldapwhoami", "s2", "")).ok();

    assertThat(statuses("cluster", "entry", "history", "deleted", "backup", "desk/person?id=1"))
        .isEqualTo(List.of(403L, 403L, 403L, 403L, 403L, 404L));
  }

  @Test
  void anOwnerEditsHerGroupAndNothingElse() throws IOException {
    signIn("boss", "the boss's password");
    sees("Your groups", "nights");
    assertThat(browser.text()).doesNotContain("nurses", "People", "Entries");
    browser.click(By.linkText("nights"));
    sees("Members (1)", "Not a known account");
    pressAndConfirm("Remove");
    seesOutcome("must keep one member");
    browser.type("[type=search]", "reed");
    sees("Night nurse");
    press("Add");
    seesOutcome("Added to nights.");
    sees("Members (2)");
    fitsTheScreen("desk-group");
    browser.click(By.xpath("//li[contains(.,'left-long-ago')]/button"));
    Browser.onceDrawn(() -> browser.driver.switchTo().alert().accept());
    seesOutcome("Removed from nights.");

    assertThat(cluster.values("s0", "(cn=nights)", "member")).containsExactly(SAM);
    assertThat(statuses("cluster", "entry", "history", "deleted", "backup", "conflicts"))
        .containsOnly(403L);

    cluster.modify("s0", replace(BOSS, "nsAccountLock: TRUE")).ok();
    cluster.modify("s0", replace(BOSS, "nsAccountLock: FALSE")).ok();
    assertThat(statuses("desk/own-groups")).containsExactly(403L);
  }

  @Test
  void duringACutThePageVouchesForNothing() throws IOException {
    signIn("desk@fernwood.example", "the desk's password");
    browser.type("[type=search]", "sam");
    browser.click(By.linkText("Sam Reed"));
    sees("Nothing keeps this account");
    try {
      cluster.lab("partition", "s0,s2", "s1,s3").ok();
      Cluster.onceTaken(() -> cluster.modify("s1", replace(SAM, "pwdEndTime: 20200101200000Z")))
          .ok();
      browser.driver.navigate().refresh();
      sees("This may be out of date. Another site is out of reach");
      assertThat(browser.text()).doesNotContain("Nothing keeps this account");
      fitsTheScreen("desk-cut");

      cluster.lab("partition", "s0", "s1,s2,s3").ok();
      cluster.awaitStatus("ratchet remove");
      press("Unlock");
      seesOutcome("Use another server's page");
      sees("What is shown may be out of date");
      assertThat(browser.text()).doesNotContain("remove");
    } finally {
      cluster.lab("heal").ok();
    }
    eventually(() -> {
      browser.driver.navigate().refresh();
      eventually(() -> assertThat(browser.text()).containsAnyOf("Sam Reed", "This server"));
      assertThat(browser.text())
          .contains("The account ended at 2020-01-02 05:00:00.")
          .doesNotContain("out of date");
    });
    cluster.awaitHttpStatus("s2", "ready?for=writes", 200);
  }

  @Test
  void theAdministratorsPagesFitThePhone() throws IOException {
    cluster.lab("partition", "s0,s2", "s1,s3").ok();
    try {
      for (String server : List.of("s0", "s1")) {
        Cluster.onceTaken(() -> cluster.modify(server, People.add("twin"))).ok();
      }
    } finally {
      cluster.lab("heal").ok();
    }
    signIn("admin", cluster.lab().adminPassword());
    sees("serving");
    fitsTheScreen("phone-map");
    browser.click(By.linkText("Timeline"));
    sees("This server's log");
    fitsTheScreen("phone-timeline");
    browser.click(By.linkText("Conflicts"));
    sees("Rename or move");
    fitsTheScreen("phone-conflicts");
    browser.click(By.partialLinkText("twin"));
    sees("Stamps");
    fitsTheScreen("phone-entry");
  }

  private static String replace(String dn, String line) {
    return "dn: %s\nchangetype: modify\nreplace: %s\n%s\n"
        .formatted(dn, line.split(":", 2)[0], line);
  }

  /** What the page's session gets at each path. */
  private List<Object> statuses(String... paths) {
    return List.copyOf(
        (List<?>)
            browser.driver.executeScript(
                """
                const headers = { Authorization: `Bearer ${sessionStorage.getItem("token")}` };
                return Promise.all(arguments[0].map(async (path) => (await fetch(`api/${path}`, { headers })).status));
                """,
                List.of(paths)));
  }

  private void fitsTheScreen(String screenshot) throws IOException {
    browser.screenshot(screenshot);
    assertThat(
            browser.driver.executeScript(
                "return document.documentElement.scrollWidth <= document.documentElement.clientWidth"))
        .as(screenshot)
        .isEqualTo(true);
  }

  private void press(String label) {
    By button = By.xpath("//button[.='" + label + "']");
    // The driver would scroll it to the bottom, below the last outcome.
    Browser.onceDrawn(() ->
        browser.driver.executeScript(
            "arguments[0].scrollIntoView({ block: 'center' })",
            browser.driver.findElement(button)));
    browser.click(button);
  }

  private void pressAndConfirm(String label) {
    press(label);
    Browser.onceDrawn(() -> browser.driver.switchTo().alert().accept());
  }

  private void sees(String... texts) {
    eventually(() -> assertThat(browser.text()).contains(texts));
  }

  /** Within the screen, once the page is drawn again. */
  private void seesOutcome(String text) {
    Browser.onceDrawn(() ->
        assertThat(
                browser.driver.executeScript(
                    """
                    const outcome = document.querySelector("#outcome");
                    const inSight = outcome.getBoundingClientRect().bottom <= innerHeight;
                    return inSight && !document.querySelector("[inert]") ? outcome.innerText : "";
                    """))
            .asString()
            .contains(text));
  }
}
