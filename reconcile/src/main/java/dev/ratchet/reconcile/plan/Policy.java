package dev.ratchet.reconcile.plan;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.reconcile.write.CopiedEntry;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Rdn;
import java.util.List;

/** How much of its copy an entry is to get. */
public interface Policy {
  /** Whether the copy stands for the whole entry, which then comes back if it is deleted. */
  boolean wholeEntries();

  /** Whether the copy has a say in the attribute at all. */
  boolean covers(AttributeType type);

  /** Whether a covered attribute is written in an entry that the directory has, under that name. */
  boolean overwrites(Attr attr, CopiedEntry copy, Entry held, Rdn name);

  /** Tells the operator what the entry does not get, and may be less safe without. */
  default List<String> withheld(CopiedEntry copy, Entry held) {
    return List.of();
  }
}
