package dev.ratchet.directory.reference;

import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.search.Access;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Schema;
import dev.ratchet.state.change.EntryId;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;

/** A search, and how to ask it of the store and of the model. */
record Query(long base, Scope scope, String filter) {
  private static final String IN_CHAIN = ":" + Filter.InChain.OID + ":=";

  /** Between them they take every kind of plan. */
  static final List<String> FILTERS =
      List.of(
          "(objectClass=*)",
          "(objectClass=device)",
          "(cn=g1)",
          "(cn=p1*)",
          "(cn=*CNF:*)",
          "(ou=ward0)",
          "(!(ou=ward0))",
          "(|(ou=ward0)(ou=ward2)(ou=ward3))",
          "(|(ou=ward0)(ou=ward1))",
          "(|(ou=ward0)(title=grade0nurse)(objectClass=device))",
          "(|(ou=ward0)(ou=ward1)(uidNumber<=20))",
          "(&(ou=ward0)(|(title=grade0nurse)(title=grade2nurse)))",
          "(&(ou=ward0)(uidNumber>=10)(uidNumber<=80))",
          "(title=grade0nurse)",
          "(title=*e0nur*)",
          "(title=*)",
          "(mail=*@site0*)",
          "(|(mail=*site1.example)(ou=ward0))",
          "(memberOf=*)",
          "(hasSubordinates=TRUE)",
          "(memberOf=" + Workload.group(0) + ")",
          "(|(memberOf=" + Workload.group(0) + ")(memberOf=" + Workload.group(3) + "))",
          "(memberOf" + IN_CHAIN + Workload.group(1) + ")",
          "(member" + IN_CHAIN + Workload.person(2) + ")",
          "(|(member=" + Workload.person(1) + ")(memberUid=u1))");

  static Query everywhere(String filter) {
    return new Query(EntryId.BASE, Scope.SUBTREE, filter);
  }

  static Query random(Random random, ExpectedTree tree) {
    String filter = FILTERS.get(random.nextInt(FILTERS.size()));
    if (random.nextInt(3) > 0) {
      return everywhere(filter);
    }
    List<ExpectedEntry> entries = List.copyOf(tree.all());
    ExpectedEntry parent = entries.get(random.nextInt(entries.size())).parent;
    Scope scope = random.nextBoolean() ? Scope.ONE : Scope.SUBTREE;
    return new Query(parent == null ? EntryId.BASE : parent.id, scope, filter);
  }

  Cursor start(Directory directory) {
    return directory.search(directory.get(base), scope, compiled(), Access.ALL);
  }

  List<Entry> found(Directory directory) {
    return next(start(directory), Integer.MAX_VALUE);
  }

  static List<Entry> next(Cursor cursor, int max) {
    List<Entry> entries = new ArrayList<>();
    while (!cursor.done() && entries.size() < max) {
      if (cursor.next() instanceof Entry entry) {
        entries.add(entry);
      }
    }
    return entries;
  }

  Set<Long> expected(ExpectedTree tree) {
    Filter compiled = compiled();
    Set<Long> ids = new TreeSet<>();
    for (ExpectedEntry entry : tree.all()) {
      boolean inScope =
          scope == Scope.ONE
              ? entry.parent != null && entry.parent.id == base
              : entry.isWithin(base);
      if (inScope && compiled.matches(entry)) {
        ids.add(entry.id);
      }
    }
    return ids;
  }

  private Filter compiled() {
    try {
      return Filter.compile(com.unboundid.ldap.sdk.Filter.create(filter), Schema.standard());
    } catch (LDAPException e) {
      throw new IllegalArgumentException(e);
    }
  }
}
