package dev.ratchet.server.token;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The default setting, on folders that are laid out as each kind of guest is. */
final class GuestTest {
  private static final List<String> AUTO = List.of("auto");

  @TempDir Path root;
  private Guest guest;

  @BeforeEach
  void boot() throws IOException {
    guest = new Guest(root);
    put(Guest.BOOT_ID, "boot 1");
  }

  @Test
  void withNoSourceAServerDoesNotStartUnlessToldToDoWithout() throws IOException {
    put(Guest.VENDOR, "Microsoft Corporation\n");
    assertThatThrownBy(this::token).hasMessageContainingAll("ratchet token check", "token = none");
    assertThat(GenerationToken.of(List.of(), guest).hasSource()).isFalse();
    assertThat(TokenReport.of(AUTO, guest).hasSource()).isFalse();
    assertThat(report()).contains("goes unnoticed", "token = none", "ratchet_vmgenid");
  }

  @Test
  void vmwareGivesItsSessionUntilThereIsAGenerationId() throws IOException {
    put(Guest.VENDOR, "VMware, Inc.\n");
    assertThat(guest.sources(AUTO)).containsOnlyKeys("vmware");
    put(Guest.ACPI, "id 1");
    assertThat(token().outlastsBoot()).isTrue();
    assertThat(token().read()).isEqualTo(GenerationToken.of(List.of("acpi"), guest).read());
    assertThat(report()).contains("does not count as a revert", "storage array");
  }

  @Test
  void qemusIdShowsARevertButRulesNoneOut() throws IOException {
    put(Guest.QEMU, "1".repeat(4096));
    byte[] before = token().read();
    assertThat(token().outlastsBoot()).isFalse();
    assertThat(report()).contains("Every start counts", "hook", "token = qemu", "ZFS");
    put(Guest.QEMU, "2".repeat(4096));
    assertThat(token().continues(before, token().read())).isFalse();
    put(Guest.ACPI, "the same ID");
    assertThat(token().outlastsBoot()).isFalse();
  }

  @Test
  void theHooksTokenAndVmClockCombine() throws IOException {
    put(Guest.QEMU, "1".repeat(4096));
    put(Guest.LIBVIRT, "kept");
    put(Guest.VMCLOCK, "1".repeat(4096));
    byte[] before = token().read();
    put(Guest.VMCLOCK, "2".repeat(4096));
    assertThat(token().is(before)).as("loaded memory").isFalse();

    // libvirt goes back to its first ID at a power cycle.
    put(Guest.BOOT_ID, "boot 2");
    put(Guest.QEMU, "2".repeat(4096));
    assertThat(token().continues(before, token().read())).isTrue();
    assertThat(token().outlastsBoot()).isTrue();

    put(Guest.LIBVIRT, "every-start 1");
    assertThat(report()).contains("Every start counts", "libvirt 9.0");
  }

  private GenerationToken token() {
    return GenerationToken.of(AUTO, guest);
  }

  private String report() {
    return String.join("\n", TokenReport.of(AUTO, guest).lines());
  }

  private void put(String file, String content) throws IOException {
    Files.createDirectories(root.resolve(file).getParent());
    Files.writeString(root.resolve(file), content);
  }
}
