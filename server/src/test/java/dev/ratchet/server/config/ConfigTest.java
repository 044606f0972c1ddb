package dev.ratchet.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ConfigTest {
  private static final String MINIMAL =
      "data = data\naddress = 127.0.0.1:7389\ncredentials = secret\ntoken = file:generation\n";

  @TempDir Path home;

  private Path file(String text) throws Exception {
    return Files.writeString(home.resolve("ratchet.conf"), text);
  }

  @Test
  void readsAFileAsAWindowsEditorSavesIt() throws Exception {
    String text = "\uFEFF# comment\n" + MINIMAL + "site\t= \"Süd#2\" # ward\npeers = a:1, b:2\n";
    Config config = Config.load(file(text.replace("\n", "\r\n")));
    assertThat(config.text(Setting.SITE)).isEqualTo("Süd#2");
    assertThat(config.peers()).containsExactly("a:1", "b:2");
    assertThat(config.data()).isEqualTo(home.resolve("data"));
    assertThat(config.tokenSources()).containsExactly("file:" + home.resolve("generation"));
    assertThat(config.bytes(Setting.CACHE_SIZE)).isEqualTo(512L << 20);
  }

  @Test
  void aNoBreakSpaceFromAWebPageIsASpace() throws Exception {
    Config config = Config.load(file(MINIMAL.replace("= ", "=\u00A0")));
    assertThat(config.data()).isEqualTo(home.resolve("data"));
  }

  @Test
  void takesQuotesAndUnitsAsOtherProgramsWriteThem() throws Exception {
    String text = MINIMAL.replace("= data", "= '/srv/ldap data'");
    Config config = Config.load(file(text + "cache-size = 2 GiB\nmin-free-space = 100mb"));
    assertThat(config.data()).isEqualTo(Path.of("/srv/ldap data"));
    assertThat(config.bytes(Setting.CACHE_SIZE)).isEqualTo(2L << 30);
    assertThat(config.bytes(Setting.MIN_FREE_SPACE)).isEqualTo(100L << 20);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "room = \"Room #2\" | Room #2",
        "room = 'Room #2'  # not 'Room #1' | Room #2",
        "room = Room #2 | Room",
        "room = 'Old' wing # or 'New' | 'Old' wing",
        "room = 't Hoekje # by the lift | 't Hoekje",
        "room = 'St John's' | St John's"
      })
  void noCommentBeginsBetweenQuotes(String line, String room) throws Exception {
    assertThat(Config.load(file(MINIMAL + line)).text(Setting.ROOM)).isEqualTo(room);
  }

  @Test
  void optionsOverrideTheFileInAnyOrder() throws Exception {
    Config config =
        Config.parse(
            List.of("--address=[::1]:9", "--config", "" + file(MINIMAL), "--idle-time", "15m"));
    assertThat(config.address()).isEqualTo("[::1]:9");
    assertThat(config.duration(Setting.IDLE_TIME)).isEqualTo(Duration.ofMinutes(15));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "cache-size = 512 | line 5: cache-size is '512', but must be a size with a unit",
        "ldap-listen = 389 | ldap-listen is '389', but must be a host and a port",
        "ldap-listen = ldap://x:389 | must be a host and a port",
        "peers = a:1,b:70000 | from 1 to 65535",
        "peers = a:1;b:2 | must be a host and a port",
        "peers = me@a:1 | must be a host and a port",
        "peers = :7389 | each with a host",
        "audit-log = ~/audit.log | a path with no ~ or variable",
        "cache-size = B | a size with a unit",
        "idle-time = soon | such as 30s",
        "size-limit = -1 | a whole number above 0",
        "sight = north | unknown key 'sight'; the keys are data,",
        "data = other | data is set twice",
        "site north | expected key = value",
        "ldaps-listen = :636 | needs tls-certificate and tls-key",
        "tls-key = k.pem | set both or neither"
      })
  void namesAWrongLineAndItsFix(String line, String message) throws Exception {
    Path file = file(MINIMAL + line);
    assertThatThrownBy(() -> Config.load(file))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(message);
  }

  @Test
  void theTokenIsFoundByDefaultAndItsFileLiesOutsideTheData() throws Exception {
    Path without = file(MINIMAL.replace("token", "# token"));
    assertThat(Config.load(without).tokenSources()).containsExactly("auto");
    assertThat(Config.parse(List.of("--config", "" + without, "--token", "none")).tokenSources())
        .isEmpty();
    Path inside = file(MINIMAL.replace("file:", "file:data/"));
    assertThatThrownBy(() -> Config.load(inside)).hasMessageContaining("move it outside");
  }

  @Test
  void theManualHasEveryKeyWithItsDefault() throws Exception {
    String manual = Files.readString(Path.of("../docs/configuration.md"));
    for (Setting setting : Setting.values()) {
      String value = setting.defaultValue().isEmpty() ? "" : " `" + setting.defaultValue() + "`";
      assertThat(manual).contains("| `" + setting.key() + "` |" + value);
    }
  }
}
