package dev.ratchet.bench.speed;

import com.unboundid.ldap.sdk.DeleteRequest;
import com.unboundid.ldap.sdk.Entry;
import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.LDAPURL;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SearchScope;
import com.unboundid.ldap.sdk.controls.SubtreeDeleteRequestControl;
import com.unboundid.ldap.sdk.extensions.PasswordModifyExtendedRequest;
import dev.ratchet.bench.hospital.Entries;
import dev.ratchet.bench.probe.Parallel;
import dev.ratchet.client.Dialer;
import java.util.UUID;
import java.util.stream.IntStream;

/** Times the requests that need entries of their own, in a subtree that it makes and deletes. */
final class OwnSubtree {
  private static final int WRITERS = 16;

  private final Dialer dialer;
  private final LDAPURL url;
  private final LDAPConnection connection;
  private final Stopwatch stopwatch;
  private final String name = "scratch-" + UUID.randomUUID();
  private final String person = "cn=" + name + "," + Entries.PROBES;
  private String root = "ou=" + name + "," + Entries.PROBES;
  private int passwordChanges;

  OwnSubtree(Dialer dialer, LDAPURL url, LDAPConnection connection, Stopwatch stopwatch) {
    this.dialer = dialer;
    this.url = url;
    this.connection = connection;
    this.stopwatch = stopwatch;
  }

  void subtree(int size) throws LDAPException {
    connection.add(entry(root, "organizationalUnit", "ou", name));
    addPerson();
    Parallel.map(IntStream.range(0, WRITERS).boxed().toList(), first -> addGroups(first, size));
    Filter held = Filter.createEqualityFilter("member", person);
    stopwatch.median(
        "many_groups_by_search",
        () -> connection.search(root, SearchScope.SUB, held, "cn").getEntryCount() == size);
    if (memberships() == 0) {
      stopwatch.report().remark("many_groups_by_member_of", "not offered");
    } else {
      stopwatch.median("many_groups_by_member_of", () -> memberships() == size);
    }
    deepNesting(Math.ceilDiv(size, 10));
    stopwatch.median("subtree_rename", this::rename, () -> connection.getEntry(group(0)) != null);
    stopwatch.once("subtree_delete", () -> deleteTree(size));
    connection.delete(person);
  }

  /** Makes a chain of the first groups, each a member of the next. */
  private void deepNesting(int depth) throws LDAPException {
    for (int i = 1; i < depth; i++) {
      connection.modify(group(i), new Modification(ModificationType.ADD, "member", group(i - 1)));
    }
    if (depth > 1) {
      new Nesting(connection, root).time(stopwatch, "deep_chain", () -> group(0), group(depth - 1));
    }
  }

  private void addPerson() throws LDAPException {
    connection.add(entry(person, "person", "cn", name, "sn", "probe"));
  }

  /** The server chooses the hash. */
  void passwords() throws LDAPException {
    addPerson();
    try (LDAPConnection user = dialer.connect(url)) {
      Stopwatch.Step bind =
          () -> user.bind(person, password()).getResultCode().equals(ResultCode.SUCCESS);
      stopwatch.median("change_password", this::changePassword, bind);
      stopwatch.median("first_bind_with_new_password", bind, this::changePassword);
      stopwatch.median("repeated_bind", bind);
    }
    connection.delete(person);
  }

  private boolean changePassword() throws LDAPException {
    passwordChanges++;
    var request = new PasswordModifyExtendedRequest(person, null, password());
    var result = connection.processExtendedOperation(request);
    if (!result.getResultCode().equals(ResultCode.SUCCESS)) {
      throw new LDAPException(result);
    }
    return true;
  }

  private String password() {
    return name + "-" + passwordChanges;
  }

  private boolean addGroups(int first, int size) throws LDAPException {
    try (LDAPConnection own = dialer.connect(url)) {
      for (int i = first; i < size; i += WRITERS) {
        own.add(entry(group(i), "groupOfNames", "cn", "g" + i, "member", person));
      }
    }
    return true;
  }

  private int memberships() throws LDAPException {
    Entry entry = connection.getEntry(person, "memberOf");
    return entry.hasAttribute("memberOf") ? entry.getAttribute("memberOf").size() : 0;
  }

  private boolean rename() throws LDAPException {
    String rdn = "ou=scratch-" + UUID.randomUUID();
    connection.modifyDN(root, rdn, true);
    root = rdn + "," + Entries.PROBES;
    return true;
  }

  /** With the control where the server has it, and otherwise as its clients must. */
  private boolean deleteTree(int size) throws LDAPException {
    DeleteRequest request = new DeleteRequest(root);
    if (connection
        .getRootDSE()
        .supportsControl(SubtreeDeleteRequestControl.SUBTREE_DELETE_REQUEST_OID)) {
      request.addControl(new SubtreeDeleteRequestControl(true));
    } else {
      for (int i = 0; i < size; i++) {
        connection.delete(group(i));
      }
    }
    connection.delete(request);
    return connection.getEntry(root) == null && memberships() == 0;
  }

  private String group(int number) {
    return "cn=g" + number + "," + root;
  }

  static Entry entry(String dn, String objectClass, String... namesAndValues) {
    Entry entry = new Entry(dn);
    entry.addAttribute("objectClass", "top", objectClass);
    for (int i = 0; i < namesAndValues.length; i += 2) {
      entry.addAttribute(namesAndValues[i], namesAndValues[i + 1]);
    }
    return entry;
  }
}
