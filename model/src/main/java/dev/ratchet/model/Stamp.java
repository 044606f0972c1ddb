package dev.ratchet.model;

import org.jspecify.annotations.Nullable;

/**
 * What decides a conflict: the highest (version, origin time, origin run, origin USN) wins. Those
 * four always describe the change that made the edit. An edit with a step is ordered by that
 * instead, so only {@link #compareTo} can tell which of two edits wins.
 *
 * @param step null in a change's own stamp, and in nearly all others. It needs format 6.
 */
public record Stamp(
    long version, long timeMillis, RunId origin, long originUsn, @Nullable Step step)
    implements Comparable<Stamp> {

  /** Set in an encoded version that a step follows. No clock gets that far. */
  public static final long STEPPED = 1L << 62;

  public Stamp(long version, long timeMillis, RunId origin, long originUsn) {
    this(version, timeMillis, origin, originUsn, null);
  }

  public static Stamp read(ByteReader in) {
    long version = in.varLong();
    boolean stepped = (version & -STEPPED) == STEPPED;
    return new Stamp(
        stepped ? version ^ STEPPED : version,
        in.varLong(),
        RunId.read(in),
        in.varLong(),
        stepped ? Step.read(in) : null);
  }

  public void write(ByteWriter out) {
    out.varLong(step == null ? version : version | STEPPED).varLong(timeMillis);
    origin.write(out);
    out.varLong(originUsn);
    if (step != null) {
      step.write(out);
    }
  }

  /** The stamp of this change's edit that has the step. Its version is never below its place's. */
  public Stamp at(Step place) {
    return new Stamp(
        Math.max(version, place.after().version), timeMillis, origin, originUsn, place);
  }

  /** The place directly after this stamp. No plain write can lie between them. */
  public Step next() {
    return step == null ? new Step(this, 1) : new Step(step.after(), step.count() + 1);
  }

  /**
   * For what remembers only a number of a stamp, as a condensed removal does. Unlike {@link
   * #version}, it never falls as stamps rise.
   */
  public long placeVersion() {
    return place().version;
  }

  public boolean beats(Stamp other) {
    return compareTo(other) > 0;
  }

  @Override
  public int compareTo(Stamp other) {
    if (step == null && other.step == null) {
      return compareOwn(other);
    }
    int byPlace = place().compareOwn(other.place());
    int bySteps = byPlace != 0 ? byPlace : Long.compare(steps(), other.steps());
    return bySteps != 0 ? bySteps : compareOwn(other);
  }

  private Stamp place() {
    return step == null ? this : step.after();
  }

  private long steps() {
    return step == null ? 0 : step.count();
  }

  private int compareOwn(Stamp other) {
    if (version != other.version) {
      return Long.compare(version, other.version);
    }
    if (timeMillis != other.timeMillis) {
      return Long.compare(timeMillis, other.timeMillis);
    }
    int byRun = origin.compareTo(other.origin);
    return byRun != 0 ? byRun : Long.compare(originUsn, other.originUsn);
  }
}
