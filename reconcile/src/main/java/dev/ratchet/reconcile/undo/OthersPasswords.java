package dev.ratchet.reconcile.undo;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.history.Event;
import dev.ratchet.schema.Types;
import dev.ratchet.security.signin.PasswordAges;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The passwords that stay when someone else has written an account's after the author, going by
 * their dates. It is only for changes from before format 5, which {@link PasswordOrigins} cannot
 * trace.
 *
 * @param doubtful whether one stays that has the date of both their writes, as another had
 */
record OthersPasswords(List<byte[]> values, boolean doubtful) {
  /** A password is dated before it waits to be hashed, and its write is stamped afterwards. */
  private static final long HASHING_MILLIS = 60_000;

  static OthersPasswords among(List<byte[]> held, Entry account, AttributePast past) {
    Event first = Objects.requireNonNull(past.authorsFirst());
    long lastMillis = Objects.requireNonNull(past.authorsLast()).stamp().timeMillis();
    Event others = Objects.requireNonNull(past.othersLast());
    if (isCopy(others)) {
      return new OthersPasswords(held, false);
    }
    PasswordAges ages = new PasswordAges(account);
    long firstMillis = isCopy(first) ? Long.MIN_VALUE : first.stamp().timeMillis() - HASHING_MILLIS;
    long othersSecond = others.stamp().timeMillis() / 1000 * 1000;
    List<byte[]> tied =
        held.stream()
            .filter(value -> ages.setAt(value) >= othersSecond && ages.setAt(value) <= lastMillis)
            .toList();
    // Replaces alone never write this attribute. After an add, the author's comes first.
    boolean wasAdded = account.version(Types.PASSWORD_TIME.name()) >= first.stamp().version();
    List<byte[]> spared =
        !wasAdded || past.wasVoided()
            ? tied
            : tied.size() > 1 ? List.of(tied.getLast()) : List.of();
    return new OthersPasswords(
        Stream.of(
                held.stream().filter(value -> ages.setAt(value) < firstMillis),
                spared.stream(),
                held.stream().filter(value -> ages.setAt(value) > lastMillis))
            .flatMap(some -> some)
            .toList(),
        tied.size() > 1);
  }

  /** A copy replaces all, and its dates say nothing of when it was written. */
  private static boolean isCopy(Event event) {
    return !event.author().command().name().isEmpty();
  }
}
