package dev.ratchet.write.request;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.schema.Dn;
import dev.ratchet.state.AttributeState;
import dev.ratchet.state.change.Name;
import dev.ratchet.state.change.Removals;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link ParsedWrite.Joint} does to one entry. It goes by the ID, since names change hands.
 *
 * @param dn the entry's present or last name, for access checks and for people
 * @param newDn the same for its new name
 * @param name its new name, or null if it is deleted or keeps the one that it has
 * @param mods of anything but members. The values of the new name are added in any case.
 * @param found the {@link #fingerprint} on which the plan rests, or {@link #ANY}
 */
public record JointPart(
    long id, Fate fate, Dn dn, Dn newDn, @Nullable Name name, List<Mod> mods, long found) {
  public static final long ANY = 0;

  /** The order is part of the format. */
  public enum Fate {
    STAYS,
    RETURNS,
    GOES
  }

  /** Edits of a live entry, whatever it has by then. */
  public static JointPart editing(long id, Dn dn, List<Mod> mods) {
    return new JointPart(id, Fate.STAYS, dn, dn, null, mods, ANY);
  }

  /** The part for an entry as it was read, which for one that returns is as the bin has it. */
  public static JointPart of(
      Entry entry, Fate fate, Dn newDn, @Nullable Name name, List<Mod> mods) {
    return new JointPart(entry.id(), fate, entry.dn(), newDn, name, mods, fingerprint(entry, mods));
  }

  /**
   * The same on every server while nobody writes the entry's name or those attributes. A write of
   * any other does not matter, or a change of many entries would never find them all at rest.
   */
  public static long fingerprint(Entry entry, List<Mod> mods) {
    ByteWriter out = new ByteWriter().varLong(entry.nameStamp().version());
    for (Mod mod : mods) {
      out.varLong(entry.version(mod.attr().name()));
      if (entry.state().attribute(mod.attr().name()) instanceof AttributeState held) {
        out.list(held.values(), (value, to) -> to.bytes(value));
      }
    }
    return Removals.hash(out.toArray()) | 1;
  }

  /** The plain write that is most like it. */
  public ParsedWrite asWrite() {
    return switch (fate) {
      case GOES -> new ParsedWrite.Delete(dn);
      case RETURNS -> new ParsedWrite.Undelete(newDn, id, Map.of(), true);
      case STAYS ->
          name == null
              ? new ParsedWrite.Modify(dn, mods)
              : new ParsedWrite.Rename(dn, newDn, false);
    };
  }
}
