package dev.ratchet.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.admin.api.Following.Referrer;
import dev.ratchet.admin.api.Following.Result;
import dev.ratchet.admin.api.Undo.EntryCopy;
import dev.ratchet.admin.api.Undo.EntryOutcome;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.change.EntryId;
import dev.ratchet.directory.change.MemberKind;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.index.Catalog;
import dev.ratchet.directory.recycle.RecycleBin;
import dev.ratchet.directory.request.Mod;
import dev.ratchet.directory.request.ParsedWrite;
import dev.ratchet.directory.request.WriteOptions;
import dev.ratchet.directory.request.WriteResult;
import dev.ratchet.directory.search.Access;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Rdn;
import dev.ratchet.schema.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The writes that make one entry the same as its copy from a followed server. */
final class MirroredEntry {
  private static final int BOUND_AT_ONCE = 10_000;

  private final Directory directory;
  private final OperatorWrites writes;
  private final EntryCopy given;
  private final CopiedEntry copy;
  private final List<String> done = new ArrayList<>();
  private final List<Referrer> referrers = new ArrayList<>();
  private boolean movedSubtree;

  MirroredEntry(Directory directory, OperatorWrites writes, EntryCopy given) {
    this.directory = directory;
    this.writes = writes;
    this.given = given;
    copy = new CopiedEntry(given, directory, _ -> true);
  }

  /** With {@code aside} it only gives up its name, for which another entry waits. */
  Result apply(DeletedCopies deleted, boolean aside) {
    Entry live =
        copy.dn.equals(directory.base()) ? directory.get(EntryId.BASE) : directory.get(copy.uuid);
    Dn administrator = Dn.of(writes.caller().dn());
    String name = live != null ? live.dn().toString() : given.dn();
    try {
      if (copy.dn.equals(administrator) || (live != null && live.dn().equals(administrator))) {
        return result(name, "", "");
      } else if (given.attributes().isEmpty()) {
        delete(live);
      } else if (live == null) {
        add(deleted);
      } else if (aside) {
        stepAside(live);
        return result(name, "it has a spare name until its own is free", "");
      } else {
        amend(live);
      }
      return result(name, copy.remarks(), "");
    } catch (LDAPException refused) {
      boolean taken = refused.getResultCode().equals(ResultCode.ENTRY_ALREADY_EXISTS);
      Entry holder = taken ? directory.get(copy.dn) : null;
      return result(
          name,
          String.valueOf(refused.getMessage()),
          holder == null ? "" : holder.uuid().toString());
    }
  }

  private Result result(String name, String problem, String nameHolder) {
    EntryOutcome outcome = new EntryOutcome(name, String.join(", and ", done), problem);
    return new Result(outcome, nameHolder, referrers, movedSubtree);
  }

  private void delete(@Nullable Entry live) throws LDAPException {
    if (live != null) {
      List<Referrer> naming = referrersOf(live);
      save(new ParsedWrite.Delete(live.dn()), "deleted");
      referrers.addAll(naming);
    }
  }

  /** An entry that is in the bin keeps its objectSid. */
  private void add(DeletedCopies deleted) throws LDAPException {
    requireParent();
    if (deleted.kept(given) instanceof RecycleBin.Item kept && deleted.canUndelete(kept, false)) {
      WriteResult result =
          writes.write(new ParsedWrite.Undelete(kept.dn(), kept.id()), WriteOptions.NONE);
      if (result.saved() && directory.get(kept.id()) instanceof Entry back) {
        done.add("undeleted");
        referrers.addAll(referrersOf(back));
        amend(back);
        return;
      }
    }
    copy.hashPasswords(List.of());
    save(copy.addition(deleted.original(given)), "added");
    if (directory.get(copy.uuid) instanceof Entry added) {
      referrers.addAll(referrersOf(added));
    }
  }

  /** The entry that has the parent's name here may be another one. */
  private void requireParent() throws LDAPException {
    if (!given.parentUuid().isEmpty()
        && directory.get(UUID.fromString(given.parentUuid())) == null) {
      throw new LDAPException(ResultCode.NO_SUCH_OBJECT, "its parent has not been copied");
    }
  }

