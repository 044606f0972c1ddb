package dev.ratchet.admin.desk;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.admin.api.Desk;
import dev.ratchet.admin.http.HttpRefusal;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Bars;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.Members;
import dev.ratchet.directory.entry.UidValue;
import dev.ratchet.directory.recycle.RecycleBin;
import dev.ratchet.directory.recycle.Tombstone;
import dev.ratchet.directory.search.Access;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.platform.Wording;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.ObjectClass;
import dev.ratchet.schema.Types;
import dev.ratchet.security.Security;
import dev.ratchet.security.access.ReadAccess;
import dev.ratchet.security.policy.Account;
import dev.ratchet.security.policy.BarMark;
import dev.ratchet.security.signin.Way;
import dev.ratchet.state.AttributeState;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.ParsedWrite;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one user of the help desk's page sees: the accounts that they look after, as far as they may
 * read them.
 */
public record DeskView(Directory directory, Security security, ReadAccess access) {
  static final int MAX_FOUND = 50;
  private static final int MAX_EXAMINED = 200_000;
  private static final List<String> DETAILS =
      List.of("uid", "mail", "title", "ou", "employeeNumber", "telephoneNumber", "mobile");

  private static final List<String> TELLING = List.of("title", "ou", "employeeNumber", "mail");

  static final List<AttributeType> MEMBERS =
      List.of(Types.MEMBER, Types.UNIQUE_MEMBER, Types.MEMBER_UID);

  /** Those that they look after. Someone who has only groups finds all that can join one. */
  public Desk.Results findAccounts(String text) {
    return access.rights().grants().looksAfterAny()
        ? find(text, entry -> isAccount(entry) && looksAfter(entry))
        : findCandidates(text);
  }

  /** The accounts that they may read. That an entry has a password is no part of that. */
  public Desk.Results findCandidates(String text) {
    return find(
        text,
        entry -> entry.showsAsAccount() && !Account.isOfGroupClass(entry) && access.entry(entry));
  }

  private static boolean isAccount(Entry entry) {
    return Account.isOne(entry) && !Account.isOfGroupClass(entry);
  }

  public Desk.Results findGroups(String text) {
    return find(text, entry -> access.entry(entry) && !memberTypes(entry).isEmpty());
  }

  /** It reads the whole recycle bin. */
  public Desk.Results findDeleted(String text) {
    NameSearch names = new NameSearch(directory, text).leaving(access.trail());
    RecycleBin.Choice found =
        new RecycleBin(directory)
            .newest(
                item ->
                    deleted(item.id()) instanceof Entry entry
                        && isAccount(entry)
                        && looksAfter(entry)
                        && (Objects.equals(item.dn(), Dn.parseOrNull(text))
                            || names.matches(entry, type -> access.attribute(entry, type))),
                MAX_FOUND);
    return new Desk.Results(
        found.items().stream()
            .flatMap(item -> Stream.ofNullable(deleted(item.id())))
            .map(this::found)
            .toList(),
        found.others() > 0);
  }

  private Desk.Results find(String text, Predicate<Entry> wanted) {
    if (text.contains("=") && Dn.parseOrNull(text) instanceof Dn dn) {
      return new Desk.Results(
          Stream.ofNullable(directory.get(dn)).filter(wanted).map(this::found).toList(), false);
    }
    NameSearch names = new NameSearch(directory, text).leaving(access.trail());
    Map<Long, Desk.Found> found = new LinkedHashMap<>();
    LongStream.of(directory.holding(Types.UID, text.getBytes(UTF_8), MAX_FOUND))
        .mapToObj(directory::get)
        .flatMap(Stream::ofNullable)
        .filter(wanted.and(entry -> access.attribute(entry, Types.UID)))
        .forEach(entry -> found.computeIfAbsent(entry.id(), _ -> found(entry)));
    Cursor cursor =
        search(
            Filter.compile(names.candidates(), directory.schema()),
            (entry, _) ->
                names.matches(entry, type -> access.attribute(entry, type)) && wanted.test(entry));
    while (!cursor.done() && cursor.examined() < MAX_EXAMINED && found.size() < MAX_FOUND) {
      if (cursor.next() instanceof Entry entry) {
        found.computeIfAbsent(entry.id(), _ -> found(entry));
      }
    }
    return new Desk.Results(List.copyOf(found.values()), !cursor.done());
  }

  public Desk.Person person(String id) {
    return person(id, "");
  }

