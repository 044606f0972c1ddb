package dev.ratchet.replication.record;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.NewerFormatException;
import java.util.List;

/**
 * What a server knows of its own disk, from the best to the worst. All but the first make it a
 * suspect. Only passing the gate improves it. The order is part of the format.
 */
public enum Trust {
  SOUND,
  /**
   * Nothing shows a revert, and nothing rules one out, as with no token source, after a removal, or
   * after a repair that kept every change.
   */
  UNPROVEN,
  /**
   * The disk is new, a restored backup, or a repair that may have lost changes, or peers have
   * contradicted it.
   */
  REPLACED,
  /**
   * The token or the address has changed, the files are a copy, or the disk was filled from one of
   * which that is so. Nothing shows how old it is.
   */
  REVERTED;

  private static final List<Trust> ALL = List.of(values());

  public boolean isSuspect() {
    return this != SOUND;
  }

  /** Whether the disk may still hold all that it ever did. */
  public boolean mayBeWhole() {
    return this == SOUND || this == UNPROVEN;
  }

  public Trust atBest(Trust other) {
    return compareTo(other) >= 0 ? this : other;
  }

  /** Format 3 has a flag for a suspect, whose two bytes are those of the first two values. */
  public static Trust ofFlag(boolean suspect) {
    return suspect ? UNPROVEN : SOUND;
  }

  public static Trust read(ByteReader in) {
    int code = in.unsignedByte();
    if (code >= ALL.size()) {
      throw new NewerFormatException("trust " + code);
    }
    return ALL.get(code);
  }

  public ByteWriter write(ByteWriter out) {
    return out.unsignedByte(ALL.indexOf(this));
  }
}
