package dev.ratchet.server.setup;

import dev.ratchet.peer.trust.ServerKey;
import dev.ratchet.peer.trust.ServerKey.Kind;
import dev.ratchet.platform.Failures;
import dev.ratchet.platform.ServerLog;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** This server's {@link ServerKey}s, as its last run found them. Any thread. */
public final class OwnKeys {
  private static final System.Logger LOG = System.getLogger(ServerLog.EVENTS);

  private final Path data;
  private final Path credentials;
  private volatile List<ServerKey> keys = List.of();

  public OwnKeys(Path data, Path credentials) {
    this.data = data;
    this.credentials = credentials;
  }

  /** The disk's key comes first. There are none before the first run, or if a new disk is full. */
  public List<ServerKey> all() {
    return keys;
  }

  /** Makes those that are missing. Returns what to add to the details of this server's entry. */
  public String load(String address) {
    Map<Kind, ServerKey> found = new EnumMap<>(Kind.class);
    try {
      for (Kind kind : Kind.values()) {
        Optional<ServerKey> stored = kind.read(data, address);
        if (stored.isEmpty() && kind == Kind.SPARE) {
          stored = kind.read(credentials, address);
        }
        ServerKey key = stored.orElseGet(ServerKey::generate);
        kind.keep(key, data, address);
        found.put(kind, key);
        // A server that cannot write there could not keep a new secret either.
        if (kind == Kind.SPARE && Files.isWritable(credentials)) {
          kind.keep(key, credentials, address);
        }
      }
    } catch (IOException e) {
      LOG.log(Level.WARNING, "this server cannot keep a key of its own: " + Failures.describe(e));
    }
    keys = List.copyOf(found.values());
    StringBuilder words = new StringBuilder();
    found.forEach((kind, key) -> words.append(' ').append(kind.wordFor(key)));
    return words.toString();
  }
}
