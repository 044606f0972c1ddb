package dev.ratchet.admin.console;

import dev.ratchet.admin.api.Messages.Conflict;
import dev.ratchet.admin.api.Messages.Conflicts;
import dev.ratchet.admin.http.HttpRefusal;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.index.StrayReferences;
import dev.ratchet.directory.verify.ConflictReport;
import dev.ratchet.schema.Schema;
import dev.ratchet.security.access.ReadTrail;
import dev.ratchet.security.policy.Configuration;
import dev.ratchet.security.signin.AccountName;
import dev.ratchet.security.signin.CodeUses;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** What partitions have left for a person to decide. */
public record ConflictList(Directory directory) {
  /**
   * A conflict, and the entries that make it one: the listed entry, and its rival if it has one.
   *
   * @param attribute the one whose value it shows, or empty
   */
  record Found(Conflict conflict, List<Entry> entries, String attribute) {
    Found showing(String name) {
      return new Found(conflict, entries, name);
    }
  }

  public Conflicts describe(ReadTrail trail) {
    return new Conflicts(
        Stream.of(all().map(found -> shown(found, trail)), definitions(), lostDefinitions())
            .flatMap(some -> some)
            .toList());
  }

  private Conflict shown(Found found, ReadTrail trail) {
    for (Entry entry : found.entries) {
      trail.sends(entry);
      if (!found.attribute.isEmpty()) {
        trail.shows(entry, directory.schema().attr(found.attribute).type());
      }
    }
    return found.conflict;
  }

  /** These are settled by modifying cn=schema, and not by renaming or deleting an entry. */
  private Stream<Conflict> definitions() {
    Schema schema = directory.schema();
    return new TreeMap<>(schema.rejected())
        .entrySet().stream()
            .filter(lost -> !isBuiltInByNow(lost.getKey()))
            .map(lost ->
                new Conflict(
                    "schema",
                    Schema.ENTRY.toString(),
                    "%s, so this definition %s. Delete or replace it: %s"
                        .formatted(
                            lost.getValue().message(),
                            schema.inForce(lost.getKey()) == null
                                ? "does not hold"
                                : "holds under a substitute OID",
                            lost.getKey()),
                    ""));
  }

  /** One server can take a definition away while another gives its attribute a DN. */
  Stream<Conflict> lostDefinitions() {
    return StrayReferences.terms(directory.published().store(), directory.schema()).stream()
        .filter(term ->
            LongStream.of(directory.published().store().term(term))
                .anyMatch(id -> directory.get(id) != null))
        .map(term ->
            new Conflict(
                "schema",
                Schema.ENTRY.toString(),
                "Values of %s name entries, but it has lost its definition or its DN syntax. Define it again, or delete those values."
                    .formatted(StrayReferences.attributeOf(term)),
                ""));
  }

  /** A later release may build in what an operator had to add, and nothing is lost by that. */
  private boolean isBuiltInByNow(String definition) {
    String oid = definition.replaceFirst("(?s)^\\s*\\(\\s*([0-9.]+).*", "$1");
    return directory.schema().inForce(definition) == null
        && (Schema.standard().type(oid).known() || Schema.standard().objectClass(oid) != null);
  }

  /** The conflict, if it still is just as the operator saw it. */
  Found require(Conflict seen) {
    return all()
        .filter(found -> found.conflict().wasSeenAs(seen))
        .findFirst()
        .orElseThrow(() ->
            new HttpRefusal(
                409, "That conflict has changed or been settled meanwhile, so nothing was done."));
  }

  /** Lazy, because finding clashing numbers takes a pass over a whole index. */
  private Stream<Found> all() {
    return Stream.<Supplier<Stream<Found>>>of(
            this::names, this::orphans, this::numbers, this::values)
        .flatMap(Supplier::get);
  }

  private Stream<Found> names() {
    return ConflictReport.conflicts(directory)
        .map(conflict ->
            conflict.winner() instanceof Entry winner
                ? found(
                    "name", "It lost its name to " + winner.dn() + ".", conflict.loser(), winner)
                : found(
                    "name",
                    "It lost its name to an entry that has since given the name up.",
                    conflict.loser()));
  }

  private Stream<Found> orphans() {
    String detail = "Its parent was deleted, or was moved under it, on another server.";
    return ConflictReport.orphans(directory).map(orphan -> found("orphan", detail, orphan));
  }

  private Stream<Found> numbers() {
    return Stream.concat(
        clashes("number", ConflictReport.numberClashes(directory)),
        CodeUses.replays(directory)
            .map(account ->
                found(
                    "replay",
                    "One of its codes was used twice. Reset its password, and delete its ratchetCodeUse.",
                    account)));
  }

  /** One uid gives two sign-in names, and may break a rule too. Its holders are listed once. */
  private Stream<Found> values() {
    Set<Set<Long>> listed = new HashSet<>();
    return Stream.concat(
            clashes(
                "unique",
                ConflictReport.uniqueClashes(
                    directory, new Configuration(directory).uniqueTypes())),
            clashes("sign-in", AccountName.shared(directory)))
        .filter(found ->
            listed.add(found.entries().stream().map(Entry::id).collect(Collectors.toSet()))
                || found.conflict().kind().equals("unique"));
  }

  private static Stream<Found> clashes(String kind, Stream<ConflictReport.Clash> clashes) {
    return clashes.flatMap(clash -> {
      Entry first = clash.entries().getFirst();
      String detail =
          "Its %s %s is also that of %s.".formatted(clash.attribute(), clash.value(), first.dn());
      return clash.entries().stream()
          .skip(1)
          .map(entry -> found(kind, detail, entry, first).showing(clash.attribute()));
    });
  }

  private static Found found(String kind, String detail, Entry... entries) {
    Entry listed = entries[0];
    return new Found(
        new Conflict(kind, listed.dn().toString(), detail, listed.uuid().toString()),
        List.of(entries),
        "");
  }
}