  public Desk.Person person(String id, String doubt) {
    Entry entry = account(id);
    List<Desk.Detail> details =
        DETAILS.stream()
            .map(name -> new Desk.Detail(name, text(entry, name)))
            .filter(detail -> !detail.value().isEmpty())
            .toList();
    return isDeleted(entry)
        ? new Desk.Person(
            found(entry),
            details,
            List.of("The account is deleted" + deletedUnit(entry).map("; "::concat).orElse(".")),
            true,
            List.of(),
            List.of(),
            "",
            "",
            DeskActions.offered(entry, this),
            doubt)
        : new Desk.Person(
            found(entry),
            details,
            security.obstacles(entry, type -> access.attribute(entry, type)),
            security.staysClosed(usualWay(entry), entry),
            security.wrongPasswords(entry),
            groupsOf(entry),
            state(entry),
            passwordState(entry),
            DeskActions.offered(entry, this),
            doubt);
  }

  /** Two sites can give two passwords one version, but not one stamp. */
  static String passwordState(Entry account) {
    return Integer.toHexString(
        Objects.hash(
            Account.passwordVersion(account),
            account.state().attribute(Types.USER_PASSWORD.name())
                    instanceof AttributeState.Whole whole
                ? whole.stamp()
                : null));
  }

  boolean mayWrite(ParsedWrite update, Entry target) {
    return security.writes().hasRightTo(update, target, access);
  }

  /** Whether they may add a member in the way that the page does. */
  boolean editsMembers(Entry group) {
    return access.entry(group)
        && memberTypes(group).stream()
            .limit(1)
            .map(type -> new Mod(Mod.Kind.ADD, type.attr(), List.of(group.dnBytes())))
            .anyMatch(mod -> mayWrite(new ParsedWrite.Modify(group.dn(), List.of(mod)), group));
  }

  static String state(Entry account) {
    return Integer.toHexString(
        Objects.hash(
            Account.passwordVersion(account),
            account.version(Types.NS_ACCOUNT_LOCK.name()),
            BarMark.Kind.LOCK.version(account),
            Bars.disabled(account)));
  }

  /** An account that has no password may be waiting for its first, or need none. */
  static Way usualWay(Entry account) {
    return Account.passwords(account).isEmpty() ? Way.ANY : Way.PASSWORD;
  }

  /** Dynamic ones too. */
  List<Desk.Found> groupsOf(Entry account) {
    List<Desk.Found> groups = new ArrayList<>();
    access.trail().shows(account, Types.MEMBER_OF);
    ReadAccess searching = security.searchAccess(access.rights().caller());
    Filter holders =
        new Filter.Or(MEMBERS.stream().<Filter>flatMap(type -> holding(type, account)).toList());
    access.trail().tests(holders, directory.get(EntryId.BASE), true);
    Cursor cursor =
        search(
            holders,
            Access.of(
                searching::forIndexes,
                group -> searching.entry(group) && searching.matches(holders, group)));
    while (!cursor.done()) {
      if (cursor.next() instanceof Entry group) {
        groups.add(found(group));
      }
    }
    groups.sort(Comparator.comparing(Desk.Found::name));
    return groups;
  }

  /** A term for each value by which groups may hold the account there, the usual one first. */
  Stream<Filter.Equal> holding(AttributeType type, Entry account) {
    if (type.equals(Types.MEMBER_UID)) {
      return account.values(Types.UID.attr()).stream().map(uid -> term(type, uid));
    }
    return Stream.concat(
        Stream.of(Filter.Equal.of(type.attr(), account.dn())),
        type.equals(Types.UNIQUE_MEMBER)
            ? valuesWithUid(account).stream().map(value -> term(type, value))
            : Stream.empty());
  }

  static Filter.Equal term(AttributeType type, byte[] value) {
    return new Filter.Equal(type.attr(), value, type.prepare(value), null);
  }

  /** Such a uniqueMember is not equal to the bare name. */
  private List<byte[]> valuesWithUid(Entry account) {
    Set<byte[]> values = new TreeSet<>(Arrays::compare);
    for (long id : account.groups()) {
      if (directory.get(id) instanceof Entry group) {
        Members.named(
            directory.published(),
            group,
            MemberKind.UNIQUE_MEMBER,
            text -> {
              if (text.member() == account.id()
                  && UidValue.of(MemberKind.UNIQUE_MEMBER, text.shown()) != null) {
                values.add(text.shown());
              }
              return true;
            });
      }
    }
    return List.copyOf(values);
  }

