package dev.ratchet.reconcile.plan;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.reconcile.api.Plans.Fate;
import dev.ratchet.reconcile.api.Plans.UniqueValue;
import dev.ratchet.reconcile.write.CopiedEntry;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Rdn;
import dev.ratchet.security.policy.Configuration;
import dev.ratchet.write.ValueSource;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.ValueList;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;

/** Reads what the {@link UniquePlanner} must know of the directory. */
public final class UniqueSurvey {
  private final Directory directory;
  private final List<AttributeType> types;

  public UniqueSurvey(Directory directory) {
    this.directory = directory;
    types =
        new Configuration(directory)
            .uniqueTypes().stream().sorted(Comparator.comparing(AttributeType::key)).toList();
  }

  List<String> attributes() {
    return types.stream().map(AttributeType::name).toList();
  }

  /**
   * For an entry that is undeleted. Groups may share a name, so only the write checks theirs.
   *
   * @param replaced its {@link #replacements}. It can do without the values that they remove.
   */
  List<UniqueValue> ofReturning(Entry revived, List<Mod> replaced) {
    List<UniqueValue> found = new ArrayList<>(0);
    for (AttributeType type : types) {
      ValueSource source = ValueSource.of(revived, type);
      if (source != ValueSource.GROUP_CN) {
        List<byte[]> held = revived.values(type.attr());
        except(
                type.attr(),
                held,
                except(type.attr(), held, SchemaCheck.after(revived, type.attr(), replaced)))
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

  /** For an entry that gets its copy's values under that name. */
  List<UniqueValue> ofAmended(Entry held, Rdn name, CopiedEntry copy, Policy policy) {
    List<UniqueValue> found = new ArrayList<>(0);
    for (Attr attr : written(held, name, copy, policy)) {
      except(attr, copy.values(attr), held.values(attr))
          .forEach(value -> found.add(describe(Fate.GAINED, attr.type(), value)));
    }
    for (Mod mod : replacements(held, name, copy, policy)) {
      except(mod.attr(), held.values(mod.attr()), mod.values())
          .forEach(value -> found.add(describe(Fate.SPARED, mod.attr().type(), value)));
    }
    return found;
  }

  /** For the attributes of which it loses a value, where the schema allows that before all else. */
  public List<Mod> replacements(Entry held, Rdn name, CopiedEntry copy, Policy policy) {
    List<Mod> mods = new ArrayList<>(0);
    for (Attr attr : written(held, name, copy, policy)) {
      if (held.storedAttribute(attr) != null
          && !except(attr, held.values(attr), copy.values(attr)).isEmpty()) {
        mods.add(new Mod(Mod.Kind.REPLACE, attr, copy.values(attr)));
        if (SchemaCheck.refusalOf(held, name, mods) != null) {
          mods.removeLast();
        }
      }
    }
    return mods;
  }

  private List<Attr> written(Entry held, Rdn name, CopiedEntry copy, Policy policy) {
    return types.stream()
        .filter(type -> policy.covers(type) && policy.overwrites(type.attr(), copy, held, name))
        .map(AttributeType::attr)
        .toList();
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
