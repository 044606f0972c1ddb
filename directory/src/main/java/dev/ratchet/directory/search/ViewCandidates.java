package dev.ratchet.directory.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.EntryFinder;
import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.BinaryIds;
import dev.ratchet.schema.Category;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Domain;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import dev.ratchet.schema.View;
import dev.ratchet.state.change.EntryId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Where to look for the entries that match a term on a {@link View}.
 *
 * @param derived finds at least those whose values are worked out
 * @param stored whether the attribute's own index has others
 */
record ViewCandidates(Filter derived, boolean stored) {
  static ViewCandidates of(Filter.Leaf term, PublishedState published) {
    View view = Objects.requireNonNull(term.attr().view());
    Schema schema = published.schema();
    if (term instanceof Filter.Extensible any
        && any.valueTest() instanceof Category.Test test
        && !any.inDn()) {
      return Category.named(test.key()) instanceof Category category
          ? new ViewCandidates(category.candidates(schema), false)
          : new ViewCandidates(Filter.Constant.FALSE, true);
    }
    Filter derived =
        switch (view) {
          case OWN_NAME -> on(Types.ENTRY_DN, term);
          case WHEN_CHANGED ->
              term instanceof Filter.Range
                  ? on(Types.MODIFY_TIMESTAMP, term)
                  : Filter.Constant.TRUE;
          case ACCOUNT_NAME -> new Filter.Or(List.of(on(Types.UID, term), on(Types.CN, term)));
          case PRINCIPAL_NAME -> byLocalPart(term, published.identity().base());
          case GUID ->
              term instanceof Filter.Equal equal
                  ? equal(Types.ENTRY_UUID, BinaryIds.uuid(equal.value()))
                  : Filter.Constant.TRUE;
          case TOKEN_GROUPS ->
              term instanceof Filter.Equal equal
                  ? membersOf(equal.value(), published)
                  : Filter.Constant.TRUE;
          default -> Filter.Constant.TRUE;
        };
    return new ViewCandidates(derived, view.isDefault());
  }

  /** The same term on another type. */
  private static Filter on(AttributeType type, Filter.Leaf term) {
    Attr attr = type.attr();
    if (type.equality() != term.attr().type().equality()) {
      // An administrator's definition may have a stricter rule.
      return term instanceof Filter.Equal it
          ? equal(type, new String(it.value(), UTF_8))
          : Filter.Constant.TRUE;
    }
    return switch (term) {
      case Filter.Equal it -> new Filter.Equal(attr, it.value(), it.normalized(), it.dn());
      case Filter.Range it -> new Filter.Range(attr, it.greater(), it.normalized());
      case Filter.Substring it ->
          new Filter.Substring(attr, it.rule(), it.initial(), it.any(), it.last());
      default -> Filter.Constant.TRUE;
    };
  }

  private static Filter byLocalPart(Filter.Leaf term, Dn base) {
    if (term instanceof Filter.Equal equal) {
      return equal(Types.UID, Domain.localPart(new String(equal.normalized(), UTF_8), base));
    } else if (term instanceof Filter.Substring part && part.initial() instanceof byte[] initial) {
      byte[] start = Types.UID.prepare(new String(initial, UTF_8).split("@", 2)[0].getBytes(UTF_8));
      return new Filter.Substring(Types.UID.attr(), Types.UID.rule(), start, List.of(), null);
    }
    return Filter.Constant.TRUE;
  }

  private static Filter membersOf(byte[] sid, PublishedState published) {
    List<Filter> groups = new ArrayList<>(1);
    if (BinaryIds.sidText(sid) instanceof byte[] text
        && new EntryFinder(published).entry(EntryId.BASE) instanceof Entry base) {
      Cursor holders =
          new Cursor(
              published,
              base,
              Scope.SUBTREE,
              equal(Types.OBJECT_SID, new String(text, UTF_8)),
              Access.ALL);
      while (!holders.done()) {
        if (holders.next() instanceof Entry group) {
          groups.add(new Filter.InChain(Types.MEMBER_OF.attr(), group.dn()));
        }
      }
    }
    return new Filter.Or(groups);
  }

  private static Filter equal(AttributeType type, @Nullable Object value) {
    if (value == null) {
      return Filter.Constant.FALSE;
    }
    byte[] text = value.toString().getBytes(UTF_8);
    return new Filter.Equal(type.attr(), text, type.prepare(text), null);
  }
}
