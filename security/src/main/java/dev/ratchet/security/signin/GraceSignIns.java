package dev.ratchet.security.signin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.Times;
import dev.ratchet.schema.Types;
import dev.ratchet.security.hashing.Entropy;
import dev.ratchet.write.Writer;
import dev.ratchet.write.request.Refusal;
import dev.ratchet.write.request.ServerWrite;
import dev.ratchet.write.request.WriteOptions;
import dev.ratchet.write.request.WriteResult;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Counts the sign-ins with an expired password. Each is saved in pwdGraceUseTime before its answer,
 * and the owner refuses one too many. A server that can save nothing counts from memory.
 */
public final class GraceSignIns {
  private static final int MAX_ACCOUNTS = 100_000;
  private static final int NANOS_A_SECOND = 1_000_000_000;

  /** The times of one expired password's sign-ins that this server has taken. */
  private record Taken(ByteBuffer password, Deque<String> times) {}

  private final Function<ServerWrite, CompletableFuture<WriteResult>> route;
  private final SequencedMap<Long, Taken> used = new LinkedHashMap<>();

  GraceSignIns(Function<ServerWrite, CompletableFuture<WriteResult>> route) {
    this.route = route;
  }

  /**
   * Takes one and returns how many are left, which is negative if there was none. Fails as busy if
   * the owner is in reach and does not count it.
   */
  CompletableFuture<Long> take(Entry account, byte[] stored, long limit, long expiredAt, long now) {
    if (limit == 0) {
      return CompletableFuture.completedFuture(-1L);
    }
    ByteBuffer password = ByteBuffer.wrap(stored);
    String time = uniqueTime(now);
    long left;
    synchronized (this) {
      Deque<String> own =
          used.compute(
                  account.id(),
                  (_, old) ->
                      old != null && old.password.equals(password)
                          ? old
                          : new Taken(password, new ArrayDeque<>()))
              .times;
      left = limit - Stream.concat(own.stream(), saved(account, expiredAt)).distinct().count() - 1;
      if (left >= 0) {
        own.add(time);
      }
      if (used.size() > MAX_ACCOUNTS) {
        used.pollFirstEntry();
      }
    }
    if (left < 0) {
      return CompletableFuture.completedFuture(left);
    }
    return route
        .apply(new ServerWrite.GraceUse(account.id(), account.dn(), time, expiredAt, limit))
        .thenApply(result -> {
          if (result.code().equals(ResultCode.ASSERTION_FAILED)) {
            return -1L;
          } else if (!result.saved()) {
            forget(account.id(), time);
            throw new CompletionException(
                Refusal.of(ResultCode.BUSY, "the grace login could not be counted; try again"));
          }
          return left;
        });
  }

  private synchronized void forget(long account, String time) {
    if (used.get(account) instanceof Taken taken) {
      taken.times.remove(time);
    }
  }

  synchronized void giveBack(long account) {
    if (used.get(account) instanceof Taken taken) {
      taken.times.pollLast();
    }
  }

  /**
   * Fails with assertionFailed if the account has no sign-in left. A server that is {@code alone}
   * succeeds even if it saves nothing.
   */
  public static CompletableFuture<WriteResult> save(
      ServerWrite.GraceUse use, WriteOptions options, Writer writer, boolean alone) {
    return writer
        .write(
            use.update(),
            options,
            new OwnWrite(
                use.account(), use.dn(), now -> saved(now, use.expiredAt()).count() < use.limit()))
        .thenApply(result ->
            !result.code().equals(ResultCode.ASSERTION_FAILED) && alone
                ? new WriteResult(ResultCode.SUCCESS, null, "", result.usn(), null, null, null)
                : result);
  }

  /** Those since then that the entry shows. */
  static Stream<String> saved(Entry account, long expiredAt) {
    return account.values(Types.PWD_GRACE_USE_TIME.attr()).stream()
        .filter(value -> Times.millis(value, 0) >= expiredAt)
        .map(value -> new String(value, UTF_8));
  }

  /** The fraction is random, so that two servers' values of one second both count. */
  private static String uniqueTime(long now) {
    int fraction = Math.floorMod(ByteBuffer.wrap(Entropy.bytes(4)).getInt(), NANOS_A_SECOND);
    return Times.text(now).replace("Z", String.format(Locale.ROOT, ".%09dZ", fraction));
  }
}
