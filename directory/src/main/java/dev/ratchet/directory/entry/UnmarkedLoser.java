package dev.ratchet.directory.entry;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.tree.Place;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Rdn;
import dev.ratchet.schema.Types;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The loser of a name conflict as it is stored: its name and its naming value have no mark. */
public record UnmarkedLoser(Rdn rdn, Map<Attr, List<byte[]>> attributes) {
  /** Null unless the name ends in the mark and the entry's own entryUUID. */
  public static @Nullable UnmarkedLoser of(Rdn shown, Map<Attr, List<byte[]>> attributes) {
    List<byte[]> uuid = attributes.getOrDefault(Types.ENTRY_UUID.attr(), List.of());
    return uuid.isEmpty() ? null : of(shown, new String(uuid.getFirst(), UTF_8), attributes);
  }

  /** The same, for attributes without the entryUUID. They keep their order. */
  public static @Nullable UnmarkedLoser of(
      Rdn shown, String uuid, Map<Attr, List<byte[]>> attributes) {
    if (!shown.toString().contains(Place.CONFLICT_MARK)) {
      return null;
    }
    Rdn.Ava marked = shown.avas().getFirst();
    String name = new String(marked.value(), UTF_8);
    String mark = Place.CONFLICT_MARK + uuid;
    if (shown.avas().size() > 1 || !name.endsWith(mark) || name.equals(mark)) {
      return null;
    }
    String plain = name.substring(0, name.length() - mark.length());
    byte[] plainValue = plain.getBytes(UTF_8);
    Map<Attr, List<byte[]>> unmarked = new LinkedHashMap<>(attributes);
    unmarked.replaceAll((attr, values) -> {
      if (!attr.key().equals(marked.type().key())) {
        return values;
      }
      List<byte[]> others = new ArrayList<>(values);
      others.removeIf(value ->
          ShownValues.same(attr.type(), value, marked.value())
              || ShownValues.same(attr.type(), value, plainValue));
      others.addFirst(plainValue);
      return others;
    });
    return new UnmarkedLoser(Rdn.of(marked.type(), plain), unmarked);
  }
}
