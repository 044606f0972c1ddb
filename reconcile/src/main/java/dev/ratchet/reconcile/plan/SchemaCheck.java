package dev.ratchet.reconcile.plan;

import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.Attr;
import dev.ratchet.security.policy.ModifiedValues;
import dev.ratchet.write.request.Mod;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Tries edits on an entry's values, without writing them. */
public final class SchemaCheck {
  private SchemaCheck() {}

  /** Null if the schema allows them. */
  public static @Nullable String refusalOf(Entry entry, List<Mod> edits) {
    Map<Attr, List<byte[]>> before = new HashMap<>();
    entry.attributes().forEach(attribute -> before.put(attribute.attr(), attribute.values()));
    Map<Attr, List<byte[]>> after = new HashMap<>(before);
    for (Mod mod : edits) {
      after.put(mod.attr(), after(entry, mod.attr(), edits));
    }
    try {
      entry.schema().checkChange(entry.dn().rdn(), before, after);
      return null;
    } catch (LDAPException refused) {
      return String.valueOf(refused.getMessage());
    }
  }

  public static List<byte[]> after(Entry entry, Attr attr, List<Mod> edits) {
    try {
      return ModifiedValues.after(entry, attr, edits);
    } catch (LDAPException e) {
      throw new IllegalStateException(e.getMessage(), e);
    }
  }
}
