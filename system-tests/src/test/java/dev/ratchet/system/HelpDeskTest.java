package dev.ratchet.system;

import static dev.ratchet.system.Cluster.BASE;
import static dev.ratchet.system.Cluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;

/** A call to the help desk, taken on a phone. */
class HelpDeskTest {
  private static final String WARD = "ou=ward," + BASE;
  private static final String ZOE = "uid=zn," + WARD;
  private static final String DESK = "uid=desk," + BASE;
  private static final String SETUP =
      """
      dn: %1$s\nobjectClass: organizationalUnit

      dn: %2$s\nobjectClass: inetOrgPerson\ncn: Zoë <b>Núñez\nsn: Núñez\ncarLicense: KEPT-BACK\nuserPassword: her own password

      dn: %3$s\nobjectClass: inetOrgPerson\ncn: Zoe Nunez of the desk\nsn: Nunez\nuserPassword: the desk's password

      dn: cn=nurses,%1$s\nobjectClass: groupOfMembers

      dn: cn=cars,cn=config\nobjectClass: ratchetReadRule\nratchetAttribute: carLicense

      dn: cn=desk,cn=config\nobjectClass: ratchetAccessRule\nratchetRole: help-desk\nratchetScope: %1$s\nmember: %3$s

      dn: cn=groups,cn=config\nobjectClass: ratchetAccessRule\nratchetRole: editor\nratchetAttribute: member\nmember: %3$s
      """
          .formatted(WARD, ZOE, DESK);

  @AutoClose Cluster cluster;
  @AutoClose Browser browser;

  @Test
  void sheIsFoundUnlockedResetGroupedAndUndeleted() throws IOException {
    cluster = Cluster.up("--servers", 2);
    cluster.lab().down();
    Path config = cluster.lab().server("s0").config();
    Files.writeString(
        config,
        Files.readString(config).replace("admin-listen = 127.0.0.1", "admin-listen = 0.0.0.0"));
    cluster.lab().start(List.of("s0", "s1"));
    cluster.awaitServing("s0", "s1");
    for (String entry : SETUP.split("\n\n", 0)) {
      Cluster.onceTaken(() -> cluster.modify("s0", entry + "\n")).ok();
    }
    for (int guess = 0;
        cluster.values("s0", "(uid=zn)", "pwdAccountLockedTime").isEmpty();
        guess++) {
      cluster.ldapAs(ZOE, "guess " + guess, "ldapwhoami", "s0", "").failsWith("(49)");
    }
    browser = new Browser("--ignore-certificate-errors");
    browser.driver.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", 360, "height", 640, "deviceScaleFactor", 1, "mobile", false));
    browser.driver.get("https://127.0.0.1:" + cluster.lab().server("s0").ports().admin());
    browser.type("[name=name]", DESK);
    browser.type("[name=password]", "the desk's password");
    browser.type("[type=search]", "nunez ZOE");
    browser.click(By.linkText("Zoë <b>Núñez"));
    sees("Wrong passwords locked", "came from 127.0.0.1", "add by cn=admin");
    assertThat(browser.text()).doesNotContain("KEPT-BACK", "Conflicts", "serving");
    assertThat(
            browser.driver.executeScript(
                "return document.documentElement.scrollWidth <= innerWidth"))
        .isEqualTo(true);
    browser.screenshot("desk-locked");

    press("Unlock");
    seesOutcome("Unlocked.");
    Cluster.onceTaken(() -> cluster.ldapAs(ZOE, "her own password", "ldapwhoami", "s1", "")).ok();
    pressAndConfirm("Disable");
    seesOutcome("no right");
    pressAndConfirm("Reset password");
    seesOutcome("The new password is");
    cluster
        .ldapAs(
            ZOE,
            browser.driver.findElement(By.cssSelector("#outcome code")).getText(),
            "ldappasswd",
            "s1",
            "",
            "-s",
            "her next password")
        .ok();
    browser.screenshot("desk-reset");
    browser.type("[type=search]", "nurs");
    press("Add");
    seesOutcome("Added to nurses.");
    sees("You set the password");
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
    browser.click(By.linkText("Zoë <b>Núñez"));
    pressAndConfirm("Undelete");
    seesOutcome("Undeleted.");
    Cluster.onceTaken(() -> cluster.ldapAs(ZOE, "her next password", "ldapwhoami", "s1", "")).ok();

    assertThat(
            browser.driver.executeScript(
                """
                const headers = { Authorization: `Bearer ${sessionStorage.getItem("token")}` };
                const paths = ["cluster", "entry", "history", "deleted", "backup", "desk/person?id=1"];
                return Promise.all(paths.map(async (path) => (await fetch(`api/${path}`, { headers })).status));
                """))
        .isEqualTo(List.of(403L, 403L, 403L, 403L, 403L, 404L));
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
