package dev.ratchet.disk;

/**
 * Sizes of a data directory's files.
 *
 * @param segmentBytes bounds what a start reads of the journal
 * @param segmentMillis ends a segment by age too, so that a quiet journal can be trimmed
 * @param minFreeBytes with less free space the disk counts as full
 */
public record DiskLimits(int segmentBytes, long segmentMillis, long minFreeBytes) {
  private static final int SEGMENT_BYTES = 16 << 20;

  public static DiskLimits of(long retentionMillis, long minFreeBytes) {
    return new DiskLimits(SEGMENT_BYTES, retentionMillis / 4, minFreeBytes);
  }
}
