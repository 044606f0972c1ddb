package dev.ratchet.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Follows the fleet's guide as it is printed, with the real package and Ansible, on throwaway
 * machines.
 */
class FleetGuideTest {
  /** Does what cloud-init would with the example's files and commands. The disk is a directory. */
  private static final String AFTERWARDS =
      """
      tar -C ldap7 -c . | ssh ldap7 'mkdir /disk && tar -C /disk -x'
      python3 - <<'END' | sed 's,LABEL=RATCHET,--bind /disk,; s,= auto,= file:/run/generation,' | ssh ldap7 'cat >/first-boot && sh /first-boot'
      import shlex, yaml
      data = yaml.safe_load(open("/usr/share/ratchet/cloud-init.yml"))
      for file in data["write_files"]:
          print("printf %s", shlex.quote(file["content"]), "| install -Dm644 /dev/stdin", file["path"])
      print(*data["runcmd"], sep="\\n")
      END
      ssh ldap7 ratchet status --check --wait 200
      ssh ldap7 'sed s/=.:7389/=ldap8:7389/ /etc/ratchet/ratchet.conf >/new.conf; ! ratchet status --check --config /new.conf 2>&1'
      ssh ldap1 'test ! -e /etc/ratchet/credentials/admin-password -a ! -e /etc/ratchet/credentials-authority/ca-key.pem'
      play() { ansible-playbook -i inventory.yml /usr/share/ratchet/ansible/fleet.yml --limit ldap1.example.org "$@"; }
      ratchet backup-key safe/backup
      echo 'ratchet_archive: { hosts: { vault.example.org: { ratchet_package: /mnt/ratchet.deb, ratchet_system_packages: [] } } }' >>inventory.yml
      ansible-playbook -i inventory.yml /usr/share/ratchet/ansible/fleet.yml --limit vault.example.org
      ssh vault 'timeout 200 sh -c "until grep In.step /var/log/ratchet-archive.log; do sleep 0.2; done"'
      play -e ratchet_founder=ldap1.example.org -e '{ratchet_config: {cache-size: lots}}' || echo "A bad file was refused."
      ssh ldap1 ratchet settings check /etc/ratchet/ratchet.conf
      """;

  @Test
  void emptyMachinesBecomeTwoSites(@TempDir Path work) throws IOException {
    assumeTrue(
        Programs.run("unshare", "--mount", "--net", "true").exitCode() == 0,
        "needs root, for namespaces");
    Programs.ratchet("package", work).ok();
    // The machines have Java and no network. Two in a site are enough.
    String guide =
        Manual.commands("fleet.md")
            .replace("[openjdk-25-jre-headless, chrony]", "[]\n    ratchet_wait: 200")
            .replace("token: auto", "token: 'file:/run/generation'")
            .replace("[1:3]", "[1:2]")
            .replace("[4:6]", "[4:5]");
    Files.writeString(
        work.resolve("script"),
        "export ANSIBLE_PIPELINING=1 ANSIBLE_SSH_TRANSFER_METHOD=piped ANSIBLE_REMOTE_USER=root\n"
            + guide
            + AFTERWARDS);

    assertThat(
            Programs.run(
                    "src/test/resources/fleet/machines",
                    work,
                    "ldap1",
                    "ldap2",
                    "ldap4",
                    "ldap5",
                    "ldap7",
                    "vault")
                .ok())
        .contains(
            "4 of 4 serving in 2 sites",
            "dn:uid=ada,",
            "ldap8:7389, is not in the cluster",
            "size-limit = 5000",
            "5 of 5 serving in 2 sites",
            "In step",
            "cache-size is 'lots'",
            "A bad file was refused.")
        .containsPattern("changed=0 +unreachable=0 +failed=1");
  }
}
