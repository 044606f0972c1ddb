package dev.ratchet.reference.model;

/** A request must get this result code. */
final class Refused extends RuntimeException {
  static final int NO_SUCH_ATTRIBUTE = 16;
  static final int CONSTRAINT_VIOLATION = 19;
  static final int VALUE_EXISTS = 20;
  static final int INVALID_CREDENTIALS = 49;
  static final int NO_RIGHT = 50;
  static final int UNWILLING = 53;
  static final int NAMING_VIOLATION = 64;
  static final int NOT_A_LEAF = 66;
  static final int NAME_TAKEN = 68;
  static final int ASSERTION_FAILED = 122;

  final int code;

  private Refused(int code) {
    super(null, null, false, false);
    this.code = code;
  }

  static void when(boolean faulty, int code) {
    if (faulty) {
      throw new Refused(code);
    }
  }
}
