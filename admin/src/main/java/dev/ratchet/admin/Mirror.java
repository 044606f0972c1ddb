package dev.ratchet.admin;

import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.admin.api.Messages;
import dev.ratchet.admin.api.Undo.EntryCopy;
import dev.ratchet.admin.api.Undo.EntryOutcome;
import dev.ratchet.admin.api.Undo.EntryOutcomes;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.change.EntryId;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.request.Mod;
import dev.ratchet.directory.request.ParsedWrite;
import dev.ratchet.directory.request.WriteResult;
import dev.ratchet.directory.search.Access;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Rdn;
import dev.ratchet.schema.Types;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;

/** Makes entries the same as those of the server that {@code ratchet follow} follows. */
record Mirror(Directory directory, OperatorWrites writes) {
  /** A copy without attributes stands for a delete. */
  EntryOutcomes apply(List<EntryCopy> copies) {
    Set<String> met = new HashSet<>();
    // Only a change to an entry that keeps its name can overtake another.
    return new EntryOutcomes(
        Waves.run(copies, copy -> met.add(copy.uuid()) ? rank(copy) : Waves.ALONE, this::apply));
  }

  private int rank(EntryCopy copy) {
    if (copy.attributes().isEmpty() || CopiedEntry.namesEntries(copy, directory.schema())) {
      return Waves.ALONE;
    }
    Dn dn = Undeletes.dn(copy.dn());
    return directory.get(UUID.fromString(copy.uuid())) instanceof Entry live
            && !live.dn().equals(dn)
        ? Waves.ALONE
        : dn.size();
  }

  /** A few of the entries that have a password, apart from the administrator. */
  Messages.Children somePasswordHolders() {
    Entry base = Objects.requireNonNull(directory.get(EntryId.BASE));
    Filter any = new Filter.Present(Types.USER_PASSWORD.attr());
    Cursor cursor = directory.search(base, Scope.SUBTREE, any, Access.ALL);
    List<String> found = new ArrayList<>();
    while (!cursor.done() && found.size() < 2) {
      if (cursor.next() instanceof Entry entry && !entry.dn().equals(Dn.of(writes.caller().dn()))) {
        found.add(entry.dn().toString());
      }
    }
    return new Messages.Children(found, List.of(), !cursor.done(), false);
  }

  /** The entryUUIDs of all that came from another server, parents first, at 16 bytes each. */
  static Reply foreignUuids(Directory directory) {
    return new Reply(
        200,
        Reply.BINARY,
        sink -> {
          var out = new DataOutputStream(new BufferedOutputStream(sink.open(Reply.UNKNOWN_LENGTH)));
          Entry base = Objects.requireNonNull(directory.get(EntryId.BASE));
          Cursor cursor = directory.search(base, Scope.CHILDREN, Filter.Constant.TRUE, Access.ALL);
          while (!cursor.done()) {
            if (cursor.next() instanceof Entry entry
                && entry.id() != EntryId.LOST_AND_FOUND
                && entry.uuid().version() != OWN_UUID_VERSION) {
              out.writeLong(entry.uuid().getMostSignificantBits());
              out.writeLong(entry.uuid().getLeastSignificantBits());
            }
          }
          out.flush();
        });
  }

  /** That of an entry that was added through Ratchet. OpenLDAP's are of version 1. */
  private static final int OWN_UUID_VERSION = 8;

  private EntryOutcome apply(EntryCopy given) {
    CopiedEntry copy = new CopiedEntry(given, directory, _ -> true);
    Entry live =
        copy.dn.equals(directory.base()) ? directory.get(EntryId.BASE) : directory.get(copy.uuid);
    Dn administrator = Dn.of(writes.caller().dn());
    String name = live != null ? live.dn().toString() : given.dn();
    List<String> done = new ArrayList<>();
    try {
      if (copy.dn.equals(administrator) || (live != null && live.dn().equals(administrator))) {
        return new EntryOutcome(name, "", "");
      } else if (live == null) {
        if (!given.attributes().isEmpty()) {
          save(
              copy.addition(new ParsedWrite.Original(copy.uuid, EntryId.NONE, false)),
              "added",
              done);
        }
      } else if (given.attributes().isEmpty()) {
        save(new ParsedWrite.Delete(live.dn()), "deleted", done);
      } else {
        amend(copy, live, done);
      }
      return new EntryOutcome(name, String.join(", and ", done), copy.remarks());
    } catch (LDAPException refused) {
      return new EntryOutcome(
          name, String.join(", and ", done), String.valueOf(refused.getMessage()));
    }
  }

  /** A lock or a new password must arrive even while the entry's new name is taken. */
  private void amend(CopiedEntry copy, Entry live, List<String> done) throws LDAPException {
    Entry now = live;
    LDAPException unnamed = null;
    if (!live.dn().equals(copy.dn)) {
      try {
        ParsedWrite rename =
            new ParsedWrite.Rename(live.dn(), copy.dn, !copy.holds(live.dn().rdn()));
        save(rename, "renamed to " + copy.dn, done);
        now = Objects.requireNonNullElse(directory.get(live.id()), live);
      } catch (LDAPException refused) {
        unnamed = refused;
      }
    }
    Rdn rdn = now.dn().rdn();
    List<Mod> mods =
        copy.differences(now, attr -> rdn.equals(copy.dn.rdn()) || !copy.names(attr, rdn));
    if (!mods.isEmpty()) {
      save(new ParsedWrite.Modify(now.dn(), mods), CopiedEntry.describe(mods), done);
    }
    if (unnamed != null) {
      throw unnamed;
    }
  }

  private void save(ParsedWrite update, String description, List<String> done)
      throws LDAPException {
    WriteResult result = writes.reproduce(update, "follow");
    if (!result.saved()) {
      throw new LDAPException(result.code(), Undeletes.explain(result));
    }
    done.add(description);
  }
}
