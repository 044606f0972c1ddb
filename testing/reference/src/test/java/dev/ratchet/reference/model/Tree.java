package dev.ratchet.reference.model;

import static dev.ratchet.reference.model.Handles.LOST_AND_FOUND;

import dev.ratchet.reference.model.Fact.Deleted;
import dev.ratchet.reference.model.Fact.LostName;
import dev.ratchet.reference.model.Fact.Named;
import dev.ratchet.reference.model.Fact.Undeleted;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Which entries a server shows, and under what names. */
public final class Tree {
  public static final String BASE_DN = "dc=h";

  private static final Map<String, String> BUILT_IN =
      Map.of(
          Handles.BASE,
          BASE_DN,
          Handles.CONFIG,
          "cn=config",
          Handles.ADMIN,
          "cn=admin," + BASE_DN,
          LOST_AND_FOUND,
          "cn=LostAndFound," + BASE_DN);

  private record Claim(Name name, int write) {}

  private final Facts facts;
  private final Set<String> live = new LinkedHashSet<>();
  private final Map<String, List<String>> children;
  private final Map<String, Claim> claims = new HashMap<>();
  private final Map<String, String> dns = new HashMap<>(BUILT_IN);

  Tree(Facts facts) {
    this.facts = facts;
    for (String entry : facts.entries()) {
      List<Said<Undeleted>> returns = facts.of(entry, Undeleted.class);
      if (facts.of(entry, Deleted.class).stream()
          .allMatch(delete -> returns.stream().anyMatch(it -> it.write().saw(delete.write())))) {
        live.add(entry);
      }
    }
    children = live.stream().collect(Collectors.groupingBy(this::parent));
  }

  /** The live entries that are not built in. */
  public List<String> entries() {
    return List.copyOf(live);
  }

  public List<String> deleted() {
    return facts.entries().stream().filter(entry -> !isLive(entry)).toList();
  }

  /** Whether it, or an entry above it, has had one RDN in two spellings. */
  boolean mayBeRespelt(String entry) {
    List<String> rdns =
        facts.of(entry, Named.class).stream().map(it -> it.fact().name().rdn()).toList();
    return live.contains(entry)
        && (rdns.stream()
                .anyMatch(one ->
                    rdns.stream().anyMatch(it -> !it.equals(one) && it.equalsIgnoreCase(one)))
            || mayBeRespelt(parent(entry)));
  }

  boolean wasDeleted(String entry) {
    return !facts.of(entry, Deleted.class).isEmpty();
  }

  /** Whether it may have been a loser at some time. */
  boolean wasContested(String entry) {
    return facts.entries().stream()
        .filter(other -> !other.equals(entry))
        .flatMap(other -> facts.of(other, Named.class).stream())
        .anyMatch(theirs ->
            facts.of(entry, Named.class).stream()
                .anyMatch(own -> own.fact().name().isSameRdnAs(theirs.fact().name())));
  }

  public boolean isLive(String entry) {
    return live.contains(entry) || BUILT_IN.containsKey(entry);
  }

  /** As its last add or rename gave it. */
  public Name name(String entry) {
    return claim(entry).name;
  }

  /** The write by which it last took its name. An undelete takes it anew, unless it was lost. */
  int claimedBy(String entry) {
    return claim(entry).write;
  }

  private Claim claim(String entry) {
    return claims.computeIfAbsent(
        entry,
        _ -> {
          Said<Named> named = facts.of(entry, Named.class).getLast();
          int write =
              facts.of(entry, Undeleted.class).stream()
                  .filter(it -> it.fact().claims())
                  .mapToInt(it -> it.write().number())
                  .reduce(named.write().number(), Math::max);
          return new Claim(named.fact().name(), write);
        });
  }

  public String dn(String entry) {
    String dn = dns.get(entry);
    if (dn == null) {
      Name name = name(entry);
      dn = name.attribute() + "=" + namingValue(entry) + "," + dn(parent(entry));
      dns.put(entry, dn);
    }
    return dn;
  }

  public String dn(Name name) {
    return name.rdn() + "," + dn(name.parent());
  }

  String namingValue(String entry) {
    return name(entry).value() + (isLoser(entry) ? " CNF:" + Handles.uuid(entry) : "");
  }

  /** An entry is lost if its parent is deleted, or if its move was the first of a cycle. */
  String parent(String entry) {
    String given = name(entry).parent();
    List<String> chain = new ArrayList<>(List.of(entry));
    String above = given;
    for (; live.contains(above) && !chain.contains(above); above = name(above).parent()) {
      chain.add(above);
    }
    boolean lost =
        above.equals(entry)
            ? chain.stream().noneMatch(other -> isNamedLater(entry, other))
            : !isLive(given);
    return lost ? LOST_AND_FOUND : given;
  }

  List<String> children(String entry) {
    return children.getOrDefault(entry, List.of());
  }

  /** The entry and all that is shown below it. */
  public List<String> subtree(String entry) {
    return Stream.concat(
            Stream.of(entry), children(entry).stream().flatMap(child -> subtree(child).stream()))
        .toList();
  }

  /** Whether it is shown under the very name that it was given, and all above it are too. */
  boolean isInPlace(String entry) {
    return !entry.equals(LOST_AND_FOUND)
        && (BUILT_IN.containsKey(entry)
            || (isLive(entry) && !isLoser(entry) && isInPlace(parent(entry))));
  }

  public boolean isLoser(String entry) {
    return hasLostForGood(entry) || rivals(entry).anyMatch(rival -> isNamedLater(rival, entry));
  }

  /** An orphan may have lost only to one that had another parent. */
  boolean hasLostGivenName(String entry) {
    return rivals(entry).anyMatch(it -> isNamedLater(it, entry) && name(it).isSameAs(name(entry)));
  }

  boolean hasLostForGood(String entry) {
    int write = claimedBy(entry);
    return facts.of(entry, LostName.class).stream().anyMatch(it -> it.fact().write() == write);
  }

  /** The others that would be shown under the same name. */
  Stream<String> rivals(String entry) {
    Name shown = name(entry).below(parent(entry));
    return live.stream()
        .filter(other -> !other.equals(entry) && name(other).isSameRdnAs(shown))
        .filter(other -> !hasLostForGood(other))
        .filter(other -> name(other).isSameAs(shown) || parent(other).equals(shown.parent()));
  }

  /** The entry that is shown under a name. */
  Optional<String> holder(Name name) {
    return live.stream()
        .filter(entry -> name(entry).isSameAs(name))
        .filter(entry -> parent(entry).equals(name.parent()) && !isLoser(entry))
        .findAny();
  }

  boolean isNamedLater(String entry, String other) {
    return claimedBy(entry) > claimedBy(other);
  }
}
