package dev.ratchet.readonly.follower;

import dev.ratchet.disk.Folder;
import dev.ratchet.disk.ReadOnlyDirectory;
import java.io.IOException;
import java.nio.file.Path;

/** Makes a stopped server's copy say that it is from before format 6. */
public final class OldCopies {
  private OldCopies() {}

  public static void backdate(Path data) throws IOException {
    try (ReadOnlyDirectory disk = new ReadOnlyDirectory(data);
        Folder copy = disk.openCopy().orElseThrow()) {
      Bookmark mark = Bookmark.load(copy);
      mark.ofSixthFormat = false;
      mark.save(copy);
    }
  }
}
