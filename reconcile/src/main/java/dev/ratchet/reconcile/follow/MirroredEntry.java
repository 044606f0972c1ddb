package dev.ratchet.reconcile.follow;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.index.Catalog;
import dev.ratchet.directory.recycle.RecycleBin;
import dev.ratchet.directory.search.Access;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.reconcile.api.Following.Handling;
import dev.ratchet.reconcile.api.Following.Referrer;
import dev.ratchet.reconcile.api.Following.Result;
import dev.ratchet.reconcile.api.Undo.EntryCopy;
import dev.ratchet.reconcile.api.Undo.EntryOutcome;
import dev.ratchet.reconcile.plan.MovePlanner;
import dev.ratchet.reconcile.write.CopiedEntry;
import dev.ratchet.reconcile.write.DeletedCopies;
import dev.ratchet.reconcile.write.OperatorWrites;
import dev.ratchet.reconcile.write.Undeletes;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Rdn;
import dev.ratchet.schema.Types;
import dev.ratchet.schema.View;
import dev.ratchet.security.policy.Account;
import dev.ratchet.security.policy.BoundValues;
import dev.ratchet.security.signin.OldDirectory;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.WriteOptions;
import dev.ratchet.write.request.WriteResult;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The writes that make one entry the same as its copy from a followed server. */
final class MirroredEntry {
  private static final int BOUND_AT_ONCE = 10_000;

  /** The refusals that one attribute can cause. */
  private static final Set<ResultCode> OF_A_VALUE =
      Set.of(
          ResultCode.ADMIN_LIMIT_EXCEEDED,
          ResultCode.UNDEFINED_ATTRIBUTE_TYPE,
          ResultCode.CONSTRAINT_VIOLATION,
          ResultCode.ATTRIBUTE_OR_VALUE_EXISTS,
          ResultCode.INVALID_ATTRIBUTE_SYNTAX,
          ResultCode.UNWILLING_TO_PERFORM,
          ResultCode.NAMING_VIOLATION,
          ResultCode.OBJECT_CLASS_VIOLATION,
          ResultCode.NOT_ALLOWED_ON_RDN,
          ResultCode.OBJECT_CLASS_MODS_PROHIBITED);

  private final Directory directory;
  private final OperatorWrites writes;
  private final EntryCopy given;
  private final CopiedEntry copy;
  private final List<String> done = new ArrayList<>();
  private final List<Referrer> referrers = new ArrayList<>();
  private final List<String> formerNames = new ArrayList<>(0);
  private boolean movedSubtree;
  private boolean mayLand;

  MirroredEntry(Directory directory, OperatorWrites writes, EntryCopy given) {
    this.directory = directory;
    this.writes = writes;
    this.given = given;
    copy = new CopiedEntry(given, directory, directory.schema(), _ -> true);
    copy.allowComputedValues();
  }

  Result apply(DeletedCopies deleted, Handling handling) {
    Entry live =
        copy.dn.equals(directory.base()) ? directory.get(EntryId.BASE) : directory.get(copy.uuid);
    Dn administrator = Dn.of(writes.caller().dn());
    String name = live != null ? live.dn().toString() : given.dn();
    try {
      if (copy.dn.equals(administrator) || (live != null && live.dn().equals(administrator))) {
        return result(name, "", false);
      } else if (handling.aside() && live != null) {
        rename(
            live,
            live.dn().parent().child(MovePlanner.spareName(live.dn().rdn(), live.uuid())),
            Map.of());
        return result(name, "it has a spare name until its own is free", true);
      } else if (given.attributes().isEmpty()) {
        delete(live);
      } else if (live == null) {
        add(deleted, handling);
      } else {
        amend(live, handling);
      }
      return result(name, copy.remarks(), false);
    } catch (LDAPException refused) {
      return result(name, String.valueOf(refused.getMessage()), isMisplaced());
    }
  }

  private boolean isMisplaced() {
    return !(directory.get(copy.uuid) instanceof Entry now
        && now.dn().equals(copy.dn)
        && (given.parentUuid().isEmpty()
            || directory.get(UUID.fromString(given.parentUuid())) != null));
  }

  private Result result(String name, String problem, boolean misplaced) {
    EntryOutcome outcome = new EntryOutcome(name, String.join(", and ", done), problem);
    return new Result(
        outcome, misplaced, referrers, formerNames, namesAsText(), movedSubtree, mayLand);
  }

