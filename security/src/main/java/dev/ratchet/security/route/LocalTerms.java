package dev.ratchet.security.route;

import static dev.ratchet.schema.Filter.compile;

import com.unboundid.ldap.sdk.Filter;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Truth;
import dev.ratchet.schema.Types;
import dev.ratchet.schema.View;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.write.request.ParsedWrite;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An assertion's terms on values that differ from server to server: uSNChanged, and a group's
 * modifyTimestamp. Only the client's own server can judge those.
 */
public final class LocalTerms {
  /** An assertion that no entry passes. */
  public static final Filter NEVER = Filter.createORFilter();

  private final @Nullable Entry target;
  private final Schema schema;

  /** Reads the write's entry. */
  public LocalTerms(Dn dn, Directory directory) {
    target = directory.get(dn);
    schema = directory.schema();
  }

  /** An add's assertion is about an entry that no client has read. */
  static boolean anyIn(@Nullable Filter assertion, ParsedWrite write, Directory directory) {
    return assertion != null
        && !(write instanceof ParsedWrite.Add)
        && new LocalTerms(write.dn(), directory).areIn(assertion);
  }

  public boolean areIn(Filter assertion) {
    return localType(assertion) != null;
  }

  /** Whether the entry is still as it was then. */
  boolean areOf(Entry earlier) {
    return target != null
        && target.id() == earlier.id()
        && target.usnChanged() == earlier.usnChanged();
  }

  public long targetId() {
    return target == null ? EntryId.NONE : target.id();
  }

  /** Whether the assertion fails, whatever its other terms say. */
  public boolean refute(Filter assertion) {
    return switch (assertion.getFilterType()) {
      case Filter.FILTER_TYPE_AND -> Stream.of(assertion.getComponents()).anyMatch(this::refute);
      case Filter.FILTER_TYPE_OR, Filter.FILTER_TYPE_NOT -> target == null;
      default -> localType(assertion) != null && truth(assertion) != Truth.TRUE;
    };
  }

  /**
   * The assertion, with a term of the same truth on every server for each local one. That names the
   * same attribute, so it is still undefined for a caller who may not read it.
   */
  public Filter judge(Filter filter) {
    List<Filter> parts = Stream.of(filter.getComponents()).map(this::judge).toList();
    return switch (filter.getFilterType()) {
      case Filter.FILTER_TYPE_AND -> Filter.createANDFilter(parts);
      case Filter.FILTER_TYPE_OR -> Filter.createORFilter(parts);
      case Filter.FILTER_TYPE_NOT -> Filter.createNOTFilter(judge(filter.getNOTComponent()));
      default -> judgeTerm(filter);
    };
  }

  private Filter judgeTerm(Filter term) {
    if (!(localType(term) instanceof AttributeType type)) {
      return term;
    }
    Filter present = Filter.createPresenceFilter(type.name());
    return switch (truth(term)) {
      case TRUE -> present;
      case FALSE -> Filter.createNOTFilter(present);
      case UNDEFINED -> term;
    };
  }

  private static boolean shows(AttributeType named, AttributeType type) {
    return named.equals(type)
        || (named.view() instanceof View view && view.sources().anyMatch(type::equals));
  }

  private Truth truth(Filter term) {
    return target == null ? Truth.FALSE : compile(term, schema).test(target, _ -> true);
  }

  private @Nullable AttributeType localType(Filter filter) {
    if (filter.getAttributeName() instanceof String name) {
      AttributeType type = schema.attr(name).type();
      boolean ofGroup = target != null && (target.row().isGroup() || target.hasUrls());
      return shows(type, Types.USN_CHANGED) || (ofGroup && shows(type, Types.MODIFY_TIMESTAMP))
          ? type
          : null;
    }
    return filter.getNOTComponent() instanceof Filter negated
        ? localType(negated)
        : Stream.of(filter.getComponents())
            .flatMap(part -> Stream.ofNullable(localType(part)))
            .findFirst()
            .orElse(null);
  }
}
