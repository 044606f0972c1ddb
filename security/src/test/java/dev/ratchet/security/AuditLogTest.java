package dev.ratchet.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.util.json.JSONObject;
import dev.ratchet.security.audit.AuditLog;
import java.io.BufferedReader;
import java.io.FileInputStream;
import java.io.InputStreamReader;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import jdk.jfr.consumer.RecordingStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AuditLogTest {
  @TempDir Path folder;

  @Test
  void usersTextStaysInsideItsField() throws Exception {
    String hostile = "cn=x\",\"result\":0}\n{\"actor\":\"cn=admin\r\u2028\u0085\033[2Jé\\";
    Path file = folder.resolve("audit.log");
    try (AuditLog log = new AuditLog(file, 1 << 20)) {
      log.add(event(hostile));
    }
    List<String> lines = Files.readAllLines(file);
    assertThat(lines).singleElement().asString().matches("[ -~]*");
    JSONObject line = new JSONObject(lines.getFirst());
    assertThat(line.getFieldAsString("target")).isEqualTo(hostile);
    assertThat(line.getFieldAsInteger("result")).isEqualTo(49);
  }

  @Test
  void noLineHasHalfOfACharacter() throws Exception {
    String face = Character.toString(0x1F600);
    Path file = folder.resolve("audit.log");
    try (AuditLog log = new AuditLog(file, 1 << 20)) {
      log.add(event("x" + face.repeat(600)));
      log.add(event("x" + face.charAt(0)));
    }
    assertThat(Files.readAllLines(file))
        .map(line -> new JSONObject(line).getFieldAsString("target"))
        .containsExactly("x" + face.repeat(511) + "...", "x?");
  }

  @Test
  void keepsFourOldFiles() throws Exception {
    for (int i = 0; i < 6; i++) {
      try (AuditLog log = new AuditLog(folder.resolve("audit.log"), 1)) {
        log.add(event("cn=" + i));
      }
    }
    assertThat(folder.toFile().list()).hasSize(4);
    assertThat(folder.resolve("audit.log.1")).content().contains("cn=5");
    assertThat(folder.resolve("audit.log.4")).content().contains("cn=2");
  }

  @Test
  void aLossIsCountedThoughNoEventFollows() throws Exception {
    Path file = folder.resolve("missing/audit.log");
    try (AuditLog log = new AuditLog(file, 1 << 20)) {
      // Keeps the log's thread from taking the event.
      synchronized (log) {
        log.add(event("cn=lost"));
        log.flush();
        Files.createDirectory(file.getParent());
      }
    }
    assertThat(file).content().contains("{\"operation\":\"dropped\",\"events\":1}");
  }

  @Test
  void linesAreSyncedThoughNoEventFollows() throws Exception {
    Path file = folder.resolve("audit.log");
    Semaphore syncs = new Semaphore(0);
    try (RecordingStream recording = new RecordingStream();
        AuditLog log = new AuditLog(file, 1 << 20)) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.onEvent(
          event -> syncs.release(file.toString().equals(event.getString("path")) ? 1 : 0));
      recording.startAsync();
      log.add(event("cn=one"));
      assertThat(syncs.tryAcquire(30, SECONDS)).isTrue();
    }
  }

  @Test
  void aFloodOfSignInsAndRefusalsPushesOutNoWrite() throws Exception {
    Path file = folder.resolve("audit.log");
    try (AuditLog log = new AuditLog(file, 1000)) {
      log.add(new AuditLog.Event(0, "modify", "", "cn=admin", "cn=b", ResultCode.SUCCESS, ""));
      for (int i = 0; i < 100; i++) {
        log.add(event("cn=guessed"));
        log.add(
            new AuditLog.Event(0, "modify", "", "", "cn=b", ResultCode.STRONG_AUTH_REQUIRED, ""));
        log.flush();
      }
    }
    assertThat(folder.resolve("audit.log.4")).content().doesNotContain("cn=admin");
    assertThat(Files.readAllLines(folder.resolve("audit.log.writes")))
        .singleElement()
        .asString()
        .contains("cn=admin");
  }

  @Test
  void noAnswerWaitsForAPipeThatNobodyReads() throws Exception {
    Path pipe = folder.resolve("audit.log");
    assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
    AuditLog log = new AuditLog(pipe, 1 << 20);
    log.add(event("cn=one"));
    assertThat(log.written()).isDone();
    try (var reader = Files.newBufferedReader(pipe)) {
      assertThat(reader.readLine()).contains("cn=one");
    }
    log.close();
  }

  @Test
  void aLineIsInTheFileOnceItsWaitEnds() throws Exception {
    Path file = folder.resolve("audit.log");
    try (AuditLog log = new AuditLog(file, 1 << 20)) {
      log.add(event("cn=one"));
      log.written().join();
      assertThat(file).content().contains("cn=one");
    }
  }

  @Test
  void aFileThatFreezesHoldsUpNoCallerAndWhatIsLostIsCounted() throws Exception {
    Path file = folder.resolve("audit.log");
    AuditLog log = new AuditLog(file, 1 << 20);
    // The log took it for a plain file, and now blocks in opening it, as on a frozen disk.
    assertThat(new ProcessBuilder("mkfifo", file.toString()).start().waitFor()).isZero();
    log.add(event("cn=first"));
    assertThat(CompletableFuture.runAsync(() -> log.written().join())).succeedsWithin(30, SECONDS);
    String name = "cn=" + "x".repeat(16_000);
    for (int i = 0; i < 10_000; i++) {
      log.add(event(name));
      assertThat(log.written()).isDone();
    }

    // Open for writing too, so that the pipe has no end between the log's writes.
    try (RandomAccessFile thawed = new RandomAccessFile(file.toFile(), "rw")) {
      var closing = CompletableFuture.runAsync(log::close);
      var lines =
          new BufferedReader(new InputStreamReader(new FileInputStream(thawed.getFD()), UTF_8));
      assertThat(lines.readLine()).contains("cn=first");
      String count = lines.readLine();
      assertThat(count).contains("\"dropped\"");
      for (int left = 10_000 - new JSONObject(count).getFieldAsInteger("events");
          left > 0;
          left--) {
        assertThat(lines.readLine()).contains("cn=xxx");
      }
      closing.join();
    }
  }

  private static AuditLog.Event event(String target) {
    return new AuditLog.Event(
        0, "bind", "127.0.0.1", "", target, ResultCode.INVALID_CREDENTIALS, "");
  }
}
