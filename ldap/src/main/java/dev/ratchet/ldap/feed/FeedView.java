package dev.ratchet.ldap.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.change.EntryId;
import dev.ratchet.directory.entry.Attribute;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.search.Access;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.directory.storage.Ids;
import dev.ratchet.directory.sync.ChangedEntries;
import dev.ratchet.ldap.results.EntryWriter;
import dev.ratchet.ldap.results.Matches;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Types;
import dev.ratchet.security.Caller;
import dev.ratchet.security.ReadAccess;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** The search that a {@link Feed} keeps a copy of, as its caller may see it. */
public final class FeedView {
  /** The first three change without their entry, and OpenLDAP does not know the others. */
  public static final Set<AttributeType> ONLY_BY_NAME =
      Set.of(
          Types.MEMBER_OF,
          Types.HAS_SUBORDINATES,
          Types.ENTRY_DN,
          Types.USN_CHANGED,
          Types.OBJECT_SID);

  final ReadAccess access;
  final ChangedEntries.Content content;
  private final Directory directory;
  private final Caller caller;
  private final Dn base;
  private final Filter filter;
  private final int queryHash;

  /** {@code queryHash} stands for the request's base, scope, filter and attributes. */
  public FeedView(
      Directory directory,
      Caller caller,
      EntryWriter writer,
      Entry base,
      Scope scope,
      Filter filter,
      int queryHash) {
    this.directory = directory;
    this.caller = caller;
    this.access = writer.access();
    this.base = base.dn();
    this.filter = filter;
    this.queryHash = 31 * queryHash + base.uuid().hashCode();
    content =
        new ChangedEntries.Content(
            base.id(),
            scope,
            access::entry,
            entry -> access.matches(filter, entry),
            usesMemberOf(filter) || writer.selection().selects(Types.MEMBER_OF.attr()));
  }

  Matches all() throws LDAPException {
    return new Matches(directory, base(), content.scope(), filter, access, null);
  }

  /** The entries from the base down to this one, as they are now; none if it has left the base. */
  List<Entry> lineage(Entry entry) throws LDAPException {
    List<Entry> lineage = new ArrayList<>();
    for (Entry at = entry; at != null && at.isWithin(content.base()); ) {
      lineage.add(at);
      if (at.id() == content.base()) {
        if (!at.dn().equals(base)) {
          throw Feed.refreshRequired("the base has been renamed");
        }
        return lineage.reversed();
      } else if (directory.get(at.parentId()) instanceof Entry parent
          && parent.dn().equals(at.dn().parent())) {
        at = parent;
      } else {
        lineage.clear();
        at = directory.get(entry.id());
      }
    }
    return List.of();
  }

  /** Differs if the caller would now get another result from the same entries. */
  int hash() throws LDAPException {
    int hash = 31 * queryHash + base().dn().normalized().hashCode();
    Entry self = caller.isAnonymous() ? null : directory.get(Dn.of(caller.dn()));
    hash = 31 * hash + (self == null ? 0 : self.uuid().hashCode());
    long[] groups = self == null ? new long[0] : self.nestedGroups();
    Entry config = Objects.requireNonNull(directory.get(EntryId.CONFIG));
    List<Entry> rules = new ArrayList<>(access.strayRules());
    Cursor cursor = directory.search(config, Scope.CHILDREN, Filter.Constant.TRUE, Access.ALL);
    while (!cursor.done()) {
      if (cursor.next() instanceof Entry rule) {
        rules.add(rule);
      }
    }
    for (Entry rule : rules) {
      boolean member = Ids.contains(groups, rule.id());
      hash += member || isReadRule(rule) ? 31 * hash(rule) + Boolean.hashCode(member) : 0;
    }
    return hash;
  }

  private Entry base() throws LDAPException {
    Entry now = access.start(base);
    if (now.id() != content.base()) {
      throw Feed.refreshRequired("another entry has taken the base's name");
    }
    return now;
  }

  private static boolean isReadRule(Entry entry) {
    return entry.values(Types.OBJECT_CLASS.attr()).stream()
        .anyMatch(name -> new String(name, UTF_8).equalsIgnoreCase("ratchetReadRule"));
  }

  private static int hash(Entry rule) {
    int hash = 0;
    for (Attribute attribute : rule.attributes()) {
      for (byte[] value : attribute.values()) {
        hash = 31 * hash + attribute.attr().name().hashCode() + Arrays.hashCode(value);
      }
    }
    return hash;
  }

  private static boolean usesMemberOf(Filter filter) {
    return switch (filter) {
      case Filter.Constant _ -> false;
      case Filter.And and -> and.terms().stream().anyMatch(FeedView::usesMemberOf);
      case Filter.Or or -> or.terms().stream().anyMatch(FeedView::usesMemberOf);
      case Filter.Not not -> usesMemberOf(not.term());
      case Filter.InChain _ -> true;
      case Filter.Leaf leaf -> leaf.attr().type().equals(Types.MEMBER_OF);
    };
  }
}
