package dev.ratchet.security.signin;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that a server knows of one account's count of wrong passwords. Every part is dated, so sheets
 * may be merged in any order, and more than once.
 *
 * @param signedInAt the last sign-in that is known, or 0
 * @param guesses those since then
 */
record GuessSheet(long account, long signedInAt, @Nullable Lock lock, List<Wrong> guesses) {
  /** The guesses from {@code since} to {@code at} reached the limit. */
  record Lock(int series, long since, long at) {}

  /** The parts of a {@link Guess} that a count needs. Its tag is {@linkplain Guess#cut cut}. */
  record Wrong(int series, int tag, long millis, long until) {}

  static GuessSheet read(ByteReader in) {
    return new GuessSheet(
        in.varLong(),
        in.signedVarLong(),
        in.flag()
            ? new Lock((int) in.signedVarLong(), in.signedVarLong(), in.signedVarLong())
            : null,
        in.list(from ->
            new Wrong(
                (int) from.signedVarLong(),
                Guess.cut(from.varInt()),
                from.signedVarLong(),
                from.signedVarLong())));
  }

  void write(ByteWriter out) {
    out.varLong(account).signedVarLong(signedInAt).flag(lock != null);
    if (lock != null) {
      out.signedVarLong(lock.series).signedVarLong(lock.since).signedVarLong(lock.at);
    }
    out.list(
        guesses,
        (wrong, to) ->
            to.signedVarLong(wrong.series)
                .varLong(wrong.tag)
                .signedVarLong(wrong.millis)
                .signedVarLong(wrong.until));
  }
}
