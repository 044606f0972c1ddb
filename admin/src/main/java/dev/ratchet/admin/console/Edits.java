package dev.ratchet.admin.console;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldif.LDIFChangeRecord;
import com.unboundid.ldif.LDIFException;
import com.unboundid.ldif.LDIFReader;
import dev.ratchet.admin.api.Messages.Change;
import dev.ratchet.admin.api.Messages.Note;
import dev.ratchet.admin.api.Messages.Settlement;
import dev.ratchet.admin.desk.PlainRefusal;
import dev.ratchet.admin.http.HttpRefusal;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.tree.Place;
import dev.ratchet.reconcile.write.OperatorWrites;
import dev.ratchet.schema.Dn;
import dev.ratchet.write.FirstUse;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.WriteOptions;
import dev.ratchet.write.request.WriteResult;

/** An operator's single writes: one given as LDIF, or one that settles a conflict. */
public record Edits(Directory directory, OperatorWrites writes) {
  /**
   * Makes a change that is given as LDIF.
   *
   * @param firstUse whether an add is a {@link FirstUse}
   */
  public Note change(Change change, boolean firstUse) {
    LDIFChangeRecord record;
    try {
      record = LDIFReader.decodeChangeRecord(change.ldif().lines().toArray(String[]::new));
    } catch (LDIFException e) {
      throw HttpRefusal.badRequest(String.valueOf(e.getMessage()));
    }
    try {
      ParsedWrite write = ParsedWrite.of(record, directory.schema());
      if (firstUse && write instanceof ParsedWrite.Add add) {
        write = FirstUse.add(add.dn(), add.mods(), directory);
      }
      return write(write);
    } catch (LDAPException malformed) {
      String operation = record.getChangeType().getName().replace("moddn", "rename");
      return note(
          writes
              .security()
              .writes()
              .refuseMalformed(writes.caller(), operation, record.getDN(), malformed));
    }
  }

  public Note write(ParsedWrite update) {
    return note(writes.write(update, WriteOptions.NONE));
  }

  /** The write itself checks that the conflict's entries are still as they were found. */
  public Note settle(Settlement settlement) {
    ConflictList.Found found = new ConflictList(directory).require(settlement.conflict());
    Entry entry = found.entries().getFirst();
    ParsedWrite update =
        settlement.newDn().isEmpty()
            ? new ParsedWrite.Delete(entry.dn())
            : move(entry, settlement.newDn());
    WriteResult result = writes.write(update, WriteOptions.ifUnchanged(found.entries()));
    if (!result.saved()) {
      throw new HttpRefusal(409, PlainRefusal.of(result));
    }
    return note(result);
  }

  private static ParsedWrite move(Entry entry, String newDn) {
    Dn target = Dn.parseOrNull(newDn);
    if (target == null || target.isRoot()) {
      throw HttpRefusal.badRequest(newDn + " is not a DN");
    }
    // Such a rename would make the mark a part of the entry's real name, and end the listing.
    if (target.equals(entry.dn())
        || target.rdn().toString().contains(Place.CONFLICT_MARK.strip() + entry.uuid())) {
      throw HttpRefusal.badRequest(
          "That is the name that the conflict gave it. Choose another, without CNF and what follows it.");
    }
    return new ParsedWrite.Rename(entry.dn(), target, true);
  }

  private static Note note(WriteResult result) {
    if (!result.saved()) {
      throw new HttpRefusal(409, result.message() + " (" + result.code().getName() + ")");
    }
    return new Note("Saved.");
  }
}
