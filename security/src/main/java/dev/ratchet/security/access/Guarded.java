package dev.ratchet.security.access;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.search.Access;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Filter;
import dev.ratchet.security.policy.Account;
import dev.ratchet.security.policy.Configuration;
import dev.ratchet.security.policy.Rights;
import dev.ratchet.security.policy.Role;
import java.util.function.Predicate;

/** The entries whose passwords a caller who is no administrator may not reset. */
record Guarded(Rights rights, Configuration configuration) implements Predicate<Entry> {
  @Override
  public boolean test(Entry entry) {
    return !(rights.grants().has(Role.SUBTREE_ADMINISTRATOR, entry)
            || rights.grants().has(Role.HELP_DESK, entry))
        || !rights.reads(entry)
        || configuration.privileged(entry)
        || reachesFurther(entry);
  }

  /** Whether signing in as it would give the caller something other than its roles. */
  boolean reachesFurther(Entry account) {
    return TicketPowers.areHeldBy(account)
        || new ResetCheck(configuration.grants(account.id()).readRules(), rights).showsMore();
  }

  /** Whether it is an account, and one of these. */
  boolean isAccount(Entry entry) {
    return Account.isOne(entry) && test(entry);
  }

  /** Whether any entry of a subtree that the filter finds, hidden or not, passes the test. */
  boolean anyEntry(Dn top, Filter filter, Predicate<Entry> test) {
    Directory directory = configuration.directory();
    if (directory.get(top) instanceof Entry start) {
      Cursor cursor = directory.search(start, Scope.SUBTREE, filter, Access.ALL);
      while (!cursor.done()) {
        if (cursor.next() instanceof Entry entry && test.test(entry)) {
          return true;
        }
      }
    }
    return false;
  }
}
