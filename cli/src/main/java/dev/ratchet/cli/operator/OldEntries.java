package dev.ratchet.cli.operator;

import com.unboundid.ldap.sdk.DN;
import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SearchRequest;
import com.unboundid.ldap.sdk.SearchResultEntry;
import com.unboundid.ldap.sdk.SearchScope;
import com.unboundid.ldap.sdk.controls.ManageDsaITRequestControl;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Reads the followed server's entries as they are now. */
final class OldEntries {
  private static final String ENTRY_UUID = "entryUUID";
  private static final String[] EVERYTHING = {"*", "+"};

  private final LDAPConnection connection;
  private final DN base;
  private final Map<DN, String> parents = new HashMap<>();

  OldEntries(LDAPConnection connection, String base) throws LDAPException {
    this.connection = connection;
    this.base = new DN(base);
  }

  List<SearchResultEntry> matching(Filter filter) throws LDAPException {
    return connection
        .search(asStored(new SearchRequest(base.toString(), SearchScope.SUB, filter, EVERYTHING)))
        .getSearchEntries();
  }

  /** Asks for entries as an export has them, without what the dynlist overlay would add. */
  static SearchRequest asStored(SearchRequest request) {
    request.addControl(new ManageDsaITRequestControl());
    return request;
  }

  /** A dynamic group with the members that the old server computes for it. */
  SearchResultEntry expanded(SearchResultEntry stored) throws LDAPException {
    SearchResultEntry shown = connection.getEntry(stored.getDN(), EVERYTHING);
    return shown != null && uuidOf(shown).equals(uuidOf(stored)) ? shown : stored;
  }

  /** Null if it is gone. Its last known name, or "", spares a server that has no index a scan. */
  @Nullable SearchResultEntry read(UUID uuid, String lastDn) throws LDAPException {
    SearchResultEntry named =
        lastDn.isEmpty()
            ? null
            : connection.searchForEntry(
                asStored(
                    new SearchRequest(lastDn, SearchScope.BASE, "(objectClass=*)", EVERYTHING)));
    return named != null && uuid.equals(uuidOf(named)) ? named : read(List.of(uuid)).get(uuid);
  }

  /** Those of them that exist. */
  Map<UUID, SearchResultEntry> read(Collection<UUID> uuids) throws LDAPException {
    Map<UUID, SearchResultEntry> found = new HashMap<>();
    List<Filter> terms =
        uuids.stream().map(uuid -> Filter.equals(ENTRY_UUID, uuid.toString())).toList();
    for (SearchResultEntry entry : matching(Filter.or(terms))) {
      found.put(uuidOf(entry), entry);
    }
    return found;
  }

  /** Empty for the base and what is directly below it, and null if the parent has been renamed. */
  @Nullable String parentUuid(SearchResultEntry entry) throws LDAPException {
    DN parent = entry.getParentDN();
    if (parent == null || !parent.isDescendantOf(base, false)) {
      return "";
    }
    if (!parents.containsKey(parent)
        && connection.getEntry(parent.toString(), ENTRY_UUID) instanceof SearchResultEntry above) {
      parents.put(parent, uuidOf(above).toString());
    }
    return parents.get(parent);
  }

  /** For when any of them may have been renamed. */
  void forgetParents() {
    parents.clear();
  }

  static UUID uuidOf(SearchResultEntry entry) throws LDAPException {
    if (entry.getAttributeValue(ENTRY_UUID) instanceof String text) {
      return UUID.fromString(text);
    }
    throw new LDAPException(
        ResultCode.INSUFFICIENT_ACCESS_RIGHTS,
        "the account cannot read the entryUUID of " + entry.getDN());
  }
}
