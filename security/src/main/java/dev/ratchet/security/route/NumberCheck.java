package dev.ratchet.security.route;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.ReplicaHandle;
import dev.ratchet.model.SessionToken;
import dev.ratchet.schema.Types;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks the server that made a write whether its entry still has the uSNChanged, or the date, that
 * the write gave it. It travels in the place of a write.
 *
 * @param writer any point in that server's journal, since no other's numbers count
 */
public record NumberCheck(SessionToken writer, long entryId, byte[] value) {
  /** What each server gives an entry, or only a group, for itself. The most exact comes first. */
  public static final List<String> OWN_ATTRIBUTES =
      List.of(Types.USN_CHANGED.name(), Types.MODIFY_TIMESTAMP.name(), "whenChanged");

  /** That of an LDAP compare, as which it is framed. */
  private static final int TAG = 0x6E;

  /** Null for any other message. */
  public static @Nullable NumberCheck decode(byte[] message) {
    ByteReader frame = new ByteReader(message);
    if (!frame.hasMore() || frame.unsignedByte() != TAG) {
      return null;
    }
    ByteReader in = new ByteReader(frame.bytes());
    return new NumberCheck(SessionToken.decode(in.bytes()), in.fixed64(), in.bytes());
  }

  /** A length of under 128 is written as in BER. */
  public byte[] encode() {
    ByteWriter out = new ByteWriter().bytes(writer.encode()).fixed64(entryId).bytes(value);
    return new ByteWriter().unsignedByte(TAG).bytes(out.toArray()).toArray();
  }

  public Reply answer(Directory directory, ReplicaHandle replica) {
    boolean holds =
        writer.run().equals(replica.sessionToken(0).run())
            && directory.get(entryId) instanceof Entry entry
            && OWN_ATTRIBUTES.stream()
                .flatMap(name -> entry.values(entry.schema().attr(name)).stream())
                .anyMatch(held -> Arrays.equals(held, value));
    return Reply.of(holds ? ResultCode.COMPARE_TRUE : ResultCode.COMPARE_FALSE, "");
  }
}
