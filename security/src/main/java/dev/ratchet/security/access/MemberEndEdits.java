package dev.ratchet.security.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.change.MemberKind;
import dev.ratchet.directory.dynamic.MemberEnd;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.request.Mod;
import dev.ratchet.directory.request.Refusal;
import dev.ratchet.directory.request.ValueList;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Types;
import dev.ratchet.security.policy.ModifiedValues;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps a group's ratchetMemberEnd in step with its members, in one client's add or modify. */
final class MemberEndEdits {
  private static final Attr ENDS = Types.MEMBER_END.attr();
  private static final Attr CLASSES = Types.OBJECT_CLASS.attr();
  private static final byte[] CLASS = MemberEnd.CLASS.getBytes(UTF_8);

  private final @Nullable Entry group;
  private final List<Mod> given;
  private final Directory directory;
  private final ReadAccess reading;
  private final List<Requested> requested;
  private final Map<MemberEnd, byte[]> held = new LinkedHashMap<>();
  private final Set<MemberEnd> kept = new HashSet<>();
  private final Map<UUID, MemberEnd> added = new LinkedHashMap<>();

  private MemberEndEdits(
      @Nullable Entry group, List<Mod> given, Directory directory, ReadAccess reading) {
    this.reading = reading;
    this.group = group;
    this.given = given;
    this.directory = directory;
    for (byte[] value : before(ENDS)) {
      if (MemberEnd.parse(value, directory) instanceof MemberEnd end) {
        held.put(end, value);
      }
    }
    kept.addAll(held.keySet());
    requested =
        Stream.of(Types.MEMBER, Types.UNIQUE_MEMBER)
            .map(type -> new Requested(type.attr(), given))
            .toList();
  }

  /** Whoever may set an end decides who is a member. */
  static boolean editsMembers(Mod mod) {
    return MemberKind.of(mod.attr().name()) != null || isEnd(mod);
  }

  private static boolean isEnd(Mod mod) {
    return mod.attr().type().equals(Types.MEMBER_END);
  }

  /** {@code group} is null for an add. */
  static List<Mod> complete(
      @Nullable Entry group, List<Mod> given, Directory directory, ReadAccess reading, long now)
      throws Refusal {
    return given.stream().anyMatch(MemberEndEdits::isEnd)
            || (group != null && group.row().isGroup() && group.hasClass(MemberEnd.CLASS))
        ? new MemberEndEdits(group, given, directory, reading).mods(now)
        : given;
  }

  /** For the values that a rename adds and removes, which {@link #complete} does not see. */
  static void checkNewName(List<Mod> edits) throws Refusal {
    for (Mod mod : edits) {
      if (isEnd(mod)
          || (mod.attr().equals(CLASSES) && ValueList.indexOf(CLASSES, mod.values(), CLASS) >= 0)) {
        throw Refusal.of(
            ResultCode.CONSTRAINT_VIOLATION,
            "neither ratchetMemberEnd nor its class can be part of a name");
      }
    }
  }

  /** Ends are written value by value, so that no write removes one that it has not seen. */
  private List<Mod> mods(long now) throws Refusal {
    List<Mod> mods = new ArrayList<>();
    for (Mod mod : given) {
      if (isEnd(mod)) {
        play(mod);
      } else {
        mods.add(mod);
      }
    }
    for (UUID member : added.keySet()) {
      stampAgain(member, true, mods);
    }
    for (MemberEnd end : held.keySet()) {
      if (!kept.contains(end) && !added.containsKey(end.member())) {
        stampAgain(end.member(), false, mods);
      }
    }
    dropOutdated(now);
    renewWithTheirMembers();
    List<byte[]> removed =
        held.entrySet().stream()
            .filter(end -> !kept.contains(end.getKey()))
            .map(Map.Entry::getValue)
            .toList();
    if (!removed.isEmpty()) {
      mods.add(new Mod(Mod.Kind.DELETE, ENDS, removed));
    }
    if (!added.isEmpty()) {
      mods.add(new Mod(Mod.Kind.ADD, ENDS, added.values().stream().map(MemberEnd::value).toList()));
    }
    // Ends are found by the class. It stays for good, since another server may be adding one.
    if (ValueList.indexOf(CLASSES, ModifiedValues.after(before(CLASSES), CLASSES, given), CLASS)
        < 0) {
      mods.add(new Mod(Mod.Kind.ADD, CLASSES, List.of(CLASS)));
    }
    return mods;
  }

