package dev.ratchet.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Types;
import dev.ratchet.state.AttributeState;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.Name;
import dev.ratchet.state.change.Op;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A value that keeps other entries from having it: a POSIX number, or one that a rule makes unique.
 *
 * @param number null unless it is a claim among the entries of that number's class
 */
public record Claim(Key key, byte[] value, ValueSource source, @Nullable PosixNumber number) {
  /** More than one holder is a clash, as from a cut. */
  private static final int MOST_HOLDERS = 16;

  /** Equal for all spellings of the value. */
  public record Key(AttributeType type, ByteBuffer prepared, boolean isNumber) {}

  /** Rules hold only in the base. */
  public static List<Claim> of(Entry entry, Set<AttributeType> unique) {
    List<Claim> claims = new ArrayList<>(2);
    for (PosixNumber number : PosixNumber.ALL) {
      if (entry.first(number.type().attr()) instanceof byte[] value
          && number.appliesTo(entry.values(Types.OBJECT_CLASS.attr()), entry.schema())) {
        claims.add(of(number.type(), value, ValueSource.STORED, number));
      }
    }
    for (AttributeType type : entry.isWithin(EntryId.BASE) ? unique : Set.<AttributeType>of()) {
      for (byte[] value : entry.values(type.attr())) {
        claims.add(of(type, value, ValueSource.of(entry, type), null));
      }
    }
    return claims;
  }

  private static Claim of(
      AttributeType type, byte[] value, ValueSource source, @Nullable PosixNumber number) {
    Key key = new Key(type, ByteBuffer.wrap(type.prepare(value)), number != null);
    return new Claim(key, value, source, number);
  }

  /** The entry as edits would leave it. A name counts, since an entry shows its name's values. */
  public static Entry supposing(Entry entry, @Nullable Name name, List<Edit> edits) {
    if (name == null && edits.isEmpty()) {
      return entry;
    }
    long version =
        entry.state().attributes().stream()
            .mapToLong(AttributeState::version)
            .reduce(entry.nameStamp().version(), Math::max);
    // Its new parent may have yet to come back.
    Op op =
        name == null || name.rdn().equals(entry.name().rdn())
            ? new Op.Modify(entry.id(), edits)
            : new Op.Rename(
                entry.id(),
                new Name(entry.name().parent(), name.rdn(), name.normalizedRdn()),
                edits);
    return Objects.requireNonNull(entry.after(op, new Stamp(version + 1, 0, RunId.IMPORT, 0)));
  }

  /** Whether an edit of the type may change an entry's claims. So may that of a number's class. */
  public static boolean mayRestOn(AttributeType type, Set<AttributeType> unique) {
    return unique.contains(type)
        || SignInNames.dependOn(type, unique)
        || PosixNumber.of(type.name()) != null;
  }

  /** Those of the first list that the second lacks. */
  public static List<Claim> except(List<Claim> claims, List<Claim> others) {
    Map<Key, ValueSource> known = new HashMap<>();
    others.forEach(other -> known.put(other.key, other.source));
    return claims.stream().filter(claim -> known.get(claim.key) != claim.source).toList();
  }

  /** The live entries whose own claims clash with it. */
  public long[] holders(Directory directory) {
    return directory.holding(
        key.type,
        value,
        MOST_HOLDERS,
        number instanceof PosixNumber kind
            ? other -> kind.appliesTo(other.values(Types.OBJECT_CLASS.attr()), other.schema())
            : source.rivals(key.type));
  }

  public String refusal() {
    return key.type + " " + new String(value, UTF_8) + " is taken";
  }
}
