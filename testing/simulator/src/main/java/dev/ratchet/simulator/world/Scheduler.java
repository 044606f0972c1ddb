package dev.ratchet.simulator.world;

import java.util.PriorityQueue;

/** Simulated time in microseconds. Tasks due at one instant run in the order of scheduling. */
public final class Scheduler {
  public static final long MILLISECOND = 1_000;
  public static final long SECOND = 1_000_000;

  private final PriorityQueue<Task> tasks = new PriorityQueue<>();
  private long now;
  private long scheduled;

  private record Task(long time, long order, Runnable action) implements Comparable<Task> {
    @Override
    public int compareTo(Task other) {
      return time != other.time ? Long.compare(time, other.time) : Long.compare(order, other.order);
    }
  }

  public long now() {
    return now;
  }

  public void after(long delay, Runnable action) {
    at(now + delay, action);
  }

  public void at(long time, Runnable action) {
    tasks.add(new Task(Math.max(time, now), scheduled++, action));
  }

  /** Runs the next task that is due by the deadline, or else moves to the deadline. */
  public boolean step(long deadline) {
    Task next = tasks.peek();
    if (next == null || next.time > deadline) {
      now = Math.max(now, deadline);
      return false;
    }
    tasks.remove();
    now = next.time;
    next.action.run();
    return true;
  }
}
