package dev.ratchet.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The operator's list of peers to stay away from: one address a line, with # comments. */
public final class BlockedPeers {
  static final long POLL_MILLIS = 20;

  private final @Nullable Path file;
  private byte[] content = new byte[0];
  private boolean unreadable;
  private volatile Set<String> addresses = Set.of();

  public BlockedPeers(@Nullable Path file) {
    this.file = file;
    refresh();
  }

  public boolean contains(String address) {
    return addresses.contains(address);
  }

  /** Compares content, because two writes can share a modification time. True on a change. */
  public boolean refresh() {
    byte[] now;
    try {
      now = file != null && Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
    } catch (IOException e) {
      if (!unreadable) {
        PeerLog.LOG.log(Level.WARNING, "cannot read the blocked peers; the last list holds: " + e);
      }
      unreadable = true;
      return false;
    }
    unreadable = false;
    if (Arrays.equals(now, content)) {
      return false;
    }
    content = now;
    Set<String> listed = new HashSet<>();
    for (String line : new String(now, UTF_8).replace("\uFEFF", "").lines().toList()) {
      int comment = line.indexOf('#');
      listed.add((comment < 0 ? line : line.substring(0, comment)).strip());
    }
    listed.remove("");
    addresses = listed;
    PeerLog.LOG.log(Level.INFO, "blocked peers: " + (listed.isEmpty() ? "none" : listed));
    return true;
  }
}
