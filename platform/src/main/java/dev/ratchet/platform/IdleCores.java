package dev.ratchet.platform;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;

/** Measures how many more cores this process could have used. For one thread at a time. */
public final class IdleCores {
  private static final double NANOS_A_TICK = 1e7;
  private static final String MASK = "Cpus_allowed:";

  // The columns of proc_stat(5).
  private static final int IDLE = 4;
  private static final int WAITING_FOR_DISK = 5;
  private static final int STOLEN = 8;

  /** Mean cores: left idle, used by this process, and withheld by the hypervisor. */
  public record Reading(double idle, double own, double stolen) {}

  private final BigInteger allowed;
  private long nanos;
  private long idleTicks;
  private long ownTicks;
  private long stolenTicks;

  public IdleCores() throws IOException {
    String status = Files.readString(Path.of("/proc/self/status"));
    int start = status.indexOf(MASK) + MASK.length();
    String mask = status.substring(start, status.indexOf('\n', start));
    allowed = new BigInteger(mask.strip().replace(",", ""), 16);
    var _ = sinceLastCall();
  }

  public double sinceLastCall() throws IOException {
    return read().idle;
  }

  /** A container's quota can be used up while the machine's cores idle, so both count. */
  public Reading read() throws IOException {
    long nowNanos = System.nanoTime();
    long nowIdle = 0;
    long nowStolen = 0;
    for (String line : Files.readAllLines(Path.of("/proc/stat"))) {
      if (line.startsWith("cpu") && !line.startsWith("cpu ")) {
        String[] fields = line.split(" ", -1);
        if (allowed.testBit(Integer.parseInt(fields[0].substring("cpu".length())))) {
          nowIdle += Long.parseLong(fields[IDLE]) + Long.parseLong(fields[WAITING_FOR_DISK]);
          nowStolen += Long.parseLong(fields[STOLEN]);
        }
      }
    }
    long nowOwn = LinuxScheduler.state("/proc/self").ticks();
    double ticks = (nowNanos - nanos) / NANOS_A_TICK;
    double own = (nowOwn - ownTicks) / ticks;
    Reading reading =
        new Reading(
            Math.min(
                (nowIdle - idleTicks) / ticks, Runtime.getRuntime().availableProcessors() - own),
            own,
            (nowStolen - stolenTicks) / ticks);
    nanos = nowNanos;
    idleTicks = nowIdle;
    ownTicks = nowOwn;
    stolenTicks = nowStolen;
    return reading;
  }
}