  private List<String> namesAsText() {
    return given.attributes().stream()
        .filter(values -> directory.schema().attr(values.name()).type().standIn())
        .flatMap(values -> values.base64().stream())
        .flatMap(value -> Stream.ofNullable(Dn.parseOrNull(Base64.getDecoder().decode(value))))
        .filter(dn -> dn.isWithin(directory.base()))
        .map(Dn::toString)
        .toList();
  }

  private void delete(@Nullable Entry live) throws LDAPException {
    if (live != null) {
      List<Referrer> naming = referrersOf(live);
      save(new ParsedWrite.Delete(live.dn()), nameOf(live), "deleted");
      formerNames.add(live.dn().toString());
      referrers.addAll(naming);
    }
  }

  /** An entry that is in the bin keeps its objectSid. */
  private void add(DeletedCopies deleted, Handling handling) throws LDAPException {
    Map<Long, Dn> parent = requireParent();
    if (deleted.kept(given) instanceof RecycleBin.Item kept && deleted.canUndelete(kept)) {
      WriteResult result =
          writes.write(new ParsedWrite.Undelete(kept.dn(), kept.id()), options(Map.of()));
      mayLand |= result.isUnsure();
      if (result.saved() && directory.get(kept.id()) instanceof Entry back) {
        done.add("undeleted");
        referrers.addAll(referrersOf(back));
        amend(back, handling);
        return;
      }
    }
    copy.hashPasswords(List.of());
    save(copy.addition(deleted.original(given)), parent, "added");
    if (directory.get(copy.uuid) instanceof Entry added) {
      referrers.addAll(referrersOf(added));
      if (mayLackPassword(added, handling)) {
        throw passwordUnseen();
      }
    }
  }

  /** Nobody misses the password of a unit or a group. */
  private static boolean mayLackPassword(Entry entry, Handling handling) {
    return handling.passwordUnseen() && Account.isOne(entry);
  }

  private static LDAPException passwordUnseen() {
    return new LDAPException(
        ResultCode.INSUFFICIENT_ACCESS_RIGHTS,
        "the old server does not show this account whether it has a userPassword");
  }

  /** The entry that has the parent's name here may be another one. */
  private Map<Long, Dn> requireParent() throws LDAPException {
    if (given.parentUuid().isEmpty()) {
      return Map.of();
    } else if (directory.get(UUID.fromString(given.parentUuid())) instanceof Entry parent) {
      return Map.of(parent.id(), copy.dn.parent());
    }
    throw new LDAPException(ResultCode.NO_SUCH_OBJECT, "its parent has not been copied");
  }

  /** A lock or a new password must arrive even while the entry's new name or a value is refused. */
  private void amend(Entry live, Handling handling) throws LDAPException {
    Entry now = live;
    List<LDAPException> refusals = new ArrayList<>(0);
    try {
      Map<Long, Dn> parent = requireParent();
      if (live.id() != EntryId.BASE && !CopiedEntry.isSpelledAlike(live.dn(), copy.dn)) {
        rename(live, copy.dn, parent);
        now = Objects.requireNonNullElse(directory.get(live.id()), live);
      }
    } catch (LDAPException refused) {
      refusals.add(refused);
    }
    Rdn rdn = now.dn().rdn();
    copy.hashPasswords(now.values(Types.USER_PASSWORD.attr()));
    List<Mod> mods =
        copy.differences(
            now,
            attr ->
                !SignInRecords.alwaysStays(attr)
                    && (rdn.equals(copy.dn.rdn()) || !copy.names(attr, rdn)));
    mods =
        UnreadablePasswords.spare(
            handling.rechecked() ? SignInRecords.spare(mods, now) : mods, copy, now);
    if (handling.passwordUnseen() && now.has(Types.USER_PASSWORD.attr())) {
      mods = UnreadablePasswords.withoutPassword(mods);
    }
    if (mayLackPassword(now, handling)) {
      refusals.add(passwordUnseen());
    }
    if (!mods.isEmpty()) {
      refusals.addAll(modify(now, mods));
    }
    if (given.attributes().stream().allMatch(values -> values.part() == 0)) {
      bindMembers(Objects.requireNonNullElse(directory.get(now.id()), now));
    }
    if (!refusals.isEmpty()) {
      throw refusals.getFirst();
    }
  }

