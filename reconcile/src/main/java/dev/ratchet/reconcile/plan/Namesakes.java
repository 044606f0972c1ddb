package dev.ratchet.reconcile.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.EntryFinder;
import dev.ratchet.directory.entry.NameResolver;
import dev.ratchet.directory.entry.NamedValues;
import dev.ratchet.directory.entry.Referent;
import dev.ratchet.directory.entry.UidValue;
import dev.ratchet.reconcile.api.EntryValue;
import dev.ratchet.reconcile.api.Undo.CopiedValues;
import dev.ratchet.reconcile.api.Undo.EntryCopy;
import dev.ratchet.reconcile.write.Undeletes;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Rdn;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.write.request.Mod;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A backup's copy without the DN and memberUid values whose names have been taken since, unless the
 * live entry still has them. Written again, they would refer to those entries, and might give them
 * a right.
 *
 * @param unbound by attribute, the entries that were newer than their values in the backup
 * @param leftOut a line for each attribute that had any
 */
record Namesakes(EntryCopy copy, Map<Attr, List<String>> unbound, List<String> leftOut) {
  /** The same modifications, which bind none of those values. */
  List<Mod> keepingUnbound(List<Mod> mods, Directory directory) {
    List<Mod> marked = new ArrayList<>(mods.size());
    for (Mod mod : mods) {
      Set<Long> ids = new HashSet<>();
      for (String late : unbound.getOrDefault(mod.attr(), List.of())) {
        if (directory.get(EntryValue.parse(late).entry()) instanceof Entry named) {
          ids.add(named.id());
        }
      }
      marked.add(new Mod(mod.kind(), mod.attr(), mod.values(), ids));
    }
    return marked;
  }

  /** {@code live} is null while the entry is deleted. */
  static Namesakes remove(
      EntryCopy given,
      @Nullable Entry live,
      Directory directory,
      Schema schema,
      Predicate<Attr> wanted) {
    Rdn rdn = (live == null ? Undeletes.dn(given.dn()) : live.dn()).rdn();
    List<CopiedValues> attributes = new ArrayList<>();
    List<String> leftOut = new ArrayList<>(0);
    Map<Attr, List<String>> unbound = new HashMap<>();
    for (CopiedValues values : given.attributes()) {
      Attr attr = schema.attr(values.name());
      boolean isUid = attr.equals(Types.MEMBER_UID.attr());
      if (!wanted.test(attr) || !(isUid || attr.type().holdsNames()) || attr.type().operational()) {
        attributes.add(values);
        continue;
      }
      CopiedValues kept =
          isUid
              ? withoutTakenUids(values, live, directory)
              : without(
                  (named, uid) -> live == null || !refersTo(live, attr, named, uid, directory),
                  attr,
                  values,
                  value -> NamedValues.isPartOf(rdn, attr.type(), value),
                  directory);
      int gone = count(values) - count(kept);
      if (gone > 0) {
        leftOut.add(
            "left out %d of %s, whose entries are newer than the values".formatted(gone, attr));
      }
      attributes.add(kept);
      unbound.put(attr, values.lateUuids());
    }
    return new Namesakes(given.with(attributes), unbound, leftOut);
  }

  /**
   * Since the backup, a plain value has become a text under today's names, or the first entry to
   * take its name, or nothing if that one is deleted.
   *
   * @param naming a value that is a part of its entry's own name refers to nothing
   */
  private static CopiedValues without(
      BiPredicate<Entry, String> wouldGain,
      Attr attr,
      CopiedValues values,
      Predicate<byte[]> naming,
      Directory directory) {
    NameResolver resolver = new NameResolver(new EntryFinder(directory.published()));
    List<byte[]> texts = new ArrayList<>();
    Set<String> uuids = new LinkedHashSet<>(values.uuids());
    Set<String> late = new HashSet<>();
    for (String text : values.lateUuids()) {
      if (directory.get(EntryValue.parse(text).entry()) instanceof Entry named
          && resolver.unbound(named.id()) == null) {
        late.add(text);
      }
    }
    for (String base64 : values.base64()) {
      byte[] value = Base64.getDecoder().decode(base64);
      UidValue parts = EntryValue.partsOf(attr, value);
      byte[] name = parts.name();
      if (naming.test(value)) {
        texts.add(value);
        continue;
      } else if (values.waitingFormOf(base64) instanceof String form) {
        byte[] stored = Base64.getDecoder().decode(form);
        long taker = resolver.idOf(stored);
        if (taker != EntryId.NONE) {
          if (directory.get(taker) instanceof Entry named) {
            String taken = new EntryValue(named.uuid(), parts.uid()).toString();
            if (uuids.add(taken)) {
              late.add(taken);
            }
          }
          continue;
        }
        name = resolver.resolve(stored) instanceof Referent now ? now.shown() : name;
      }
      if (!(Dn.parseOrNull(name) instanceof Dn dn
          && directory.get(dn) instanceof Entry named
          && wouldGain.test(named, parts.uid()))) {
        texts.add(parts.withUid(name));
      }
    }
    for (String text : late) {
      EntryValue value = EntryValue.parse(text);
      if (directory.get(value.entry()) instanceof Entry named
          && wouldGain.test(named, value.uid())) {
        uuids.remove(text);
      }
    }
    return CopiedValues.of(values.name(), texts, List.copyOf(uuids), List.of());
  }

  private static CopiedValues withoutTakenUids(
      CopiedValues values, @Nullable Entry live, Directory directory) {
    List<byte[]> kept = new ArrayList<>();
    for (String base64 : values.base64()) {
      byte[] uid = Base64.getDecoder().decode(base64);
      if ((live != null
              && live.hasMemberName(MemberKind.MEMBER_UID, Types.MEMBER_UID.normalize(uid)))
          || !(values.waitingFormOf(base64) instanceof String then)
          || Holders.uuids(directory, Types.UID, uid).stream()
              .allMatch(new String(Base64.getDecoder().decode(then), UTF_8)::contains)) {
        kept.add(uid);
      }
    }
    return CopiedValues.of(values.name(), kept);
  }

  private static int count(CopiedValues values) {
    return values.base64().size() + values.uuids().size();
  }

  /** The answer goes by a name, so it counts only if the entry has kept that. */
  private static boolean refersTo(
      Entry live, Attr attr, Entry named, String uid, Directory directory) {
    boolean answer =
        live.hasValue(Filter.Equal.of(attr, uid.isEmpty() ? named.dn() : Dn.of(named.dn() + uid)));
    return (directory.get(named.id()) instanceof Entry now && !now.dn().equals(named.dn()))
        ? refersTo(live, attr, now, uid, directory)
        : answer;
  }
}
