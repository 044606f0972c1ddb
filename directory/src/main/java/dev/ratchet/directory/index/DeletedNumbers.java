package dev.ratchet.directory.index;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import dev.ratchet.state.AttributeState;
import dev.ratchet.state.EntryState;
import dev.ratchet.store.Database;
import dev.ratchet.store.Family;
import dev.ratchet.store.KeyValueBatch;
import dev.ratchet.store.Keys;
import java.util.ArrayList;
import java.util.List;

/**
 * A store's own notes of each uidNumber and gidNumber that a deleted entry has. The indexes forget
 * such an entry, while these stay for good.
 */
public final class DeletedNumbers {
  private DeletedNumbers() {}

  /** It does nothing for a live entry. */
  public static void note(EntryState state, Schema schema, KeyValueBatch batch) {
    if (state.deleted()) {
      keysOf(state, schema).forEach(key -> batch.put(Family.META, key, Keys.number(1)));
    }
  }

  public static boolean isNoted(Database database, byte[] key) {
    return database.get(Family.META, key).length > 0;
  }

  public static List<byte[]> keysOf(EntryState state, Schema schema) {
    List<byte[]> keys = new ArrayList<>(2);
    for (AttributeState attribute : state.indexedAttributes()) {
      AttributeType type = schema.attr(attribute.name()).type();
      if (isNumber(type)) {
        attribute.values().forEach(value -> keys.add(key(type, value)));
      }
    }
    return keys;
  }

  public static boolean isNumber(AttributeType type) {
    return type.equals(Types.UID_NUMBER) || type.equals(Types.GID_NUMBER);
  }

  public static byte[] key(AttributeType type, byte[] value) {
    return Keys.Meta.DELETED_NUMBER.key(
        Keys.join(type.key().getBytes(UTF_8), type.normalize(value)));
  }
}
