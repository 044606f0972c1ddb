package dev.ratchet.platform;

import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.UUID;

/** Files that only their owner may read. Each is on the disk when a call returns. */
public final class PrivateFiles {
  private PrivateFiles() {}

  /** Fails if the file exists. */
  public static void create(Path file, String text) throws IOException {
    Files.createFile(
        file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    Files.writeString(file, text, WRITE, SYNC);
    syncFolderOf(file);
  }

  /** Keeps the owner, the group and the mode, so that root leaves a file that the service reads. */
  public static void replace(Path link, String text) throws IOException {
    replace(link, text, link);
  }

  /** Takes the owner, the group and the mode from the model, if that exists. */
  static void replace(Path link, String text, Path model) throws IOException {
    Path file = Files.exists(link) ? link.toRealPath() : link;
    Path draft = file.resolveSibling(file.getFileName() + "." + UUID.randomUUID());
    try {
      create(draft, text);
      if (Files.exists(model)) {
        PosixFileAttributes last = Files.readAttributes(model, PosixFileAttributes.class);
        var view = Files.getFileAttributeView(draft, PosixFileAttributeView.class);
        view.setOwner(last.owner());
        view.setGroup(last.group());
        view.setPermissions(last.permissions());
      }
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
      syncFolderOf(file);
    } finally {
      Files.deleteIfExists(draft);
    }
  }

  /** For a file that another program wrote. */
  static void sync(Path link) throws IOException {
    force(link);
    syncFolderOf(link);
  }

  private static void syncFolderOf(Path file) throws IOException {
    force(file.toAbsolutePath().resolveSibling(""));
  }

  private static void force(Path path) throws IOException {
    try (var channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }
}
