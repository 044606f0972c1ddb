package dev.ratchet.reconcile.recover;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Attribute;
import dev.ratchet.directory.entry.BoundUrls;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.EntryFinder;
import dev.ratchet.directory.entry.NameResolver;
import dev.ratchet.directory.entry.NamedValues;
import dev.ratchet.directory.entry.Referent;
import dev.ratchet.directory.entry.UidValue;
import dev.ratchet.directory.recycle.RecycleBin;
import dev.ratchet.directory.recycle.RecycleBin.Item;
import dev.ratchet.directory.search.Access;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.platform.Wording;
import dev.ratchet.reconcile.api.EntryValue;
import dev.ratchet.reconcile.api.Undo.CopiedValues;
import dev.ratchet.reconcile.api.Undo.EntryCopy;
import dev.ratchet.reconcile.plan.Holders;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.ObjectClass;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import dev.ratchet.security.policy.BoundValues;
import dev.ratchet.security.policy.RuleLimit;
import dev.ratchet.security.signin.ImpliedByVersions;
import dev.ratchet.state.change.EntryId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The entries of an unpacked backup, as copies that a server can compare with its own. */
public final class BackupEntries {
  private final Directory old;

  public BackupEntries(Directory old) {
    this.old = old;
  }

  /** Parents first. Every name is checked before anything is written. */
  public List<Long> choose(List<String> names, boolean subtree) throws IOException {
    Map<Long, Integer> depths = new HashMap<>();
    for (String name : names) {
      if (!(Dn.parseOrNull(name) instanceof Dn dn && old.get(dn) instanceof Entry top)) {
        throw new IOException("the backup has no entry " + Wording.safe(name));
      }
      Cursor cursor =
          old.search(top, subtree ? Scope.SUBTREE : Scope.BASE, Filter.Constant.TRUE, Access.ALL);
      while (!cursor.done()) {
        if (cursor.next() instanceof Entry entry && entry.id() != EntryId.LOST_AND_FOUND) {
          depths.put(entry.id(), entry.dn().size());
        }
      }
    }
    return depths.entrySet().stream()
        .sorted(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Those of the attributes that the backup defines, by name. */
  Map<String, String> attributeOids() {
    Map<String, String> oids = new HashMap<>();
    old.schema().types().stream()
        .filter(type -> type.id() < 0)
        .forEach(type -> oids.put(type.name(), type.oid()));
    return oids;
  }

  /** The same for its object classes, by each of their names in lower case. */
  Map<String, String> classOids() {
    Map<String, String> oids = new HashMap<>();
    for (ObjectClass defined : old.schema().objectClasses()) {
      if (Schema.standard().objectClass(defined.oid()) == null) {
        defined.names().forEach(name -> oids.put(name.toLowerCase(Locale.ROOT), defined.oid()));
      }
    }
    return oids;
  }

  long idOf(String uuid) {
    return Objects.requireNonNull(old.get(UUID.fromString(uuid))).id();
  }

  String uuidOf(long id) {
    return Objects.requireNonNull(old.get(id)).uuid().toString();
  }

  /** A copy with only its classes, its numbers and the attributes that are named. */
  EntryCopy outline(long id, List<String> named) {
    Entry entry = Objects.requireNonNull(old.get(id));
    return copy(
        entry,
        Stream.concat(
                Stream.of(Types.OBJECT_CLASS, Types.UID_NUMBER, Types.GID_NUMBER)
                    .map(AttributeType::attr),
                named.stream()
                    .map(name -> old.schema().attr(name))
                    .filter(attr -> entry.storedAttribute(attr) != null))
            .distinct()
            .map(attr -> CopiedValues.of(attr.name(), entry.values(attr)))
            .toList());
  }

  EntryCopy copy(long id) {
    Entry entry = Objects.requireNonNull(old.get(id));
    List<CopiedValues> copied = new ArrayList<>();
    NameResolver resolver = new NameResolver(new EntryFinder(old.published()));
    for (Attribute attribute : entry.writtenAttributes()) {
      if (ImpliedByVersions.isVoid(entry, attribute.attr())) {
        continue;
      }
      AttributeType type = attribute.attr().type();
      List<byte[]> plain = new ArrayList<>();
      List<String> uuids = new ArrayList<>();
      List<String> late = new ArrayList<>();
      List<byte[]> values = new ArrayList<>(attribute.values());
      if (type.equals(Types.RULE_SCOPE)) {
        // The mark of a deleted scope stands for an entry that may be back by now.
        for (Referent scope : entry.named(attribute.attr()).referents()) {
          if (new RecycleBin(old).get(resolver.idOf(scope.stored())) instanceof Item kept) {
            uuids.add(kept.uuid().toString());
            values.removeIf(value -> Arrays.equals(value, scope.shown()));
          }
        }
      }
      Set<ByteBuffer> unbound =
          BoundValues.ATTRIBUTES.contains(attribute.attr())
              ? BoundValues.unbound(entry, attribute.attr(), old, _ -> true).stream()
                  .map(ByteBuffer::wrap)
                  .collect(Collectors.toSet())
              : Set.of();
      boolean refers = type.holdsNames() && !type.operational();
      for (byte[] value : values) {
        UidValue parts = EntryValue.partsOf(attribute.attr(), value);
        if (refers
            && !NamedValues.isPartOf(entry.dn().rdn(), type, value)
            && Dn.parseOrNull(parts.name()) instanceof Dn dn
            && old.get(dn) instanceof Entry named) {
          uuids.add(new EntryValue(named.uuid(), parts.uid()).toString());
          if (unbound.contains(ByteBuffer.wrap(value))) {
            late.add(named.uuid().toString());
          }
        } else {
          plain.add(value);
        }
      }
      CopiedValues all = CopiedValues.of(attribute.attr().name(), plain, uuids, late);
      if (attribute.attr().equals(BoundUrls.ATTR)) {
        all = all.waitingAs(new BoundUrls(new EntryFinder(old.published()))::bind);
      } else if (type.equals(Types.MEMBER_UID)) {
        all =
            all.waitingAs(
                uid -> String.join(" ", Holders.uuids(old, Types.UID, uid)).getBytes(UTF_8));
      }
      copied.add(
          refers
              ? all.waitingAs(
                  value -> resolver.bind(EntryValue.partsOf(attribute.attr(), value).name()))
              : all);
    }
    for (RuleLimit limit : RuleLimit.values()) {
      if (limit.isLost(entry)) {
        copied.add(CopiedValues.of(limit.attr().name(), List.of(limit.nothing())));
      }
    }
    return copy(entry, copied);
  }

  private EntryCopy copy(Entry entry, List<CopiedValues> copied) {
    String parent = old.get(entry.parentId()) instanceof Entry above ? above.uuid().toString() : "";
    return new EntryCopy(
        entry.id(),
        entry.uuid().toString(),
        entry.dn().toString(),
        parent,
        copied,
        entry.row().createdSeconds(),
        entry.nameStamp().timeMillis());
  }
}
