package dev.ratchet.reconcile.follow;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.interop.foreign.CarriedReadRule;
import dev.ratchet.interop.foreign.ImportedReadRules.ReadRule;
import dev.ratchet.reconcile.api.Following.Result;
import dev.ratchet.reconcile.write.OperatorWrites;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Dn;
import dev.ratchet.security.signin.OldDirectory;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.ValueList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Adds the read rules that an import would make now. One with the same description gains what it
 * lacks. None is ever narrowed or deleted.
 */
public record MirroredReadRules(Directory directory, OperatorWrites writes) {
  public List<Result> apply(List<CarriedReadRule> rules) {
    List<Result> results = new ArrayList<>();
    for (CarriedReadRule rule : rules) {
      Entry held = madeFrom(rule);
      List<Mod> mods = new ArrayList<>();
      addLacking("ratchetAttribute", rule.attributes(), held, mods);
      addLacking("ratchetScope", rule.scopes(), held, mods);
      addLacking("member", rule.readers().stream().filter(this::isCopied).toList(), held, mods);
      if (held == null) {
        String cn = ReadRule.freeName(rule.name(), dn -> directory.get(dn) == null);
        addLacking("objectClass", List.of("top", "ratchetReadRule"), null, mods);
        addLacking("cn", List.of(cn), null, mods);
        addLacking("description", List.of(rule.description()), null, mods);
        addLacking("ratchetAudience", rule.audience(), null, mods);
        results.add(save(new ParsedWrite.Add(ReadRule.dn(cn), mods), Map.of()));
      } else if (!mods.isEmpty()) {
        results.add(save(new ParsedWrite.Modify(held.dn(), mods), Map.of(held.id(), held.dn())));
      }
    }
    return results;
  }

  /** An entry that was added in the cluster gains no right by its name. */
  private boolean isCopied(String reader) {
    return directory.get(Dn.of(reader)) instanceof Entry entry && OldDirectory.gave(entry);
  }

  /** An import makes one for each place that has the same aci. */
  private @Nullable Entry madeFrom(CarriedReadRule carried) {
    Entry found = null;
    for (long id : directory.children(EntryId.CONFIG, Integer.MAX_VALUE)) {
      if (directory.get(id) instanceof Entry rule
          && rule.hasClass("ratchetReadRule")
          && holds(rule, "description", carried.description())
          && (found == null
              || carried.scopes().stream().allMatch(dn -> holds(rule, "ratchetScope", dn)))) {
        found = rule;
      }
    }
    return found;
  }

  private boolean holds(Entry rule, String name, String value) {
    Attr attr = directory.schema().attr(name);
    return ValueList.indexOf(attr, rule.values(attr), value.getBytes(UTF_8)) >= 0;
  }

  private void addLacking(String name, List<String> values, @Nullable Entry held, List<Mod> mods) {
    for (String value : values) {
      if (held == null || !holds(held, name, value)) {
        mods.add(
            new Mod(Mod.Kind.ADD, directory.schema().attr(name), List.of(value.getBytes(UTF_8))));
      }
    }
  }

  private Result save(ParsedWrite update, Map<Long, Dn> names) {
    return Mirror.saveSetting(writes, update, names);
  }
}
