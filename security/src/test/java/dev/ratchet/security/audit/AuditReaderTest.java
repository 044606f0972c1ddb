package dev.ratchet.security.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuditReaderTest {
  private AuditFile file;
  private AuditReader reader;
  private AuditReader.Position at = AuditReader.Position.START;

  @BeforeEach
  void open(@TempDir Path scratch) {
    file = new AuditFile(scratch.resolve("audit.log"), 6);
    reader = new AuditReader(scratch.resolve("audit.log"));
  }

  @Test
  void itFollowsRotations() throws IOException {
    write(10, 11);
    assertThat(read()).containsExactly("10");
    write(11, 17);
    assertThat(read()).containsExactly("11", "12", "13", "14", "15", "16");
    at = reader.startOfPresentFile();
    assertThat(read()).containsExactly("16");
  }

  @Test
  void linesThatWereRotatedAwayAreAGap() throws IOException {
    write(10, 11);
    assertThat(read()).containsExactly("10");
    write(11, 22);
    assertThat(read()).containsExactly("gap", "14", "15", "16", "17", "18", "19", "20", "21");
  }

  @Test
  void aLineIsReadOnlyWholeHoweverLong() throws IOException {
    String line = "x".repeat(3 * AuditReader.CHUNK_BYTES);
    Files.writeString(reader.file(), line);
    assertThat(read()).isEmpty();
    Files.writeString(reader.file(), "\n", StandardOpenOption.APPEND);
    assertThat(read()).containsExactly(line);
    Files.writeString(reader.file(), "truncated\n");
    assertThat(read()).containsExactly("gap", "truncated");
  }

  private void write(int from, int to) {
    for (int i = from; i < to; i++) {
      file.append(List.of((i + "\n").getBytes(UTF_8)), 0);
      file.release();
      file.rotateIfFull();
    }
  }

  private List<String> read() throws IOException {
    List<String> lines = new ArrayList<>();
    for (var chunk = reader.after(at); !chunk.lines().isEmpty(); chunk = reader.after(at)) {
      if (chunk.afterGap()) {
        lines.add("gap");
      }
      chunk.lines().forEach(line -> lines.add(new String(line, UTF_8)));
      at = chunk.end();
    }
    return lines;
  }
}