  /**
   * The attributes in which an entry keeps members: first those that its classes name, and then any
   * other that it has, as an extensibleObject may.
   */
  List<AttributeType> memberTypes(Entry entry) {
    return Stream.concat(
            MEMBERS.stream()
                .filter(type -> classes(entry).anyMatch(each -> each.allowed().contains(type))),
            MEMBERS.stream()
                .filter(type ->
                    entry.row().hasMembers(Objects.requireNonNull(MemberKind.of(type.name())))))
        .distinct()
        .toList();
  }

  /**
   * Live or deleted. One that is none of their business is answered like one that does not exist.
   */
  public Entry account(String id) {
    Entry entry = directory.get(key(id)) instanceof Entry live ? live : deleted(key(id));
    if (entry == null || !isAccount(entry) || !looksAfter(entry)) {
      throw new HttpRefusal(404, "There is no such account among those that you look after.");
    }
    return entry;
  }

  /** Any entry that they may read can join or leave a group, as over LDAP. */
  Entry member(String id) {
    if (directory.get(key(id)) instanceof Entry entry && access.entry(entry)) {
      return entry;
    }
    throw new HttpRefusal(404, "There is no such account. It may just have been deleted.");
  }

  Entry group(String id) {
    if (directory.get(key(id)) instanceof Entry group
        && access.entry(group)
        && (group.hasUrls() || !memberTypes(group).isEmpty())) {
      return group;
    }
    throw new HttpRefusal(404, "There is no such group.");
  }

  private static long key(String id) {
    return id.matches("[0-9]{1,19}") ? Long.parseLong(id) : EntryId.NONE;
  }

  boolean isDeleted(Entry entry) {
    return directory.get(entry.id()) == null;
  }

  /** Whether a live account has any of a deleted one's uids. */
  boolean isUidTaken(Entry account) {
    return account.values(Types.UID.attr()).stream()
        .flatMapToLong(uid -> LongStream.of(directory.holding(Types.UID, uid, Integer.MAX_VALUE)))
        .anyMatch(id -> directory.get(id) instanceof Entry holder && isAccount(holder));
  }

  /** Why the page cannot undelete an account. Empty if its parent is live. */
  Optional<String> deletedUnit(Entry account) {
    return Optional.ofNullable(Tombstone.of(directory, account.parentId()))
        .map(_ ->
            "its unit is deleted too, and an administrator must first bring that back with ratchet undelete.");
  }

  private @Nullable Entry deleted(long id) {
    return Tombstone.of(directory, id) instanceof Tombstone kept
        ? kept.undeletedWithParents()
        : null;
  }

  private boolean looksAfter(Entry entry) {
    return access.entry(entry) && access.rights().grants().looksAfter(entry);
  }

  private Stream<ObjectClass> classes(Entry entry) {
    return entry.values(Types.OBJECT_CLASS.attr()).stream()
        .flatMap(
            name -> Stream.ofNullable(directory.schema().objectClass(new String(name, UTF_8))));
  }

  Desk.Found found(Entry entry) {
    access.trail().sends(entry);
    return new Desk.Found(
        Long.toString(entry.id()),
        entry.toString(),
        name(entry),
        isDeleted(entry),
        Stream.concat(whenDeleted(entry).stream(), TELLING.stream().map(name -> text(entry, name)))
            .filter(text -> !text.isEmpty())
            .collect(Collectors.joining(" · ")),
        !isDeleted(entry) && editsMembers(entry));
  }

  String name(Entry entry) {
    String name = text(entry, "cn");
    return name.isEmpty() ? entry.dn().rdn().toString() : name;
  }

  private Optional<String> whenDeleted(Entry entry) {
    return Optional.ofNullable(isDeleted(entry) ? Tombstone.of(directory, entry.id()) : null)
        .flatMap(kept -> kept.deletions().stream().findFirst())
        .map(first -> "Deleted " + Wording.time(Instant.ofEpochMilli(first.stamp().timeMillis())));
  }

  private String text(Entry entry, String name) {
    Attr attr = directory.schema().attr(name);
    return access.attribute(entry, attr.type()) && entry.first(attr) instanceof byte[] value
        ? new String(value, UTF_8)
        : "";
  }

  Cursor search(Filter filter, Access test) {
    return directory.search(
        Objects.requireNonNull(directory.get(EntryId.BASE)), Scope.SUBTREE, filter, test);
  }
}