  private void stepAside(Entry live) throws LDAPException {
    Rdn.Ava name = live.dn().rdn().avas().getFirst();
    Rdn spare = Rdn.of(name.type(), new String(name.value(), UTF_8) + "-" + live.uuid());
    rename(live, live.dn().parent().child(spare));
  }

  /** A lock or a new password must arrive even while the entry's new name is taken. */
  private void amend(Entry live) throws LDAPException {
    Entry now = live;
    LDAPException unnamed = null;
    try {
      requireParent();
      if (live.id() != EntryId.BASE && !CopiedEntry.isSpelledAlike(live.dn(), copy.dn)) {
        rename(live, copy.dn);
        now = Objects.requireNonNullElse(directory.get(live.id()), live);
      }
    } catch (LDAPException refused) {
      unnamed = refused;
    }
    Rdn rdn = now.dn().rdn();
    copy.hashPasswords(now.values(Types.USER_PASSWORD.attr()));
    List<Mod> mods =
        copy.differences(now, attr -> rdn.equals(copy.dn.rdn()) || !copy.names(attr, rdn));
    if (!mods.isEmpty()) {
      save(new ParsedWrite.Modify(now.dn(), mods), CopiedEntry.describe(mods));
    }
    if (given.attributes().stream().allMatch(values -> values.part() == 0)) {
      bindMembers(Objects.requireNonNullElse(directory.get(now.id()), now));
    }
    if (unnamed != null) {
      throw unnamed;
    }
  }

  /**
   * A group may be copied before its members, whose values would then give no right. They are
   * written again, as an import would have them. An entry that was added here gains nothing.
   */
  private void bindMembers(Entry group) throws LDAPException {
    for (MemberKind kind : List.of(MemberKind.MEMBER, MemberKind.UNIQUE_MEMBER)) {
      Attr attr = directory.schema().attr(kind.attribute());
      Stream<byte[]> late =
          group.namedMembers(kind).stream()
              .filter(value ->
                  Dn.parseOrNull(value) instanceof Dn dn
                      && directory.get(dn) instanceof Entry member
                      && Mirror.isForeign(member));
      for (List<byte[]> values : late.gather(Gatherers.windowFixed(BOUND_AT_ONCE)).toList()) {
        List<Mod> again =
            List.of(new Mod(Mod.Kind.DELETE, attr, values), new Mod(Mod.Kind.ADD, attr, values));
        save(new ParsedWrite.Modify(group.dn(), again), "linked members to their entries");
      }
    }
  }

  /** Even an empty unit takes along the member values that name nobody below it. */
  private void rename(Entry live, Dn to) throws LDAPException {
    boolean subtree =
        live.hasChildren() || live.dn().rdn().avas().getFirst().type().key().equals("ou");
    List<Referrer> naming = subtree ? List.of() : referrersOf(live);
    save(new ParsedWrite.Rename(live.dn(), to, !copy.holds(live.dn().rdn())), "renamed to " + to);
    referrers.addAll(naming);
    movedSubtree |= subtree;
  }

  /** Their values follow the entry here, and on the old server only if it has refint. */
  private List<Referrer> referrersOf(Entry entry) {
    List<Referrer> found = new ArrayList<>();
    Entry base = Objects.requireNonNull(directory.get(EntryId.BASE));
    for (var type : directory.schema().types()) {
      if (Catalog.tracksReferrers(type)
          || (MemberKind.of(type.name()) instanceof MemberKind kind && kind.namesEntries())) {
        Filter naming = Filter.Equal.of(type.attr(), entry.dn());
        Cursor cursor = directory.search(base, Scope.SUBTREE, naming, Access.ALL);
        while (!cursor.done()) {
          if (cursor.next() instanceof Entry referrer && Mirror.isForeign(referrer)) {
            found.add(new Referrer(referrer.uuid().toString(), referrer.dn().toString()));
          }
        }
      }
    }
    return found;
  }

  private void save(ParsedWrite update, String description) throws LDAPException {
    WriteResult result = writes.reproduce(update, WriteOptions.NONE, "follow");
    if (!result.saved()) {
      throw new LDAPException(result.code(), Undeletes.explain(result));
    }
    done.add(description);
  }
}
