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
import dev.ratchet.schema.Types;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A name other than a DN, by which a sign-in finds its account. */
public record AccountName(String attribute, String value) {
  /** Reads {@code u:uid}, {@code name@domain} and {@code DOMAIN\name}. Null for any other text. */
  public static @Nullable AccountName parse(String text, Dn base) {
    if (text.startsWith("u:")) {
      return new AccountName("uid", text.substring(2));
    }
    int slash = text.indexOf('\\');
    if (slash > 0 && text.substring(0, slash).equalsIgnoreCase(Domain.shortName(base))) {
      return new AccountName("sAMAccountName", text.substring(slash + 1));
    }
    return slash > 0 || text.indexOf('@') > 0 ? new AccountName("userPrincipalName", text) : null;
  }

  /**
   * Null unless exactly one entry has the name. As in Active Directory, a principal name that
   * nobody has may be a sAMAccountName in this domain.
   *
   * @param ifLong run if the search may read entries on other threads
   */
  public @Nullable Entry find(Directory directory, Runnable ifLong) {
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
      while (!cursor.done() && holders.size() < 2) {
        // A user's private group has the user's name.
        if (cursor.next() instanceof Entry entry && !entry.conflicted() && !isGroup(entry)) {
          holders.add(entry);
        }
      }
    }
    if (holders.isEmpty()
        && attribute.equals("userPrincipalName")
        && Domain.localPart(value, directory.base()) instanceof String local) {
      return new AccountName("sAMAccountName", local).find(directory, ifLong);
    }
    return holders.size() == 1 ? holders.getFirst() : null;
  }

  /** The account with an authorization identity (RFC 4513), {@code dn:DN} or {@code u:uid}. */
  public static @Nullable Entry ofIdentity(String identity, Directory directory) {
    if (identity.regionMatches(true, 0, "u:", 0, 2)) {
      return new AccountName("uid", identity.substring(2)).find(directory, () -> {});
    }
    return identity.regionMatches(true, 0, "dn:", 0, 3)
            && Dn.parseOrNull(identity.substring(3)) instanceof Dn dn
            && dn.isWithin(directory.base())
            && directory.get(dn) instanceof Entry entry
            && !entry.conflicted()
            && !isGroup(entry)
        ? entry
        : null;
  }

  private static boolean isGroup(Entry entry) {
    return Category.of(entry.values(Types.OBJECT_CLASS.attr()), entry.schema()) == Category.GROUP;
  }
}
