package dev.ratchet.readonly.follower;

import dev.ratchet.readonly.link.Messages;
import dev.ratchet.security.policy.Caller;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Repeats good sign-ins on a full server, which ends its count of wrong passwords and gives a
 * ticket for writes. Nobody waits, and an account has one report under way at a time.
 */
final class SignInReports {
  /** Blocks. */
  interface Judge {
    Messages.SignedIn verdictOn(Messages.SignIn asked) throws IOException;
  }

  /** A ticket names its client and rests on its password, so only equal ones share a report. */
  private record Key(String client, ByteBuffer password) {}

  private record Report(Messages.SignIn asked, CompletableFuture<Caller.Proof> ticket) {}

  private final Judge source;

  /** Those not yet begun, of each account that has a thread. */
  private final Map<Long, SequencedMap<Key, Report>> waiting = new HashMap<>();

  SignInReports(Judge source) {
    this.source = source;
  }

  /** The future never completes if the source gives no ticket. */
  synchronized CompletableFuture<Caller.Proof> send(long account, Messages.SignIn good) {
    if (waiting.putIfAbsent(account, new LinkedHashMap<>()) == null) {
      Thread.startVirtualThread(() -> sendAll(account));
    }
    return Objects.requireNonNull(waiting.get(account))
        .computeIfAbsent(
            new Key(good.client(), ByteBuffer.wrap(good.password())),
            _ -> new Report(good, new CompletableFuture<>()))
        .ticket;
  }

  private void sendAll(long account) {
    try {
      while (next(account) instanceof Report report) {
        Caller admitted = source.verdictOn(report.asked).result().caller();
        if (admitted.id() == account) {
          report.ticket.complete(Objects.requireNonNull(admitted.proof()));
        }
      }
    } catch (IOException | RuntimeException e) {
      giveUp(account);
    }
  }

  private synchronized @Nullable Report next(long account) {
    var first = Objects.requireNonNull(waiting.get(account)).pollFirstEntry();
    if (first == null) {
      waiting.remove(account);
      return null;
    }
    return first.getValue();
  }

  private synchronized void giveUp(long account) {
    waiting.remove(account);
  }
}
