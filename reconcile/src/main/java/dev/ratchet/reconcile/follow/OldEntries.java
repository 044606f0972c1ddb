package dev.ratchet.reconcile.follow;

import com.unboundid.ldap.sdk.Attribute;
import com.unboundid.ldap.sdk.DN;
import com.unboundid.ldap.sdk.Entry;
import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.LDAPSearchException;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SearchRequest;
import com.unboundid.ldap.sdk.SearchResultEntry;
import com.unboundid.ldap.sdk.SearchScope;
import com.unboundid.ldap.sdk.controls.ManageDsaITRequestControl;
import com.unboundid.ldap.sdk.controls.RFC3672SubentriesRequestControl;
import dev.ratchet.interop.importing.LiveImport;
import dev.ratchet.interop.ldif.RangedValues;
import dev.ratchet.security.signin.OldDirectory;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads the followed server's entries as they are now. */
public final class OldEntries {

  static final String[] EVERYTHING = {"*", "+", UnreadablePasswords.KEY_VERSION};
  private static final String PASSWORD = "userPassword";

  private final LDAPConnection connection;
  private final DN base;
  private final Product product;

  /** By their names as they are spelled, since the SDK takes all of them to ignore case. */
  private final Map<String, String> parents = new HashMap<>();

  /** An entry whose password the account could read at the start. */
  private @Nullable String passwordHolder;

  public OldEntries(LDAPConnection connection, String base) throws LDAPException {
    this.connection = connection;
    this.base = new DN(base);
    product = Product.of(connection);
  }

  /** Whether the account can read the password of any entry that {@code counts}. */
  public boolean findPassword(Predicate<String> counts) throws LDAPException {
    passwordHolder =
        someWith(PASSWORD).stream()
            .filter(entry -> entry.hasAttribute(PASSWORD))
            .map(Entry::getDN)
            .filter(counts)
            .findAny()
            .orElse(null);
    return passwordHolder != null;
  }

  /** Up to two entries that have the attribute, with nothing else. */
  List<SearchResultEntry> someWith(String attribute) throws LDAPException {
    SearchRequest request =
        new SearchRequest(base.toString(), SearchScope.SUB, Filter.present(attribute), attribute);
    request.setSizeLimit(2);
    try {
      return connection.search(request).getSearchEntries();
    } catch (LDAPSearchException e) {
      if (!e.getResultCode().equals(ResultCode.SIZE_LIMIT_EXCEEDED)) {
        throw e;
      }
      return e.getSearchEntries();
    }
  }

  /** Whether the entry shows no password, and the one that was found no longer shows either. */
  boolean mayHidePasswordOf(SearchResultEntry entry) throws LDAPException {
    return passwordHolder != null
        && !entry.hasAttribute(PASSWORD)
        && !(named(passwordHolder, PASSWORD) instanceof SearchResultEntry holder
            && holder.hasAttribute(PASSWORD));
  }

  /** Whether it shows none, on a server that shows passwords. */
  boolean showsNoPassword(SearchResultEntry entry) {
    return product != Product.ACTIVE_DIRECTORY && !entry.hasAttribute(PASSWORD);
  }

  /** A filter on an attribute that is hidden from the account matches nothing, even if negated. */
  boolean provesNoPassword(SearchResultEntry entry) throws LDAPException {
    Filter none = Filter.not(Filter.present(PASSWORD));
    return connection.searchForEntry(
            asStored(new SearchRequest(entry.getDN(), SearchScope.BASE, none, "1.1")))
        != null;
  }

  /** An export has the subentries (RFC 3672) too, which only a search of their own finds. */
  Map<UUID, SearchResultEntry> matching(Filter filter) throws LDAPException {
    Map<UUID, SearchResultEntry> found = search(filter, false);
    found.putAll(search(filter, true));
    return found;
  }

  /** The entries that decide about others, with the groups that a domain's policies apply to. */
  Map<UUID, SearchResultEntry> policies() throws LDAPException {
    Map<UUID, SearchResultEntry> found = matching(LiveImport.POLICIES);
    Queue<Filter> groups = new ArrayDeque<>();
    if (product == Product.ACTIVE_DIRECTORY) {
      groups.add(Filter.present("msDS-PSOApplied"));
    }
    while (!groups.isEmpty()) {
      for (var group :
          search(Filter.and(Filter.equals("objectClass", "group"), groups.remove()), false)
              .entrySet()) {
        if (found.putIfAbsent(group.getKey(), group.getValue()) == null) {
          groups.add(Filter.equals("memberOf", group.getValue().getDN()));
        }
      }
    }
    return found;
  }

  Map<UUID, SearchResultEntry> subentries() throws LDAPException {
    return search(
        Filter.or(
            Filter.equals("objectClass", "subentry"), Filter.equals("objectClass", "ldapSubEntry")),
        true);
  }

  private Map<UUID, SearchResultEntry> search(Filter filter, boolean subentries)
      throws LDAPException {
    SearchRequest request =
        asStored(new SearchRequest(base.toString(), SearchScope.SUB, filter, EVERYTHING));
    if (subentries) {
      request.addControl(new RFC3672SubentriesRequestControl(true));
    }
    Map<UUID, SearchResultEntry> found = new LinkedHashMap<>();
    for (SearchResultEntry entry : connection.search(request).getSearchEntries()) {
      found.put(uuidOf(entry), entry);
    }
    return found;
  }

