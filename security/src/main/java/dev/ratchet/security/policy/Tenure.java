package dev.ratchet.security.policy;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.Types;
import dev.ratchet.state.change.MemberKind;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * What an administrator's right rested on at one time. Stamps never go back, so they show that the
 * right was taken away even after it has been given again.
 */
public final class Tenure {
  private static final List<String> BARS =
      Stream.of(Types.NS_ACCOUNT_LOCK, Types.PWD_RESET, Types.PWD_START_TIME, Types.PWD_END_TIME)
          .map(type -> type.name())
          .toList();

  private final List<Long> chain;
  private final List<Object> marks;

  /** {@code chain} leads from the account through its groups to the rule. */
  public Tenure(List<Long> chain, Directory directory) {
    this.chain = chain;
    this.marks = marks(directory);
  }

  public boolean isUnbroken(Directory directory) {
    return marks.equals(marks(directory));
  }

  private List<Object> marks(Directory directory) {
    List<Object> found = new ArrayList<>();
    Entry member = null;
    for (long id : chain) {
      if (!(directory.get(id) instanceof Entry entry)) {
        break;
      }
      found.add(entry.state().deletions().size());
      if (member == null) {
        BARS.forEach(attribute -> found.add(entry.version(attribute)));
        found.add(LockEdits.stamp(entry));
      } else {
        found.add(entry.version(MemberKind.MEMBER, member));
        found.add(entry.version(MemberKind.UNIQUE_MEMBER, member));
        found.add(entry.version(Rule.ROLE));
      }
      member = entry;
    }
    return found;
  }
}
