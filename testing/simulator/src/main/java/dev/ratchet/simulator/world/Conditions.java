package dev.ratchet.simulator.world;

/**
 * The hardware of one simulation. Times are in microseconds.
 *
 * @param erratic whether delays have a long tail and events are handled in uneven bursts
 * @param segmentBatches batches in a journal segment, the unit of trimming
 * @param encodes whether messages pass through the wire codec, which also counts their bytes
 * @param recordEvery one machine in this many keeps the inputs that a memory snapshot needs; 0 for
 *     none
 */
public record Conditions(
    long lanDelay,
    long wanDelay,
    long syncDelay,
    long applyDelay,
    boolean erratic,
    int segmentBatches,
    boolean encodes,
    int recordEvery) {

  /** Steady and quick, for scripted histories. */
  public static final Conditions CALM = new Conditions(200, 20_000, 500, 200, false, 2, true, 1);

  public Conditions withSyncDelay(long micros) {
    return new Conditions(
        lanDelay, wanDelay, micros, applyDelay, erratic, segmentBatches, encodes, recordEvery);
  }
}