  /** If a value is refused, writes each part by itself. Returns the refusals of those. */
  private List<LDAPException> modify(Entry live, List<Mod> mods) throws LDAPException {
    try {
      String description = CopiedEntry.describe(mods.stream().map(Mod::attr));
      save(new ParsedWrite.Modify(live.dn(), mods), nameOf(live), description);
      return List.of();
    } catch (LDAPException refused) {
      List<List<Mod>> parts = parts(mods);
      if (!OF_A_VALUE.contains(refused.getResultCode())) {
        throw refused;
      } else if (parts.size() == 1) {
        return List.of(refused);
      }
      List<LDAPException> refusals = new ArrayList<>();
      for (List<Mod> part : parts) {
        refusals.addAll(modify(live, part));
      }
      return refusals;
    }
  }

  /** One for each attribute, but a password stays with its locks and dates. */
  private static List<List<Mod>> parts(List<Mod> mods) {
    Map<AttributeType, List<Mod>> parts = new LinkedHashMap<>();
    for (Mod mod : mods) {
      AttributeType type = mod.attr().type();
      parts
          .computeIfAbsent(
              type.operational() || type.view() == View.PASSWORD_LAST_SET
                  ? Types.USER_PASSWORD
                  : type,
              _ -> new ArrayList<>())
          .add(mod);
    }
    return List.copyOf(parts.values());
  }

  /**
   * A group may be copied before its members and owners, whose values would then give no right.
   * They are written again, as an import would have them. An entry that was added here gains
   * nothing.
   */
  private void bindMembers(Entry group) throws LDAPException {
    for (Attr attr : BoundValues.ATTRIBUTES) {
      Stream<byte[]> late =
          BoundValues.unbound(group, attr, directory, OldDirectory::gave).stream();
      for (List<byte[]> values : late.gather(Gatherers.windowFixed(BOUND_AT_ONCE)).toList()) {
        List<Mod> again =
            List.of(new Mod(Mod.Kind.DELETE, attr, values), new Mod(Mod.Kind.ADD, attr, values));
        save(
            new ParsedWrite.Modify(group.dn(), again),
            nameOf(group),
            "linked members to their entries");
      }
    }
  }

  private void rename(Entry live, Dn to, Map<Long, Dn> parent) throws LDAPException {
    boolean subtree = live.hasChildren();
    List<Referrer> naming = subtree ? List.of() : referrersOf(live);
    Map<Long, Dn> names = new HashMap<>(parent);
    names.putAll(nameOf(live));
    save(
        new ParsedWrite.Rename(live.dn(), to, !copy.holds(live.dn().rdn())),
        names,
        "renamed to " + to);
    referrers.addAll(naming);
    formerNames.add(live.dn().toString());
    movedSubtree |= subtree;
  }

  /** Their values follow the entry here, and on the old server only if it has refint. */
  private List<Referrer> referrersOf(Entry entry) {
    List<Referrer> found = new ArrayList<>();
    Entry base = Objects.requireNonNull(directory.get(EntryId.BASE));
    for (var type : directory.schema().types()) {
      if ((Catalog.followsNames(type) && type.view() == null && !type.equals(Types.RULE_SCOPE))
          || (MemberKind.of(type.name()) instanceof MemberKind kind && kind.namesEntries())) {
        Filter naming = Filter.Equal.of(type.attr(), entry.dn());
        Cursor cursor = directory.search(base, Scope.SUBTREE, naming, Access.ALL);
        while (!cursor.done()) {
          if (cursor.next() instanceof Entry referrer && OldDirectory.gave(referrer)) {
            found.add(new Referrer(referrer.uuid().toString(), referrer.dn().toString()));
          }
        }
      }
    }
    return found;
  }

  private static Map<Long, Dn> nameOf(Entry entry) {
    return Map.of(entry.id(), entry.dn());
  }

  /** The old server's entries may share a number, as in an import, and must to swap theirs. */
  private static WriteOptions options(Map<Long, Dn> names) {
    return WriteOptions.ifStillNamed(names).sharingNumbers();
  }

  /** {@code names} keeps the write from a namesake of an entry that it means. */
  private void save(ParsedWrite update, Map<Long, Dn> names, String description)
      throws LDAPException {
    WriteResult result = writes.reproduce(update, options(names), "follow");
    mayLand |= result.isUnsure();
    if (!result.saved()) {
      throw new LDAPException(result.code(), Undeletes.explain(result));
    }
    done.add(description);
  }
}
