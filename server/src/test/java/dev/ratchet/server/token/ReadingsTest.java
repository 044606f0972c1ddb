package dev.ratchet.server.token;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ReadingsTest {
  @TempDir Path root;
  private final List<String> warnings = new ArrayList<>();
  private Guest guest;
  private List<String> file;

  @BeforeEach
  void boot() throws IOException {
    guest = new Guest(root);
    file = List.of("file:" + root.resolve("token"));
    Files.createDirectories(root.resolve(Guest.BOOT_ID).getParent());
    write(Guest.BOOT_ID, "first");
  }

  @Test
  void onlyALastingTokenRulesOutARevertAfterABoot() throws IOException {
    write("token", "monday");
    Readings readings = Readings.take(file, warnings::add, guest);
    assertThat(readings.ruleOutRevert(List.of(), guest)).isTrue();
    write(Guest.BOOT_ID, "second");
    assertThat(readings.ruleOutRevert(file, guest)).isTrue();
    assertThat(readings.ruleOutRevert(List.of(), guest)).isFalse();
    write("token", "every-start 2");
    assertThat(readings.ruleOutRevert(file, guest)).isFalse();
  }

  @Test
  void aSourceThatCouldNotBeReadShowsNothing() throws IOException {
    Readings readings = Readings.take(file, warnings::add, guest);
    assertThat(warnings).hasSize(1);
    write("token", "monday");
    assertThat(readings.ruleOutRevert(file, guest)).isTrue();
    write(Guest.BOOT_ID, "second");
    assertThat(readings.ruleOutRevert(file, guest)).isFalse();
  }

  private void write(String name, String text) throws IOException {
    Files.writeString(root.resolve(name), text);
  }
}
