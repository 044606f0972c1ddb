package dev.ratchet.security.signin;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.search.Access;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.directory.verify.ConflictReport;
import dev.ratchet.schema.Category;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Domain;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import dev.ratchet.security.policy.Account;
import dev.ratchet.state.change.EntryId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A name by which a sign-in finds its account. Every way to sign in reads and looks up its names
 * here. A name that several accounts have means none of them. One that no account has may mean an
 * entry without a password, such as a device.
 */
public record AccountName(String attribute, String value) {
  private static final String DN = Types.ENTRY_DN.name();
  private static final String LOGON = "sAMAccountName";
  private static final String USER_PRINCIPAL = "userPrincipalName";
  private static final String PRINCIPAL = "krbPrincipalName";

  /** Reads {@code u:uid}, {@code name@domain} and {@code DOMAIN\name}. Null for any other text. */
  public static @Nullable AccountName parse(String text, Dn base) {
    if (hasPrefix(text, "u:")) {
      return ofIdentity(text);
    }
    int slash = text.indexOf('\\');
    if (slash > 0 && text.substring(0, slash).equalsIgnoreCase(Domain.shortName(base))) {
      return new AccountName(LOGON, text.substring(slash + 1));
    }
    return slash > 0 || text.indexOf('@') > 0 ? new AccountName(USER_PRINCIPAL, text) : null;
  }

  /** Reads an authorization identity (RFC 4513), {@code dn:DN} or {@code u:uid}. */
  private static @Nullable AccountName ofIdentity(String identity) {
    if (hasPrefix(identity, "u:")) {
      return new AccountName("uid", identity.substring(2));
    }
    return hasPrefix(identity, "dn:") ? new AccountName(DN, withoutDnPrefix(identity)) : null;
  }

  /** The account with an authorization identity. */
  public static @Nullable Entry ofIdentity(String identity, Directory directory) {
    return ofIdentity(identity) instanceof AccountName name ? name.find(directory, () -> {}) : null;
  }

  /** Reads a name in SASL PLAIN, which is an authorization identity or a bare uid. */
  public static String asBindName(String identity) {
    return ofIdentity(identity) == null ? "u:" + identity : withoutDnPrefix(identity);
  }

  public static String withoutDnPrefix(String identity) {
    return hasPrefix(identity, "dn:") ? identity.substring(3) : identity;
  }

  private static boolean hasPrefix(String text, String prefix) {
    return text.regionMatches(true, 0, prefix, 0, prefix.length());
  }

  /**
   * Active Directory's tickets carry the sAMAccountName. But where principals are kept here, no
   * other name counts, since a delegate could make one that looks like another account's uid.
   */
  public static @Nullable Entry ofPrincipal(String principal, Directory directory) {
    List<AccountName> names =
        directory.schema().type(PRINCIPAL).known()
            ? List.of(new AccountName(PRINCIPAL, principal))
            : new AccountName(USER_PRINCIPAL, principal).readings(directory.base()).reversed();
    return firstHeld(names, directory, () -> {});
  }

  /** The attributes in which a ticket's principal is looked up. */
  public static List<String> ofTickets(Schema schema) {
    return schema.type(PRINCIPAL).known() ? List.of(PRINCIPAL) : searchedFor(USER_PRINCIPAL);
  }

  /** The attributes in which a name of this attribute is looked up. */
  public static List<String> searchedFor(String attribute) {
    return attribute.equals(USER_PRINCIPAL) ? List.of(USER_PRINCIPAL, LOGON) : List.of(attribute);
  }

  /** The name, and that in another attribute which a sign-in may take for it. */
  public List<AccountName> withTwin(Dn base) {
    return attribute.equals(LOGON)
        ? List.of(this, new AccountName(USER_PRINCIPAL, value + "@" + Domain.dnsName(base)))
        : readings(base);
  }

  /** As in Active Directory, a principal name may be a sAMAccountName in this domain. */
  private List<AccountName> readings(Dn base) {
    return attribute.equals(USER_PRINCIPAL) && Domain.localPart(value, base) instanceof String local
        ? List.of(this, new AccountName(LOGON, local))
        : List.of(this);
  }

