package dev.ratchet.bench.load;

import dev.ratchet.bench.hospital.Entries;
import dev.ratchet.bench.hospital.EntrySink;
import dev.ratchet.bench.hospital.Field;
import dev.ratchet.bench.hospital.Shuffle;
import dev.ratchet.bench.hospital.Utf8Buffer;
import dev.ratchet.bench.wire.RequestEncoder;
import dev.ratchet.bench.wire.ResponseView;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Set;
import java.util.zip.CRC32C;

/**
 * Compares an entry with what the generator says that it holds. Both sides are summed as hashes of
 * attribute and value, so their order does not matter and nothing is allocated.
 */
final class AnswerCheck implements ResponseView.Values, EntrySink {
  static final long WRONG = -1;

  /** What a Linux client asks for. */
  private static final Field[] ASKED = {
    Field.OBJECT_CLASS,
    Field.UID,
    Field.CN,
    Field.SN,
    Field.GIVEN_NAME,
    Field.MAIL,
    Field.UID_NUMBER,
    Field.GID_NUMBER,
    Field.HOME_DIRECTORY,
    Field.LOGIN_SHELL,
    Field.DESCRIPTION
  };

  static final byte[] ATTRIBUTES =
      RequestEncoder.attributes(Arrays.stream(ASKED).map(Field::attribute).toArray(String[]::new));

  private static final Set<Field> ASKED_SET = EnumSet.copyOf(Arrays.asList(ASKED));

  private final Entries entries;
  private final CRC32C crc = new CRC32C();
  private final Utf8Buffer dn = new Utf8Buffer();
  private Field current = Field.DN;
  private long difference;
  private long version;

  AnswerCheck(Entries entries) {
    this.entries = entries;
  }

  /** The version of the user's password, or {@link #WRONG}. */
  long user(ResponseView entry, int user) {
    take(entry);
    entries.user(user, version, this);
    return matches(entry) ? version : WRONG;
  }

  boolean device(ResponseView entry, long device) {
    take(entry);
    entries.device(device, this);
    return matches(entry);
  }

  @Override
  public void attribute(byte[] bytes, int offset, int length) {
    current = Field.DN;
    for (Field field : ASKED) {
      if (isNamed(field.bytes(), bytes, offset, length)) {
        current = field;
        return;
      }
    }
  }

  @Override
  public void value(byte[] bytes, int offset, int length) {
    difference += hash(current, bytes, offset, length);
    if (current == Field.DESCRIPTION) {
      for (int i = Entries.CREDENTIAL.length(); i < length; i++) {
        version = (version * 10 + (bytes[offset + i] & 0x0F)) & Long.MAX_VALUE;
      }
    }
  }

  @Override
  public void value(Field field, byte[] bytes, int length) {
    if (field == Field.DN) {
      dn.clear().add(bytes, 0, length);
    } else if (wants(field)) {
      difference -= hash(field, bytes, 0, length);
    }
  }

  @Override
  public boolean wants(Field field) {
    return ASKED_SET.contains(field);
  }

  private void take(ResponseView entry) {
    difference = 0;
    version = 0;
    entry.read(this);
  }

  private boolean matches(ResponseView entry) {
    return difference == 0 && entry.hasDn(dn);
  }

  @SuppressWarnings("EnumOrdinal") // Any number that tells fields apart within one run will do.
  private long hash(Field field, byte[] bytes, int offset, int length) {
    crc.reset();
    crc.update(bytes, offset, length);
    return Shuffle.mix(crc.getValue() | (long) length << 32 | (long) field.ordinal() << 56);
  }

  private static boolean isNamed(byte[] name, byte[] bytes, int offset, int length) {
    if (name.length != length) {
      return false;
    }
    for (int i = 0; i < length; i++) {
      if (((name[i] ^ bytes[offset + i]) & ~0x20) != 0) {
        return false;
      }
    }
    return true;
  }
}