  /** Asks for entries as an export has them, without what the dynlist overlay would add. */
  static SearchRequest asStored(SearchRequest request) {
    request.addControl(new ManageDsaITRequestControl());
    return request;
  }

  /** The entry with all its values. Active Directory sends only the first range of many. */
  Entry withAllRanges(SearchResultEntry entry) throws LDAPException {
    Entry whole = entry.duplicate();
    if (product == Product.ACTIVE_DIRECTORY && !UnreadablePasswords.needsKeyVersion(entry)) {
      whole.removeAttribute(UnreadablePasswords.KEY_VERSION);
    }
    for (Attribute first : entry.getAttributes()) {
      for (String next = RangedValues.next(first.getName()); next != null; ) {
        SearchResultEntry more = named(entry.getDN(), next);
        if (more == null || more.getAttributes().isEmpty()) {
          throw new LDAPException(ResultCode.BUSY, entry.getDN() + " changed while it was read");
        }
        Attribute part = more.getAttributes().iterator().next();
        whole.addAttribute(part);
        next = RangedValues.next(part.getName());
      }
    }
    return whole;
  }

  /** Active Directory's own container of orphans has a name that the cluster keeps for itself. */
  boolean isLostAndFound(SearchResultEntry entry) {
    return product == Product.ACTIVE_DIRECTORY && entry.hasObjectClass("lostAndFound");
  }

  /** A dynamic group with the members that the old server computes for it. */
  SearchResultEntry expanded(SearchResultEntry stored) throws LDAPException {
    SearchResultEntry shown = connection.getEntry(stored.getDN(), EVERYTHING);
    return shown != null && uuidOf(shown).equals(uuidOf(stored)) ? shown : stored;
  }

  /** Null if it is gone. Its last known name, or "", spares a server that has no index a scan. */
  @Nullable SearchResultEntry read(UUID uuid, String lastDn) throws LDAPException {
    SearchResultEntry named = lastDn.isEmpty() ? null : named(lastDn, EVERYTHING);
    return named != null && uuid.equals(uuidOf(named)) ? named : read(List.of(uuid)).get(uuid);
  }

  private @Nullable SearchResultEntry named(String dn, String... attributes) throws LDAPException {
    return connection.searchForEntry(
        asStored(new SearchRequest(dn, SearchScope.BASE, "(objectClass=*)", attributes)));
  }

  /**
   * Whether an entry has the name and is hidden from the account. Of a name that no entry has,
   * OpenLDAP and 389 Directory Server say how much they have matched.
   */
  boolean hides(String dn) throws LDAPException {
    try {
      return product != Product.ACTIVE_DIRECTORY
          && connection
                  .search(
                      asStored(new SearchRequest(dn, SearchScope.BASE, "(objectClass=*)", "1.1")))
                  .getEntryCount()
              == 0;
    } catch (LDAPSearchException e) {
      if (e.getResultCode().equals(ResultCode.NO_SUCH_OBJECT)) {
        return e.getMatchedDN() == null;
      } else if (e.getResultCode().equals(ResultCode.INSUFFICIENT_ACCESS_RIGHTS)) {
        return true;
      }
      throw e;
    }
  }

  /** Active Directory keeps one for months after each delete. */
  boolean lacksTombstone(UUID uuid) throws LDAPException {
    SearchRequest request =
        new SearchRequest(base.toString(), SearchScope.SUB, product.finding(uuid), "1.1");
    request.addControl(ListedNews.SHOW_DELETED);
    return product == Product.ACTIVE_DIRECTORY && connection.search(request).getEntryCount() == 0;
  }

  /** Those of them that exist. */
  Map<UUID, SearchResultEntry> read(Collection<UUID> uuids) throws LDAPException {
    return matching(Filter.or(uuids.stream().map(product::finding).toList()));
  }

  /**
   * Empty for the base, what is directly below it, and a parent that this account cannot read. Null
   * if the parent has been renamed.
   */
  @Nullable String parentUuid(SearchResultEntry entry) throws LDAPException {
    DN parent = entry.getParentDN();
    if (parent == null || !parent.isDescendantOf(base, false)) {
      return "";
    }
    String name = parent.toString();
    if (!parents.containsKey(name)
        && named(name, "entryUUID", product.identity) instanceof SearchResultEntry above) {
      parents.put(name, uuidOf(above).toString());
    }
    boolean hidden =
        !parents.containsKey(name)
            && named(entry.getDN(), "entryUUID", product.identity)
                instanceof SearchResultEntry still
            && uuidOf(still).equals(uuidOf(entry));
    return hidden ? "" : parents.get(name);
  }

  /** For when any of them may have been renamed. */
  void forgetParents() {
    parents.clear();
  }

  static UUID uuidOf(SearchResultEntry entry) throws LDAPException {
    if (OldDirectory.uuidOf(entry) instanceof UUID uuid) {
      return uuid;
    }
    throw new LDAPException(
        ResultCode.INSUFFICIENT_ACCESS_RIGHTS,
        "the account cannot read the entryUUID of " + entry.getDN());
  }
}
