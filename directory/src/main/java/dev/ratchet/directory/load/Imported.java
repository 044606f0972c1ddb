package dev.ratchet.directory.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.ratchet.directory.change.MemberKind;
import dev.ratchet.directory.state.EntryState;
import dev.ratchet.directory.storage.Keys;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Types;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.random.RandomGeneratorFactory;

/** Turns an imported entry's attributes into its state. For one thread. */
@SuppressWarnings("BadInstanceof")
final class Imported {
  /** Active Directory keeps lower RIDs for its well-known accounts. */
  private static final long FIRST_RID = 1000;

  private static final Set<AttributeType> DERIVED =
      Set.of(
          Types.ENTRY_UUID,
          Types.CREATE_TIMESTAMP,
          Types.MODIFY_TIMESTAMP,
          Types.MEMBER_OF,
          Types.USN_CHANGED,
          Types.HAS_SUBORDINATES,
          Types.NUM_SUBORDINATES,
          Types.ENTRY_DN,
          Types.STRUCTURAL_OBJECT_CLASS);

  private final String domainSid;
  private final long nowSeconds;
  private final RandomGenerator random =
      RandomGeneratorFactory.of("L64X256MixRandom").create(seed());

  Imported(String domainSid, long nowSeconds) {
    this.domainSid = domainSid;
    this.nowSeconds = nowSeconds;
  }

  /** Member values go to {@code members}, to be resolved once every name is known. */
  EntryState state(long id, Map<Attr, List<byte[]>> attributes, Spool members) {
    EntryState state = new EntryState();
    attributes.forEach((attr, values) -> {
      if (values.isEmpty() || DERIVED.contains(attr.type())) {
        return;
      }
      if (MemberKind.of(attr.name()) instanceof MemberKind kind) {
        state.hasMembers(kind);
        values.forEach(
            value -> members.record().varLong(id).unsignedByte(kind.code()).bytes(value));
      } else {
        state.load(attr.name(), values);
      }
    });
    if (state.attribute(Types.OBJECT_SID.name()) == null) {
      state.load(
          Types.OBJECT_SID.name(),
          List.of((domainSid + "-" + (FIRST_RID + id)).getBytes(ISO_8859_1)));
    }
    long modified =
        seconds(
            attributes,
            Types.MODIFY_TIMESTAMP,
            seconds(attributes, Types.CREATE_TIMESTAMP, nowSeconds));
    state.create(uuid(attributes), seconds(attributes, Types.CREATE_TIMESTAMP, modified));
    state.modified(modified);
    state.arrived(0, seconds(attributes, Types.CREATE_TIMESTAMP, modified));
    return state;
  }

  private UUID uuid(Map<Attr, List<byte[]>> attributes) {
    for (byte[] value : attributes.getOrDefault(Types.ENTRY_UUID.attr(), List.of())) {
      if (Types.ENTRY_UUID.rule().normalize(value) instanceof byte[] text) {
        return UUID.fromString(new String(text, ISO_8859_1));
      }
    }
    // Version 4, variant 2 (RFC 9562).
    return new UUID(
        (random.nextLong() & ~0xF000L) | 0x4000L, (random.nextLong() >>> 2) | Long.MIN_VALUE);
  }

  private static long seconds(
      Map<Attr, List<byte[]>> attributes, AttributeType type, long otherwise) {
    for (byte[] value : attributes.getOrDefault(type.attr(), List.of())) {
      if (type.rule().normalize(value) instanceof byte[] time) {
        return Math.max(0, Keys.numberAt(time, 0) ^ Long.MIN_VALUE);
      }
    }
    return otherwise;
  }

  private static byte[] seed() {
    byte[] seed = new byte[48];
    new SecureRandom().nextBytes(seed);
    return seed;
  }
}
