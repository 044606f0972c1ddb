package dev.ratchet.security.policy;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import dev.ratchet.schema.View;
import dev.ratchet.state.change.EntryId;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A ratchetAuditRule entry. Where a conflict leaves its meaning in doubt, it covers more.
 *
 * @param attributes the keys of the types that it is about; none if it is about whole entries
 */
public record AuditRule(Set<String> attributes, Scopes scopes) {
  static final String CLASS = "ratchetAuditRule";

  /** Null if the entry is no audit rule. */
  static @Nullable AuditRule read(Entry entry, Schema schema) {
    if (entry.values(Types.OBJECT_CLASS.attr()).stream().noneMatch(AuditRule::isClass)) {
      return null;
    }
    Set<String> attributes =
        entry.values(RuleLimit.ATTRIBUTES.attr()).stream()
            .filter(value -> !RuleLimit.ATTRIBUTES.isNothing(value))
            .map(value -> ReadRule.type(value, schema).key())
            .flatMap(
                key -> Stream.concat(Stream.of(key), schema.heirs(key).map(AttributeType::key)))
            .collect(Collectors.toSet());
    Scopes scopes = Scopes.read(entry);
    return new AuditRule(attributes, scopes.tops().isEmpty() ? Scopes.EVERYWHERE : scopes);
  }

  public static boolean isClass(byte[] objectClass) {
    return ReadRule.isClass(objectClass, CLASS);
  }

  public boolean isOfWholeEntries() {
    return attributes.isEmpty();
  }

  /** Whether it names the type, a supertype, or an attribute that the type is a view of. */
  public boolean names(AttributeType type) {
    for (AttributeType next = type; next != null; next = next.supertype()) {
      if (attributes.contains(next.key())) {
        return true;
      }
    }
    return type.view() instanceof View view
        && view.sources().anyMatch(source -> !source.equals(type) && names(source));
  }

  /** An entry that is unknown, or has lost its place, may have lain in any scope. */
  public boolean covers(@Nullable Entry entry) {
    return entry == null
        || entry.isWithin(EntryId.LOST_AND_FOUND)
        || (entry.isWithin(EntryId.BASE) && scopes.hidingDepth(entry) != Scopes.NOT_COVERED);
  }

  /** Whether a search from this entry can reach a scope that lies further down. */
  public boolean liesBelow(Entry base) {
    Dn name = Scopes.writtenName(base.place());
    return scopes.tops().stream().anyMatch(top -> top.name().isWithin(name));
  }
}
