package dev.ratchet.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The libvirt hook, called as libvirt calls it, on a file that stands for the guest's disk. */
class LibvirtHookTest {
  @TempDir Path dir;
  private Path disk;
  private String otherDevice = "<disk device='cdrom'><source dev='/dev/sr0'/></disk>";

  @BeforeEach
  void makeDisk() throws IOException {
    disk = Files.writeString(dir.resolve("disk"), "new");
    installVirsh("9.0.0");
  }

  private void installVirsh(String version) {
    Programs.run(
            "#!/bin/sh\necho " + version, List.of("install", "/dev/stdin", dir.resolve("virsh")))
        .ok();
  }

  @Test
  void anOldLibvirtCanLoadMemoryUnderTheSameIdSoEveryStartCounts() throws IOException {
    installVirsh("7.0.0");
    String first = start("a");
    call("release", "a").ok();
    assertThat(start("a")).isNotEqualTo(first).startsWith("every-start ");
  }

  @Test
  void withoutVirshTheGuestStartsAndEveryStartCounts() throws IOException {
    Files.delete(dir.resolve("virsh"));
    assertThat(start("a")).startsWith("every-start ");
  }

  @Test
  void aPowerCycleKeepsTheTokenAndARestoredDiskDoesNot() throws IOException {
    String first = start("a");
    Files.writeString(disk, "written by the guest");
    call("release", "a").ok();
    assertThat(start("a")).isEqualTo(first);
    call("release", "a").ok();
    Files.writeString(disk, "restored");
    // A start that fails early is followed by a release too.
    call("release", "a").ok();
    assertThat(start("a")).isNotEqualTo(first);
  }

  @Test
  void loadedMemoryChangesTheTokenAndTheNextPowerCycleDoesNot() throws IOException {
    String first = start("a");
    call("release", "a").ok();
    String reverted = start("b");
    call("release", "b").ok();
    assertThat(start("a")).isEqualTo(reverted).isNotEqualTo(first);
  }

  @Test
  void afterTheHostsPowerCutTheTokenStaysOnlyIfTheDiskIsOlderThanTheBoot() throws IOException {
    String first = start("a");
    forgetBoot();
    // Ten years on, the host's boot lies after the disk's last change.
    call("start", "a", "env", "NO_FAKE_STAT=1", "faketime", "-f", "+10y").ok();
    assertThat(dir.resolve("token")).hasContent(first);
    forgetBoot();
    Files.writeString(disk, "restored");
    assertThat(start("a")).isNotEqualTo(first);
  }

  @Test
  void aDiskThatIsNoFileGetsANewTokenAtEveryStart() throws IOException {
    Files.delete(disk);
    String first = start("a");
    call("release", "a").ok();
    assertThat(start("a")).isNotEqualTo(first).startsWith("every-start ");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<disk device='lun'><source dev='/dev/mapper/ldap1'/></disk>",
        "<hostdev mode='subsystem' type='scsi'/>",
        "<filesystem type='mount'><source dir='/srv/ldap1'/></filesystem>",
        "<memory model='nvdimm'><source><path>/srv/pmem</path></source></memory>"
      })
  void soDoesStorageThatIsPassedThrough(String device) throws IOException {
    otherDevice = device;
    String first = start("a");
    call("release", "a").ok();
    assertThat(start("a")).isNotEqualTo(first);
  }

  @Test
  void aDomainWithoutAGenidDoesNotStart() {
    call("start", "").failsWith("<genid/>");
  }

  private void forgetBoot() throws IOException {
    Path record = dir.resolve("token.json");
    String boot = Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip();
    Files.writeString(record, Files.readString(record).replace(boot, "earlier"));
  }

  private String start(String genid) throws IOException {
    call("start", genid).ok();
    return Files.readString(dir.resolve("token"));
  }

  private Outcome call(String operation, String genid, String... wrapper) {
    String domain =
        """
        <domain><genid>%s</genid>
          <sysinfo type='fwcfg'><entry name='opt/ratchet/generation' file='%s'/></sysinfo>
          <devices><disk device='disk'><source file='%s'/></disk>%s</devices>
        </domain>
        """
            .formatted(genid, dir.resolve("token"), disk, otherDevice);
    Path hook = Programs.ROOT.resolve("packaging/share/libvirt-hook.py");
    String path = "PATH=" + dir;
    return Programs.run(
        domain,
        List.of(
            Cluster.join(List.of(wrapper), "env", path, hook, "ldap1", operation, "begin", "-")));
  }
}
