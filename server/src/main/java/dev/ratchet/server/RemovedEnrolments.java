package dev.ratchet.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.model.Sha256;
import dev.ratchet.platform.PrivateFiles;
import dev.ratchet.platform.ServerLog;
import dev.ratchet.replication.ledger.Timeline;
import dev.ratchet.replication.record.Reopenings;
import dev.ratchet.security.EnrolmentRemovals;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.WriteGuard;
import dev.ratchet.write.request.WriteOptions;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * A note of the read-only servers that have been removed, each with the history in which that was.
 * It lies among the credentials, which outlast the data directory. So a cluster that goes back to
 * before a removal makes it again, and a stolen server stays out.
 */
public final class RemovedEnrolments {
  /** {@code deletes} counts those of its entry, so an entry with fewer is from before this one. */
  private record Removal(String history, int deletes) {
    boolean wasUndoneBy(String present, Entry live) {
      return !history.equals(present) && live.state().deletions().size() < deletes;
    }
  }

  private final Path file;
  private String lastHistory = "";
  private Map<String, Entry> lastEnrolled = Map.of();

  public RemovedEnrolments(Path credentials) {
    file = credentials.resolve("removed-read-only");
  }

  /** Whether only going back has undone the removal of the server with this certificate. */
  public boolean isRevived(String certificate, ServingParts run) throws IOException {
    String digest = digestOf(certificate.getBytes(ISO_8859_1));
    return read().get(digest) instanceof Removal removal
        && entriesIn(run, false).get(digest) instanceof Entry live
        && removal.wasUndoneBy(historyOf(run), live);
  }

  /** Notes new removals, forgets those that an operator has undone, and repeats the others. */
  void review(ServingParts run) throws IOException {
    String history = historyOf(run);
    Map<String, Entry> enrolled = entriesIn(run, false);
    Map<String, Removal> noted = read();
    entriesIn(run, true).keySet().stream()
        .filter(each -> !enrolled.containsKey(each))
        .forEach(each -> noted.putIfAbsent(each, new Removal(history, 1)));
    lastEnrolled.forEach((each, entry) -> {
      if (history.equals(lastHistory) && !enrolled.containsKey(each)) {
        noted.put(each, new Removal(history, entry.state().deletions().size() + 1));
      }
    });
    noted
        .entrySet()
        .removeIf(each ->
            enrolled.get(each.getKey()) instanceof Entry live
                && !each.getValue().wasUndoneBy(history, live));
    write(noted);
    lastHistory = history;
    lastEnrolled = enrolled;
    enrolled.forEach((digest, entry) -> {
      if (noted.containsKey(digest)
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
    return run.ask(
            replica -> {
              Timeline line = Timeline.of(replica.ledger());
              long unheard = replica.ledger().roster().marks().get(Reopenings.UNHEARD);
              return line.epoch() + "/" + line.reopenings() + "/" + unheard;
            })
        .join();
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

  private Map<String, Removal> read() throws IOException {
    List<String> lines = Files.isReadable(file) ? Files.readAllLines(file, ISO_8859_1) : List.of();
    Map<String, Removal> noted = new TreeMap<>();
    lines.stream()
        .filter(line -> line.matches("\\S+ \\S+ \\d{1,9}"))
        .map(line -> line.split(" ", -1))
        .forEach(words -> noted.put(words[0], new Removal(words[1], Integer.parseInt(words[2]))));
    return noted;
  }

  /** A host that supplies the credentials read-only keeps none. */
  private void write(Map<String, Removal> noted) throws IOException {
    if (Files.isWritable(file.resolveSibling("")) && !noted.equals(read())) {
      PrivateFiles.replace(
          file,
          noted.entrySet().stream()
              .map(each ->
                  each.getKey()
                      + " "
                      + each.getValue().history
                      + " "
                      + each.getValue().deletes
                      + "\n")
              .collect(Collectors.joining()));
    }
  }
}
