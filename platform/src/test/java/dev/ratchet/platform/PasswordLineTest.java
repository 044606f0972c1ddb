package dev.ratchet.platform;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.Charset;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PasswordLineTest {
  @ParameterizedTest
  @ValueSource(strings = {"grüne wiese", "grüne wiese\n", "\uFEFFgrüne wiese\r\n"})
  void aPipedPasswordIsReadAsItWasTyped(String file) throws IOException {
    assertThat(PasswordLine.of(new ByteArrayInputStream(file.getBytes(UTF_8))))
        .isEqualTo("grüne wiese");
  }

  @ParameterizedTest
  @CsvSource({"windows-1252,grüne", "UTF-16,green", "UTF-16LE,green"})
  void anotherEncodingIsRefused(String encoding, String password) {
    byte[] file = password.getBytes(Charset.forName(encoding));
    assertThatThrownBy(() -> PasswordLine.of(new ByteArrayInputStream(file)))
        .hasMessageContaining("not UTF-8");
  }
}
