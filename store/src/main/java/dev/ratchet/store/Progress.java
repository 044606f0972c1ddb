package dev.ratchet.store;

/** How far a store has come, and about how many entries it has. */
public record Progress(long usn, long entries) {
  static Progress decode(byte[] bytes) {
    return bytes.length == 0
        ? new Progress(0, 0)
        : new Progress(Keys.lastNumber(bytes), Keys.numberAt(bytes, 0));
  }

  public byte[] encode() {
    return Keys.join(Keys.number(entries), Keys.number(usn));
  }
}
