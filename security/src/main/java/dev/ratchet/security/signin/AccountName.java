package dev.ratchet.security.signin;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.change.EntryId;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.search.Access;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.schema.Category;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Domain;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import dev.ratchet.security.policy.Account;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A name by which a sign-in finds its account. Every way to sign in reads and looks up its names
 * here. Only accounts have names, and one that several have means none of them.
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
    List<Entry> holders = holders(names, _ -> true, directory, ifLong);
    return holders.size() == 1 ? holders.getFirst() : null;
  }

  /**
   * The accounts that have the name: none, one, or two for several. If any of them is {@code
   * wanted}, one of those given is.
   */
  public List<Entry> holders(Predicate<Entry> wanted, Directory directory) {
    return holders(readings(directory.base()), wanted, directory, () -> {});
  }

  /** Only a name that nobody has gives way to the next. */
  private static List<Entry> holders(
      List<AccountName> names, Predicate<Entry> wanted, Directory directory, Runnable ifLong) {
    List<Entry> holders = List.of();
    for (int i = 0; i < names.size() && holders.isEmpty(); i++) {
      holders = names.get(i).lookUp(wanted, directory, ifLong);
    }
    return holders;
  }

  private List<Entry> lookUp(Predicate<Entry> wanted, Directory directory, Runnable ifLong) {
    if (attribute.equals(DN)) {
      return Dn.parseOrNull(value) instanceof Dn dn
              && dn.isWithin(directory.base())
              && directory.get(dn) instanceof Entry entry
              && hasNames(entry)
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
        if (cursor.next() instanceof Entry entry && hasNames(entry)) {
          if (holders.size() == 2) {
            holders.removeLast();
          }
          holders.add(entry);
        }
      }
    }
    return holders;
  }

  /** A user's private group has the user's name, and may have a password. */
  public static boolean hasNames(Entry entry) {
    return !entry.conflicted()
        && Category.of(entry.values(Types.OBJECT_CLASS.attr()), entry.schema()) != Category.GROUP
        && Account.isOne(entry);
  }
}
