package dev.ratchet.state.change;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.Lists;
import dev.ratchet.model.Stamp;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which of the passwords that a write leaves were there before it. It says nothing of their values.
 *
 * @param found the stamp of the passwords that the write found, or null if there were never any
 * @param positions for each password that it leaves, its position among those, or {@link #NEW}
 */
public record PasswordLineage(@Nullable Stamp found, List<Integer> positions) {
  public static final int NEW = -1;

  public static PasswordLineage of(@Nullable Stamp found, List<byte[]> before, List<byte[]> after) {
    List<ByteBuffer> old = Lists.map(before, ByteBuffer::wrap);
    return new PasswordLineage(
        found, Lists.map(after, value -> old.indexOf(ByteBuffer.wrap(value))));
  }

  public static PasswordLineage decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return new PasswordLineage(
        in.flag() ? Stamp.read(in) : null, in.list(each -> each.varInt() + NEW));
  }

  public byte[] encode() {
    ByteWriter out = new ByteWriter().flag(found != null);
    if (found != null) {
      found.write(out);
    }
    return out.list(positions, (position, to) -> to.varLong((long) position - NEW)).toArray();
  }
}
