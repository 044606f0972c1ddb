package dev.ratchet.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.model.Sha256;
import dev.ratchet.platform.PrivateFiles;
import dev.ratchet.platform.ServerLog;
import dev.ratchet.replication.ledger.Timeline;
import dev.ratchet.security.EnrolmentRemovals;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.WriteGuard;
import dev.ratchet.write.request.WriteOptions;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * A note of the read-only servers that have been removed, each with the history in which that was.
 * It lies among the credentials, which outlast the data directory. So a cluster that goes back to
 * before a removal makes it again, and a stolen server stays out.
 */
public final class RemovedEnrolments {
  private final Path file;
  private String lastHistory = "";
  private Set<String> lastEnrolled = Set.of();

  public RemovedEnrolments(Path credentials) {
    file = credentials.resolve("removed-read-only");
  }

  /** Whether only going back has undone the removal of the server with this certificate. */
  public boolean isRevived(String certificate, ServingParts run) throws IOException {
    return read().get(digestOf(certificate.getBytes(ISO_8859_1))) instanceof String removedIn
        && !removedIn.equals(historyOf(run));
  }

  /** Notes the removals and undeletes since the last call, and removes what has been revived. */
  void review(ServingParts run) throws IOException {
    String history = historyOf(run);
    Map<String, Entry> enrolled = entriesIn(run, false);
    Map<String, String> noted = read();
    Set<String> gone = new HashSet<>(entriesIn(run, true).keySet());
    if (history.equals(lastHistory)) {
      gone.addAll(lastEnrolled);
      noted.keySet().removeIf(each -> enrolled.containsKey(each) && !lastEnrolled.contains(each));
    }
    gone.removeAll(enrolled.keySet());
    gone.forEach(each -> noted.put(each, history));
    write(noted);
    lastHistory = history;
    lastEnrolled = enrolled.keySet();
    enrolled.forEach((digest, entry) -> {
      if (!noted.getOrDefault(digest, history).equals(history)
          && run.writer()
              .write(new ParsedWrite.Delete(entry.dn()), WriteOptions.NONE, WriteGuard.NONE)
              .join()
              .saved()) {
        System.getLogger(ServerLog.EVENTS)
            .log(Level.WARNING, "removed " + entry.dn() + " again, which going back had enrolled");
      }
    });
  }

  private static String historyOf(ServingParts run) {
    Timeline line = run.ask(replica -> Timeline.of(replica.ledger())).join();
    return line.epoch() + "/" + line.reopenings();
  }

  /** The enrolments, or the removals that wait for their servers, by their certificates. */
  private static Map<String, Entry> entriesIn(ServingParts run, boolean removals) {
    Map<String, Entry> enrolled = new HashMap<>();
    for (Entry entry : Permit.enrolments(run.directory())) {
      if (EnrolmentRemovals.nameOf(entry).contains(EnrolmentRemovals.MARK) == removals) {
        entry
            .values(run.directory().schema().attr(EnrolmentRemovals.CERTIFICATE))
            .forEach(certificate -> enrolled.put(digestOf(certificate), entry));
      }
    }
    return enrolled;
  }

  private static String digestOf(byte[] certificate) {
    return HexFormat.of().formatHex(Sha256.newDigest().digest(certificate));
  }

  private Map<String, String> read() throws IOException {
    List<String> lines = Files.isReadable(file) ? Files.readAllLines(file, ISO_8859_1) : List.of();
    Map<String, String> noted = new TreeMap<>();
    lines.stream()
        .map(line -> line.split(" ", 2))
        .forEach(words -> noted.put(words[0], words[words.length - 1]));
    return noted;
  }

  /** A host that supplies the credentials read-only keeps none. */
  private void write(Map<String, String> noted) throws IOException {
    if (Files.isWritable(file.resolveSibling("")) && !noted.equals(read())) {
      PrivateFiles.replace(
          file,
          noted.entrySet().stream()
              .map(each -> each.getKey() + " " + each.getValue() + "\n")
              .collect(Collectors.joining()));
    }
  }
}
