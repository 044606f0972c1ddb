package dev.ratchet.security.policy;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.state.change.EntryId;

/** One caller's rights at one moment. */
public record Rights(
    Caller caller, Standing standing, Grants grants, boolean administrator, ReadRules readRules) {
  public boolean reads(Entry entry) {
    return administrator
        || (standing == Standing.GOOD
            && (entry.isWithin(EntryId.BASE)
                ? readRules.showEntry(entry, this)
                : grants.has(Role.AUDITOR) && entry.isWithin(EntryId.CONFIG)));
  }

  /** For an entry that passed {@link #reads(Entry)}. A secret needs a role too. */
  public boolean reads(Entry entry, AttributeType type) {
    return administrator || readRules.showAttribute(entry, type, this);
  }
}
