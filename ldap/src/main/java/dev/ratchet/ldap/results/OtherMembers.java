package dev.ratchet.ldap.results;

import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Types;
import java.util.List;

/**
 * Whether a search may show that someone whom it does not name has joined or left a group. A
 * sign-in's search for a user's groups does not, so it need not wait for their constant edits.
 */
public final class OtherMembers {
  private OtherMembers() {}

  /** Operational attributes and views include the group's dates. */
  static boolean showIn(Attr attr) {
    return attr.type().operational()
        || attr.type().view() != null
        || attr.type().attr().includes(Types.MEMBER.attr())
        || attr.type().attr().includes(Types.UNIQUE_MEMBER.attr());
  }

  public static boolean showIn(Filter filter) {
    return switch (filter) {
      case Filter.Constant _ -> false;
      case Filter.And and -> showInAny(and.terms());
      case Filter.Or or -> showInAny(or.terms());
      case Filter.Not not -> showIn(not.term());
      case Filter.Equal equal when namesOne(equal) -> false;
      case Filter.InChain _, Filter.Extensible _ -> true;
      case Filter.Leaf leaf -> showIn(leaf.attr());
    };
  }

  private static boolean namesOne(Filter.Equal term) {
    return term.dn() != null
        && (term.attr().equals(Types.MEMBER.attr())
            || term.attr().equals(Types.UNIQUE_MEMBER.attr()));
  }

  private static boolean showInAny(List<Filter> terms) {
    for (Filter term : terms) {
      if (showIn(term)) {
        return true;
      }
    }
    return false;
  }
}
