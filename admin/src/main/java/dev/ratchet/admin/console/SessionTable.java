package dev.ratchet.admin.console;

import java.security.SecureRandom;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The console's open sessions, by their tokens. Each lasts eight hours, however much it is used.
 */
final class SessionTable<P> {
  private static final Duration LIFE = Duration.ofHours(8);
  static final int MAX_SESSIONS = 10_000;

  private record Open<P>(String account, P proof, long startNanos) {}

  private final Map<String, Open<P>> open = new ConcurrentHashMap<>();
  private final LongSupplier nanoTime;
  private final Predicate<P> outdated;

  /** {@code outdated} is a quick test for a proof that can never hold again. */
  SessionTable(LongSupplier nanoTime, Predicate<P> outdated) {
    this.nanoTime = nanoTime;
    this.outdated = outdated;
  }

  /** Returns the new session's token. If there is no room, whoever has most loses her oldest. */
  synchronized String add(String account, P proof) {
    open.values().removeIf(this::hasEnded);
    if (open.size() >= MAX_SESSIONS) {
      var byAccount = open.values().stream().collect(Collectors.groupingBy(Open::account));
      List<Open<P>> most = Collections.max(byAccount.values(), Comparator.comparingInt(List::size));
      long now = nanoTime.getAsLong();
      open.values()
          .remove(Collections.max(most, Comparator.comparingLong(it -> now - it.startNanos)));
    }
    byte[] random = new byte[32];
    new SecureRandom().nextBytes(random);
    String token = HexFormat.of().formatHex(random);
    open.put(token, new Open<>(account, proof, nanoTime.getAsLong()));
    return token;
  }

  Optional<P> get(String token) {
    return Optional.ofNullable(open.get(token)).filter(each -> !hasEnded(each)).map(Open::proof);
  }

  void remove(String token) {
    open.remove(token);
  }

  private boolean hasEnded(Open<P> session) {
    return nanoTime.getAsLong() - session.startNanos > LIFE.toNanos()
        || outdated.test(session.proof);
  }
}
