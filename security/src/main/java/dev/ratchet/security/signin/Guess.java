package dev.ratchet.security.signin;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;

/**
 * One wrong password, as servers tell each other of it. The same form without a password reports a
 * sign-in, which voids the guesses before it.
 *
 * @param series names the stored password and the last write to the lock. Either one's change
 *     starts the count again.
 * @param tag 32 bits of a hash of the guess, salted with the stored password, or those {@link #cut}
 * @param until when it stops counting
 * @param voidUntil the account's guesses up to this time do not count. Every report carries it, so
 *     reports may arrive in any order.
 * @param limit how many lock the account, or 0 if none do
 * @param source the client's address, or empty if that is not known
 */
record Guess(
    Target target,
    int series,
    int tag,
    long millis,
    long until,
    long voidUntil,
    int limit,
    String source) {
  /**
   * Whose guesses are counted together.
   *
   * @param client empty, unless the account is never locked and so each address has its own count
   */
  record Target(long account, String client) {}

  /** The first byte of this kind of broadcast. */
  private static final int KIND = 1;

  private static final int CUT_TAGS = 1 << 10;

  /**
   * Enough of a tag to recognise a repeat. With more, whoever has a read-only server's disk could
   * find the typos of its passwords at the speed of a fast hash.
   */
  static int cut(int tag) {
    return Math.floorMod(tag, CUT_TAGS);
  }

  static Guess signIn(Target target, long millis) {
    return new Guess(target, 0, 0, millis, 0, millis, 0, "");
  }

  /**
   * The same guess, made after that sign-in and that time even if this server's clock is behind.
   */
  Guess after(long signIn, long time) {
    return new Guess(target, series, tag, Math.max(millis, time + 1), until, signIn, limit, source);
  }

  Guess from(String address) {
    return new Guess(target, series, tag, millis, until, voidUntil, limit, address);
  }

  byte[] encode() {
    return new ByteWriter()
        .unsignedByte(KIND)
        .varLong(target.account)
        .text(target.client)
        .signedVarLong(series)
        .signedVarLong(tag)
        .signedVarLong(millis)
        .signedVarLong(until)
        .signedVarLong(voidUntil)
        .varLong(limit)
        .text(source)
        .toArray();
  }

  static boolean isGuess(byte[] broadcast) {
    return broadcast[0] == KIND;
  }

  static Guess decode(byte[] broadcast) {
    ByteReader in = new ByteReader(broadcast, 1, broadcast.length - 1);
    return new Guess(
        new Target(in.varLong(), in.text()),
        (int) in.signedVarLong(),
        (int) in.signedVarLong(),
        in.signedVarLong(),
        in.signedVarLong(),
        in.signedVarLong(),
        in.varInt(),
        in.hasMore() ? in.text() : "");
  }
}
