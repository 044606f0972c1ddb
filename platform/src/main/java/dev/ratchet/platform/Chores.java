package dev.ratchet.platform;

/** Whether the process puts off all work that can wait, to leave its host to other servers. */
public final class Chores {
  private static volatile boolean putOff;

  private Chores() {}

  public static void putOff(boolean now) {
    putOff = now;
  }

  public static boolean arePutOff() {
    return putOff;
  }
}
