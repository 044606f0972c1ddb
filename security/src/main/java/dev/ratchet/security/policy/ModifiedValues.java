package dev.ratchet.security.policy;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Schema;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.Refusal;
import dev.ratchet.write.request.ValueList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An attribute's values after modifications, supposing that all of them succeed. */
public final class ModifiedValues {
  private ModifiedValues() {}

  /** Without an entry, they are those of an add. */
  public static List<byte[]> after(@Nullable Entry entry, Attr attr, List<Mod> mods)
      throws Refusal {
    return after(entry == null ? List.of() : entry.values(attr), attr, mods);
  }

  public static boolean touches(List<Mod> mods, AttributeType type) {
    return mods.stream().anyMatch(mod -> mod.attr().type().equals(type));
  }

  public static List<byte[]> after(List<byte[]> before, Attr attr, List<Mod> mods) throws Refusal {
    List<byte[]> values = before;
    for (Mod mod : mods) {
      if (mod.attr().equals(attr)) {
        values = ValueList.modify(values, mod, true, Schema.standard());
      }
    }
    return values;
  }
}
