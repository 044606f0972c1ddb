package dev.ratchet.write;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Types;
import dev.ratchet.state.AttributeState;
import dev.ratchet.state.EntryState;
import dev.ratchet.state.StampedValues;
import dev.ratchet.state.change.Removals;
import dev.ratchet.write.request.Refusal;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The bound on what one entry holds. Every server reads and rewrites an entry as one piece, so its
 * size is a cost for all. Only growth is refused: an entry that is past the bound can shrink.
 */
final class EntrySize {
  static final int MAX_BYTES = 16 << 20;

  /** What a value or an attribute costs apart from its bytes. */
  static final int OVERHEAD_BYTES = 64;

  /** Of a member value that names no entry. Those that do are kept as references. */
  static final int MAX_MEMBER_TEXT_BYTES = 4096;

  private static final int MAX_ACCOUNT_STATE_BYTES = 4096;

  private EntrySize() {}

  static void check(
      @Nullable Entry entry, Map<Attr, AttributeEditor> touched, Forgetting forgetting)
      throws Refusal {
    long growth = 0;
    for (Map.Entry<Attr, AttributeEditor> change : touched.entrySet()) {
      Attr attr = change.getKey();
      long after = size(change.getValue().after());
      // Filling one's own entry must not keep it from being locked, or its password from a reset.
      if (!isAccountState(attr) || after > MAX_ACCOUNT_STATE_BYTES) {
        boolean known = entry != null && entry.state().attribute(attr.name()) != null;
        growth += after - size(change.getValue().before()) + (known ? 0 : size(attr.name()));
      }
    }
    if (growth > 0 && growth + (entry == null ? 0 : keptSize(entry, forgetting)) > MAX_BYTES) {
      throw Refusal.of(
          ResultCode.ADMIN_LIMIT_EXCEEDED,
          "an entry holds at most %d MiB, counting %d bytes more for each value, and %d for each removed one until every server has seen that"
              .formatted(MAX_BYTES >> 20, OVERHEAD_BYTES, Removals.BYTES_EACH));
    }
  }

  /** Whether its removed values take over half of the room that the others leave. */
  static boolean isCrowdedByRemovals(EntryState state) {
    long removals = 0;
    for (AttributeState attribute : state.attributes()) {
      removals += attribute instanceof StampedValues set ? set.condensed().size() : 0;
    }
    return removals * Removals.BYTES_EACH > MAX_BYTES - size(state);
  }

  static void checkMemberText(Attr attr, byte[] value) throws Refusal {
    if (value.length > MAX_MEMBER_TEXT_BYTES) {
      throw Refusal.of(
          ResultCode.ADMIN_LIMIT_EXCEEDED,
          attr + ": a value that names no entry has at most " + MAX_MEMBER_TEXT_BYTES + " bytes");
    }
  }

  private static boolean isAccountState(Attr attr) {
    return !attr.hasOptions()
        && (attr.type().operational() || attr.type().equals(Types.USER_PASSWORD));
  }

  private static long keptSize(Entry entry, Forgetting forgetting) {
    return size(entry.state()) - Removals.BYTES_EACH * forgetting.removalsDue(entry);
  }

  private static long size(EntryState state) {
    long size = 0;
    for (AttributeState attribute : state.attributes()) {
      size += size(attribute.name());
      size +=
          switch (attribute) {
            case AttributeState.Whole whole ->
                whole.length() + (long) OVERHEAD_BYTES * whole.count();
            case StampedValues set ->
                size(set.values()) + (long) Removals.BYTES_EACH * set.condensed().size();
          };
    }
    return size;
  }

  private static long size(String name) {
    return (long) name.length() + OVERHEAD_BYTES;
  }

  private static long size(List<byte[]> values) {
    long size = 0;
    for (byte[] value : values) {
      size += value.length + OVERHEAD_BYTES;
    }
    return size;
  }
}
