package dev.ratchet.reconcile.plan;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.reconcile.api.Plans.Fate;
import dev.ratchet.reconcile.api.Plans.UniqueValue;
import dev.ratchet.reconcile.write.CopiedEntry;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.security.policy.Configuration;
import dev.ratchet.write.ValueSource;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.ValueList;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;

/** Reads what the {@link UniquePlanner} must know of the directory. */
final class UniqueSurvey {
  private final Directory directory;
  private final List<AttributeType> types;

  UniqueSurvey(Directory directory) {
    this.directory = directory;
    types =
        new Configuration(directory)
            .uniqueTypes().stream().sorted(Comparator.comparing(AttributeType::key)).toList();
  }

  List<String> attributes() {
    return types.stream().map(AttributeType::name).toList();
  }

  /** For an entry that is undeleted. Groups may share a name, so only the write checks theirs. */
  List<UniqueValue> ofReturning(Entry revived) {
    List<UniqueValue> found = new ArrayList<>(0);
    for (AttributeType type : types) {
      ValueSource source = ValueSource.of(revived, type);
      if (source != ValueSource.GROUP_CN) {
        revived
            .values(type.attr())
            .forEach(value -> found.add(describe(Fate.NEEDED, type, value, source)));
      }
    }
    return found;
  }

  /** For an entry that is added again. */
  List<UniqueValue> ofReturning(CopiedEntry copy) {
    return types.stream()
        .flatMap(type ->
            copy.values(type.attr()).stream().map(value -> describe(Fate.NEEDED, type, value)))
        .toList();
  }

  /** For an entry that gets its copy's values. */
  List<UniqueValue> ofAmended(Entry held, CopiedEntry copy, Policy policy) {
    List<UniqueValue> found = new ArrayList<>(0);
    List<Mod> removals = new ArrayList<>(0);
    for (AttributeType type : types) {
      Attr attr = type.attr();
      if (!policy.covers(type) || !policy.overwrites(attr, copy, held, held.dn().rdn())) {
        continue;
      }
      except(attr, copy.values(attr), held.values(attr))
          .forEach(value -> found.add(describe(Fate.GAINED, type, value)));
      List<byte[]> stored = held.storedAttribute(attr) == null ? List.of() : held.values(attr);
      for (byte[] value : except(attr, stored, copy.values(attr))) {
        removals.add(new Mod(Mod.Kind.DELETE, attr, List.of(value)));
        if (SchemaCheck.refusalOf(held, removals) == null) {
          found.add(describe(Fate.SPARED, type, value));
        } else {
          removals.removeLast();
        }
      }
    }
    return found;
  }

  private static List<byte[]> except(Attr attr, List<byte[]> values, List<byte[]> others) {
    return values.stream().filter(value -> ValueList.indexOf(attr, others, value) < 0).toList();
  }

  private UniqueValue describe(Fate fate, AttributeType type, byte[] value) {
    return describe(fate, type, value, ValueSource.STORED);
  }

  private UniqueValue describe(Fate fate, AttributeType type, byte[] value, ValueSource source) {
    Base64.Encoder text = Base64.getEncoder();
    return new UniqueValue(
        fate,
        type.name(),
        text.encodeToString(value),
        type.key() + " " + text.encodeToString(type.prepare(value)),
        fate == Fate.SPARED ? List.of() : Holders.rivals(directory, type, value, source));
  }
}
