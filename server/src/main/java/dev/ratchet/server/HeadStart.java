package dev.ratchet.server;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.ratchet.peer.PeerNetwork;
import dev.ratchet.security.Passwords;
import java.util.concurrent.atomic.AtomicBoolean;
import org.rocksdb.RocksDB;

/** Work that a cold process would otherwise do later, while a start or its first client waits. */
public final class HeadStart {
  /** Matches nothing. A small one is enough to load and link the hash's code. */
  private static final String SMALL_ARGON2 =
      "{ARGON2}$argon2id$v=19$m=8,t=1,p=1$AAAAAAAAAAAAAAAAAAAAAA$AAAAAAAAAAAAAAAAAAAAAA";

  private static final AtomicBoolean WARMED = new AtomicBoolean();

  private HeadStart() {}

  /** Loads the native libraries. A failure comes up again where they are needed. */
  public static void begin() {
    Thread.ofPlatform().name("load-peer").daemon().start(PeerNetwork::preload);
    Thread.ofPlatform().name("load-store").daemon().start(RocksDB::loadLibrary);
  }

  /** A client's first bind cannot be answered from a cache, and its first write waits for it. */
  static void atGate() {
    if (!WARMED.getAndSet(true)) {
      byte[] stored = SMALL_ARGON2.getBytes(US_ASCII);
      Thread.ofPlatform().name("warm-up").daemon().start(() -> Passwords.matches(stored, stored));
    }
  }
}
