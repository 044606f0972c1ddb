package dev.ratchet.reference.model;

/** The model cannot tell what a request would do, so it is not sent. */
final class Undecided extends RuntimeException {
  Undecided() {
    super(null, null, false, false);
  }

  static void unless(boolean decided) {
    if (!decided) {
      throw new Undecided();
    }
  }
}