  /** A member's new end takes the place of its old one. */
  private void play(Mod mod) throws Refusal {
    if (mod.kind() == Mod.Kind.REPLACE || mod.values().isEmpty()) {
      kept.removeIf(end -> !isHidden(end));
      added.clear();
    }
    for (byte[] value : mod.values()) {
      if (mod.attr().hasOptions()
          || !(MemberEnd.parse(value, directory) instanceof MemberEnd end)
          || isHidden(end)) {
        throw Refusal.of(
            ResultCode.CONSTRAINT_VIOLATION,
            "ratchetMemberEnd takes a time such as 20271231180000Z, a space, and the DN or entryUUID of an entry");
      } else if (mod.kind() != Mod.Kind.DELETE) {
        added.put(end.member(), end);
      } else if (!kept.remove(end) && !added.remove(end.member(), end)) {
        throw ValueList.noSuchValue(ENDS);
      }
    }
    kept.removeIf(end -> added.containsKey(end.member()));
  }

  /**
   * A fresh stamp lets the membership outlive its removal by a server that knew only the old end.
   */
  private void stampAgain(UUID uuid, boolean required, List<Mod> mods) throws Refusal {
    boolean found = false;
    if (directory.get(uuid) instanceof Entry member) {
      for (Requested kind : requested) {
        if (kind.leaves(member, group)) {
          List<byte[]> name = List.of(member.dnBytes());
          mods.add(new Mod(Mod.Kind.DELETE, kind.attr, name));
          mods.add(new Mod(Mod.Kind.ADD, kind.attr, name));
          found = true;
        }
      }
    }
    if (required && !found) {
      throw Refusal.of(
          ResultCode.CONSTRAINT_VIOLATION,
          "ratchetMemberEnd names no member of the group; add the member in the same request");
    }
  }

  /**
   * An end goes with its member. Adding a member again lifts only an end that has passed, because
   * tools write back the members that they have read.
   */
  private void dropOutdated(long now) {
    if (given.stream().anyMatch(mod -> MemberKind.of(mod.attr().name()) != null)) {
      kept.removeIf(end ->
          directory.get(end.member()) instanceof Entry member && isOutdated(end, member, now));
    }
  }

  /**
   * Adding a member again beats its removal on another server, which takes the end too. So the end
   * is stamped with it.
   */
  private void renewWithTheirMembers() {
    if (requested.stream().anyMatch(kind -> !kind.addedValues.isEmpty())) {
      for (MemberEnd end : List.copyOf(kept)) {
        if (directory.get(end.member()) instanceof Entry member
            && requested.stream().anyMatch(kind -> kind.adds(member))) {
          kept.remove(end);
          added.merge(
              end.member(), end, (one, other) -> one.millis() < other.millis() ? one : other);
        }
      }
    }
  }

  private boolean isOutdated(MemberEnd end, Entry member, long now) {
    return requested.stream().anyMatch(kind -> Boolean.TRUE.equals(kind.wish(member)))
        ? end.millis() <= now
        : requested.stream().anyMatch(kind -> kind.wish(member) != null)
            && requested.stream().noneMatch(kind -> kind.leaves(member, group));
  }

  /** As with a member value, the caller can neither name such an entry nor remove its end. */
  private boolean isHidden(MemberEnd end) {
    return directory.get(end.member()) instanceof Entry member && !reading.entry(member);
  }

  private List<byte[]> before(Attr attr) {
    return group == null ? List.of() : group.values(attr);
  }

  /** What the request does to one of the attributes that name members. */
  private static final class Requested {
    private final Attr attr;
    private final Map<ByteBuffer, Boolean> named = new HashMap<>();
    private final Set<ByteBuffer> addedValues = new HashSet<>();
    private boolean clears;

    Requested(Attr attr, List<Mod> given) {
      this.attr = attr;
      for (Mod mod : given) {
        if (mod.attr().equals(attr)) {
          if (mod.kind() == Mod.Kind.REPLACE || mod.values().isEmpty()) {
            named.clear();
            clears = true;
          } else if (mod.kind() == Mod.Kind.ADD) {
            mod.values().forEach(value -> addedValues.add(ValueList.normal(attr, value)));
          }
          mod.values()
              .forEach(
                  value -> named.put(ValueList.normal(attr, value), mod.kind() != Mod.Kind.DELETE));
        }
      }
    }

    boolean adds(Entry member) {
      return addedValues.contains(ValueList.normal(attr, member.dnBytes()));
    }

    /** Whether it makes the entry a member, or null if it does not say. */
    @Nullable Boolean wish(Entry member) {
      Boolean wish = named.get(ValueList.normal(attr, member.dnBytes()));
      return (wish == null && clears) ? Boolean.FALSE : wish;
    }

    /** Whether the group stores the member afterwards, be it past its end. */
    boolean leaves(Entry member, @Nullable Entry group) {
      MemberKind kind = Objects.requireNonNull(MemberKind.of(attr.name()));
      return wish(member) instanceof Boolean wish
          ? wish
          : group != null
              && (group.hasMember(kind, member)
                  || !group
                      .memberTexts(kind, attr.type().normalize(member.dnBytes()), member)
                      .isEmpty());
    }
  }
}
