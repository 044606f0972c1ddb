package dev.ratchet.cli.copy;

import dev.ratchet.archive.restore.Moment;
import dev.ratchet.archive.restore.Undone;
import dev.ratchet.history.EventText;
import dev.ratchet.server.config.ConfigException;
import dev.ratchet.transfer.backup.BackupFile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of a command that reads a backup, or a moment from an archive. */
public final class PastDirectory {
  @Option(
      names = "--archive",
      paramLabel = "FOLDER",
      description = "Read this archive, instead of a backup.")
  @Nullable Path archive;

  @Option(
      names = "--until",
      paramLabel = "TIME",
      description = "The archive's moment, such as 2027-01-08T02:00:00Z. Default: all that it has.")
  @Nullable String until;

  @Mixin BackupKey key = new BackupKey();

  private @Nullable Moment moment;

  public boolean isArchive() {
    if (archive == null && until != null) {
      throw new ConfigException("--until needs --archive");
    }
    return archive != null;
  }

  /** The backup that was given, or else the one that the archive's moment begins with. */
  public Path backup(@Nullable Path given) throws IOException {
    if (isArchive() == (given != null)) {
      throw new ConfigException("give either a backup or --archive");
    } else if (given != null) {
      return given;
    }
    moment = new Moment(Objects.requireNonNull(archive), until == null ? null : time(until));
    return moment.backup();
  }

  private static Instant time(String text) {
    try {
      return Instant.ofEpochMilli(EventText.millis(text, 0));
    } catch (IllegalArgumentException e) {
      throw new ConfigException(String.valueOf(e.getMessage()));
    }
  }

  public BackupKey key() {
    return key;
  }

  /** Fills an empty data directory from the {@link #backup}, and returns the time that it shows. */
  public String unpack(BackupFile backup, Path data, @Nullable Undone undone) throws IOException {
    backup.extractTo(data);
    if (moment == null) {
      LackingSites.warn(backup.manifest());
      return backup.manifest().time();
    }
    moment.addTo(data, key.forChangesIn(Objects.requireNonNull(archive)), undone);
    moment.warnings().forEach(System.err::println);
    return moment.time().toString();
  }
}