  /**
   * Null unless exactly one account has the name.
   *
   * @param ifLong run if the search may read entries on other threads
   */
  public @Nullable Entry find(Directory directory, Runnable ifLong) {
    return firstHeld(readings(directory.base()), directory, ifLong);
  }

  private static @Nullable Entry firstHeld(
      List<AccountName> names, Directory directory, Runnable ifLong) {
    List<Entry> holders = holders(names, Account::isOne, _ -> true, directory, ifLong);
    return holders.size() == 1 ? holders.getFirst() : null;
  }

  /**
   * The accounts that have the name: none, one, or two for several. If any of them is {@code
   * wanted}, one of those given is. A wanted machine ranks with the accounts, so that its
   * certificate never signs in as a namesake.
   */
  public List<Entry> holders(Predicate<Entry> wanted, Directory directory) {
    Predicate<Entry> first =
        entry -> Account.isOne(entry) || (isMachine(entry) && wanted.test(entry));
    return holders(readings(directory.base()), first, wanted, directory, () -> {});
  }

  private static boolean isMachine(Entry entry) {
    return Account.isOfClass(entry, "device") || Account.isOfClass(entry, "applicationProcess");
  }

  /** Only a name that nobody has gives way to the next, and then to entries that are not first. */
  private static List<Entry> holders(
      List<AccountName> names,
      Predicate<Entry> first,
      Predicate<Entry> wanted,
      Directory directory,
      Runnable ifLong) {
    for (Predicate<Entry> rank : List.of(first, first.negate())) {
      for (AccountName name : names) {
        List<Entry> holders =
            name.lookUp(rank.and(AccountName::hasNames), wanted, directory, ifLong);
        if (!holders.isEmpty()) {
          return holders;
        }
      }
    }
    return List.of();
  }

  private List<Entry> lookUp(
      Predicate<Entry> counts, Predicate<Entry> wanted, Directory directory, Runnable ifLong) {
    if (attribute.equals(DN)) {
      return Dn.parseOrNull(value) instanceof Dn dn
              && dn.isWithin(directory.base())
              && directory.get(dn) instanceof Entry entry
              && counts.test(entry)
          ? List.of(entry)
          : List.of();
    }
    List<Entry> holders = new ArrayList<>(1);
    if (directory.get(EntryId.BASE) instanceof Entry base) {
      Filter filter =
          Filter.compile(
              com.unboundid.ldap.sdk.Filter.createEqualityFilter(attribute, value),
              directory.schema());
      Cursor cursor = directory.search(base, Scope.SUBTREE, filter, Access.ALL);
      if (!cursor.quick()) {
        ifLong.run();
      }
      while (!cursor.done() && (holders.size() < 2 || holders.stream().noneMatch(wanted))) {
        if (cursor.next() instanceof Entry entry && counts.test(entry)) {
          if (holders.size() == 2) {
            holders.removeLast();
          }
          holders.add(entry);
        }
      }
    }
    return holders;
  }

  /** The accounts that cannot sign in by a name, since they share it. */
  public static Stream<ConflictReport.Clash> shared(Directory directory) {
    return ConflictReport.signInClashes(directory)
        .map(clash ->
            new ConflictReport.Clash(
                clash.attribute(),
                clash.value(),
                clash.entries().stream()
                    .filter(Account::isOne)
                    .filter(AccountName::hasNames)
                    .toList()))
        .filter(clash -> clash.entries().size() > 1);
  }

  /**
   * Whether a sign-in can find the entry. A user's private group has the user's name, and may have
   * a password. An alias, a contact or a container stands for nobody who signs in.
   */
  public static boolean hasNames(Entry entry) {
    Category category = Category.of(entry.values(Types.OBJECT_CLASS.attr()), entry.schema());
    return !entry.conflicted()
        && category != Category.GROUP
        && (Account.isOne(entry) || (category == null && !Account.isOfClass(entry, "alias")));
  }
}
