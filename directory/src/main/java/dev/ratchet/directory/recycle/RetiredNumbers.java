package dev.ratchet.directory.recycle;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.ratchet.directory.index.DeletedNumbers;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.state.EntryState;
import dev.ratchet.state.StateCodec;
import dev.ratchet.store.Database;
import dev.ratchet.store.Family;
import dev.ratchet.store.Keys;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The numbers of all entries that were ever deleted, which no new entry is given. */
public final class RetiredNumbers {
  /** A positive number's normal form is one high byte and its digits. No other is ever given. */
  private static final Pattern KEY = Pattern.compile(".([a-z]+)[\\x81-\\x92]([0-9]+)");

  /** A uidNumber or a gidNumber. */
  public record Retired(AttributeType type, long number) {
    public byte[] key() {
      return DeletedNumbers.key(type, Long.toString(number).getBytes(ISO_8859_1));
    }
  }

  private RetiredNumbers() {}

  /** Each comes once, and in the same order however far this store's notes have got. */
  public static List<Retired> of(PublishedState published) {
    Database database = published.store().database();
    Set<byte[]> keys = new TreeSet<>(Arrays::compareUnsigned);
    for (long id : Tombstones.since(published, 0)) {
      EntryState state = StateCodec.decode(database.get(Family.ENTRIES, Keys.number(id)));
      if (state.deleted()) {
        keys.addAll(DeletedNumbers.keysOf(state, published.schema()));
      }
    }
    byte[] notes = Keys.Meta.DELETED_NUMBER.key();
    database.sweep(
        Family.META,
        notes,
        Keys.after(notes),
        at -> {
          keys.add(at.key());
          return true;
        });
    return keys.stream()
        .map(key -> KEY.matcher(new String(key, ISO_8859_1)))
        .filter(Matcher::matches)
        .map(
            key -> new Retired(published.schema().type(key.group(1)), Long.parseLong(key.group(2))))
        .toList();
  }
}
