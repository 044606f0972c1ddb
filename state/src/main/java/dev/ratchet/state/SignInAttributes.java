package dev.ratchet.state;

import java.util.stream.Stream;

/**
 * The attributes whose stamps every sign-in reads. They are told by their first two letters, so a
 * few others count too.
 */
final class SignInAttributes {
  private static final int LOWER_CASE = 0x20;
  private static final int[] STARTS =
      Stream.of("userPassword", "ratchetBarMark", "oathTOTPToken", "logonHours")
          .mapToInt(name -> start(name.charAt(0), name.charAt(1)))
          .toArray();

  private SignInAttributes() {}

  static boolean include(String name) {
    return name.length() > 1 && include(start(name.charAt(0), name.charAt(1)));
  }

  /** The same for the attribute at that place in a record. */
  static boolean include(byte[] record, int attribute) {
    int name = Ber.content(record, Ber.content(record, attribute));
    return include(start(record[name], record[name + 1]));
  }

  private static boolean include(int start) {
    for (int each : STARTS) {
      if (each == start) {
        return true;
      }
    }
    return false;
  }

  private static int start(int first, int second) {
    return (first | LOWER_CASE) << Character.SIZE | second | LOWER_CASE;
  }
}
