package dev.ratchet.write;

import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.Schema;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.RdnRules;
import dev.ratchet.write.request.WriteGuard;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Takes an add or a modify through the checks of a real write, and writes nothing. It is for one
 * step of a plan whose earlier steps have not been made, so it leaves out what those bear on:
 * names, numbers, whether a value is there, and which attributes an entry's classes ask for.
 */
public final class Rehearsal {
  private Rehearsal() {}

  /**
   * Throws what would refuse the write, and otherwise gives the schema after it.
   *
   * @param target the entry as the write would find it, or null for an add
   * @param schema as the write would find it
   */
  public static Schema of(
      Writer writer, ParsedWrite update, @Nullable Entry target, Schema schema, WriteGuard guard)
      throws LDAPException {
    Reads reads = writer.newReads();
    reads.shareNumbersWith(_ -> true);
    reads.copyValues();
    if (target == null) {
      RdnRules.checkLevels(update.dn());
    } else {
      guard.allow(target);
    }
    EntryEditor editor =
        new EntryEditor(reads, target, null, () -> schema)
            .modify(target == null ? update.mods() : guard.amend(target, update.mods()), true);
    if (target != null && target.id() == EntryId.SCHEMA) {
      editor.check(update.dn().rdn());
    } else {
      editor.keepFaults(update.dn().rdn());
    }
    if (editor.redefined() instanceof Schema next) {
      guard.allowSchema(next);
    }
    var _ = editor.finish();
    return Objects.requireNonNullElse(editor.redefined(), schema);
  }
}
