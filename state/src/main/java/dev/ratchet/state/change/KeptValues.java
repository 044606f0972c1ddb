package dev.ratchet.state.change;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a modify chose to keep, where its edits do not show that. Any but {@link #NONE} needs format
 * 5.
 *
 * @param passwords null unless it wrote them
 * @param members one for each kind that it replaced. From format 7 on, the same for any other set
 *     whose replace is stored as edits, apart from {@link #KEYS}.
 */
public record KeptValues(@Nullable PasswordLineage passwords, List<KeptMembers> members) {
  public static final String KEYS = "sshPublicKey";
  public static final KeptValues NONE = new KeptValues(null, List.of());

  /**
   * The members that a replace listed and the group had already.
   *
   * @param values in their stored form, or null if they were too many
   */
  public record KeptMembers(String attribute, @Nullable List<byte[]> values) {
    static KeptMembers read(ByteReader in) {
      return new KeptMembers(in.text(), in.flag() ? in.list(ByteReader::bytes) : null);
    }

    void write(ByteWriter out) {
      out.text(attribute).flag(values != null);
      if (values != null) {
        out.list(values, (value, to) -> to.bytes(value));
      }
    }
  }

  static KeptValues read(ByteReader in) {
    return new KeptValues(
        in.flag() ? PasswordLineage.decode(in.bytes()) : null, in.list(KeptMembers::read));
  }

  void write(ByteWriter out) {
    out.flag(passwords != null);
    if (passwords != null) {
      out.bytes(passwords.encode());
    }
    out.list(members, KeptMembers::write);
  }
}
