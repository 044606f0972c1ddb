package dev.ratchet.reconcile.plan;

import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Rdn;
import dev.ratchet.security.policy.ModifiedValues;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.Name;
import dev.ratchet.write.Claim;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.ValueList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Tries edits on an entry's values, without writing them. */
public final class SchemaCheck {
  private SchemaCheck() {}

  /** Null if the schema allows them. */
  public static @Nullable String refusalOf(Entry entry, List<Mod> edits) {
    return refusalOf(entry, entry.dn().rdn(), edits);
  }

  /** The same for an entry that gets that RDN with them. */
  public static @Nullable String refusalOf(Entry entry, Rdn rdn, List<Mod> edits) {
    Map<Attr, List<byte[]>> before = new HashMap<>();
    entry.attributes().forEach(attribute -> before.put(attribute.attr(), attribute.values()));
    Map<Attr, List<byte[]>> after = new HashMap<>(before);
    for (Mod mod : edits) {
      after.put(mod.attr(), after(entry, mod.attr(), edits));
    }
    try {
      entry.schema().checkChange(rdn, before, after);
      return null;
    } catch (LDAPException refused) {
      return String.valueOf(refused.getMessage());
    }
  }

  /**
   * The entry with any new name and the edits, of which none is of members. It shows the values,
   * and is not to be stored.
   */
  public static Entry result(Entry entry, @Nullable Name name, List<Mod> mods) {
    List<Edit> edits = new ArrayList<>();
    for (Attr attr : mods.stream().map(Mod::attr).distinct().toList()) {
      List<byte[]> values = after(entry, attr, mods);
      if (Edit.perValue(attr.name())) {
        entry
            .values(attr)
            .forEach(value ->
                edits.add(
                    new Edit.Value(
                        attr.name(), value, ValueList.indexOf(attr, values, value) >= 0)));
        values.forEach(value -> edits.add(new Edit.Value(attr.name(), value, true)));
      } else {
        edits.add(new Edit.Replace(attr.name(), values));
      }
    }
    return Claim.supposing(entry, name, edits);
  }

  public static List<byte[]> after(Entry entry, Attr attr, List<Mod> edits) {
    try {
      return ModifiedValues.after(entry, attr, edits);
    } catch (LDAPException e) {
      throw new IllegalStateException(e.getMessage(), e);
    }
  }
}
