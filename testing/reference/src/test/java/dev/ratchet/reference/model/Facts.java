package dev.ratchet.reference.model;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The facts that one server has, oldest first. */
final class Facts {
  private final Map<String, List<Said<Fact>>> byEntry = new LinkedHashMap<>();

  Facts(List<Write> writes) {
    for (Write write : writes) {
      for (Fact fact : write.facts()) {
        byEntry.computeIfAbsent(fact.entry(), _ -> new ArrayList<>()).add(new Said<>(write, fact));
      }
    }
  }

  List<String> entries() {
    return byEntry.keySet().stream().filter(Handles::isNumbered).toList();
  }

  <F extends Fact> List<Said<F>> of(String entry, Class<F> kind) {
    List<Said<F>> found = new ArrayList<>();
    for (Said<Fact> said : byEntry.getOrDefault(entry, List.of())) {
      if (kind.isInstance(said.fact())) {
        found.add(new Said<>(said.write(), kind.cast(said.fact())));
      }
    }
    return found;
  }
}
