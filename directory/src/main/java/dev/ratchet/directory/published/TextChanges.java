package dev.ratchet.directory.published;

import dev.ratchet.state.change.MemberKind;
import java.util.List;

/**
 * What one batch does to the member values that are kept as text.
 *
 * @param edits those that it adds or removes
 * @param dated the groups whose texts may show otherwise, because entries were renamed or deleted
 * @param renames whether it renames any entry, which can give an ended text another entry
 * @param unlisted whether any text of any group may show otherwise, or come back
 */
public record TextChanges(List<Edited> edits, long[] dated, boolean renames, boolean unlisted) {
  public static final TextChanges NONE = new TextChanges(List.of(), new long[0], false, false);

  /** {@code key} is the normalized value. */
  @SuppressWarnings("ArrayRecordComponent") // They are never compared.
  public record Edited(long group, MemberKind kind, byte[] key, boolean present) {}
}
