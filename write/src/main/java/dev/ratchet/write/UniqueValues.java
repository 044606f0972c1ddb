package dev.ratchet.write;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Attribute;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.model.Stamp;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Filter;
import dev.ratchet.state.EntryState;
import dev.ratchet.state.change.ChangeSize;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.Op;
import dev.ratchet.write.request.RdnRules;
import dev.ratchet.write.request.Refusal;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The values of unique attributes that one write gives its entry, which no other entry may have.
 */
final class UniqueValues {
  private record Value(AttributeType type, ByteBuffer prepared) {
    static Value of(AttributeType type, byte[] value) {
      return new Value(type, ByteBuffer.wrap(type.prepare(value)));
    }
  }

  /** An entry that has shown the name all along, and now stores it, only must be the first to. */
  private record Lookup(Value claim, ValueSource source, boolean shownBefore) {
    boolean isRival(Entry other) {
      return shownBefore
          ? ValueSource.of(other, claim.type) == ValueSource.STORED
          : source.rivals(claim.type).test(other);
    }
  }

  private final Directory directory;
  private final Set<AttributeType> types;
  private final Set<Value> claims = new HashSet<>(0);
  private final Map<Lookup, long[]> holders = new HashMap<>(0);
  private final Dn dn;
  private long self = EntryId.NONE;
  private long holder = EntryId.NONE;

  UniqueValues(Directory directory, Set<AttributeType> types, Dn dn) {
    this.dn = dn;
    this.directory = directory;
    this.types = types;
  }

  /** For claims that have been checked against the applied entries in another way. */
  static UniqueValues claimedBy(Directory directory, List<Claim> gains) {
    List<Claim> byRule = gains.stream().filter(gain -> gain.number() == null).toList();
    UniqueValues unique =
        new UniqueValues(
            directory,
            byRule.stream().map(gain -> gain.key().type()).collect(Collectors.toSet()),
            directory.base());
    byRule.forEach(gain -> unique.claims.add(Value.of(gain.key().type(), gain.value())));
    return unique;
  }

  /**
   * Checks the applied entries. A value that the entry has already is let through, so that a clash
   * from a cut blocks no other change.
   *
   * @param target null if the entry is new, or returns with all that it had
   * @param pending set on the replica's thread, which looks no value up: that may read all entries
   */
  void requireFree(Plan plan, @Nullable Entry target, @Nullable PendingEntry pending)
      throws Refusal {
    if (types.isEmpty()) {
      return;
    }
    Map<Value, byte[]> given = new HashMap<>(0);
    BiConsumer<AttributeType, byte[]> gives =
        (type, value) -> {
          if (types.contains(type)) {
            given.put(Value.of(type, value), value);
          }
        };
    forEachGiven(plan.edits(), gives);
    if (plan.before() instanceof Entry before) {
      self = before.id();
      for (Attribute held : target == null ? before.attributes() : List.<Attribute>of()) {
        forEach(held.attr().name(), held.values(), gives);
      }
    }
    Map<AttributeType, ValueSource> sources = new HashMap<>(0);
    List<AttributeType> names = types.stream().filter(SignInNames::isOne).toList();
    if (!names.isEmpty()
        && (target == null || edits(plan.edits(), type -> SignInNames.dependOn(type, types)))) {
      Entry result = result(plan);
      for (AttributeType type : names) {
        forEach(type.name(), result.values(type.attr()), gives);
        sources.put(type, ValueSource.of(result, type));
      }
    }
    for (var value : given.entrySet()) {
      AttributeType type = value.getKey().type;
      var term =
          new Filter.Equal(type.attr(), value.getValue(), type.prepare(value.getValue()), null);
      claims.add(value.getKey());
      ValueSource source = sources.getOrDefault(type, ValueSource.STORED);
      boolean shown = target != null && term.holds(target);
      Lookup lookup = new Lookup(value.getKey(), source, shown);
      if (target != null
          && shown
          && (source != ValueSource.STORED || ValueSource.of(target, type) == source)) {
        continue;
      } else if (pending != null && !holders.containsKey(lookup)) {
        throw new StaleException(pending.lastUsn());
      }
      for (long id :
          holders.computeIfAbsent(
              lookup, _ -> directory.holding(type, value.getValue(), 2, lookup::isRival))) {
        if (id != self) {
          holder = id;
          throw Refusal.of(
              ResultCode.CONSTRAINT_VIOLATION,
              type + " " + new String(value.getValue(), UTF_8) + " is taken");
        }
      }
    }
  }

  /** The last change that may have given out one of the values or freed one, or 0. */
  long lastRival(Unshown unshown) {
    return claims.isEmpty() ? 0 : unshown.lastWith(this::isRival);
  }

  /** The same for a value that the server is about to choose. */
  long lastClaim(AttributeType type, byte[] value, Unshown unshown) {
    return types.contains(type)
        ? unshown.lastWith(op -> mayGive(ChangeSize.editsOf(op)).contains(Value.of(type, value)))
        : 0;
  }

  private boolean isRival(Op op) {
    List<Edit> edits = ChangeSize.editsOf(op);
    return op.id() != self
        && (op.id() == holder
            || op instanceof Op.Undelete
            || !Collections.disjoint(claims, mayGive(edits))
            || (!(op instanceof Op.Add)
                && claims.stream().anyMatch(claim -> SignInNames.isOne(claim.type))
                && edits(edits, SignInNames::chooses)));
  }

  /** Another entry's edits do not say which attribute its sign-in names come from. */
  private Set<Value> mayGive(List<Edit> edits) {
    Set<Value> given = new HashSet<>(0);
    forEachGiven(
        edits,
        (written, value) -> {
          for (AttributeType type : types) {
            byte[] shown =
                type.equals(written)
                    ? value
                    : SignInNames.from(written, value, type, directory.base());
            if (shown != null) {
              given.add(Value.of(type, shown));
            }
          }
        });
    return given;
  }

  /** The entry with the values that the plan leaves it. */
  private Entry result(Plan plan) {
    Stamp stamp = new Stamp(plan.seenVersion() + 1, 0, EntryState.IMPORTED.origin(), 0);
    return plan.before() instanceof Entry before
        ? Objects.requireNonNull(before.after(new Op.Modify(self, plan.edits()), stamp))
        : directory.created(
            new Op.Add(self, new UUID(0, 0), RdnRules.of(EntryId.BASE, dn.rdn()), plan.edits()),
            stamp);
  }

  private boolean edits(List<Edit> edits, Predicate<AttributeType> sought) {
    return edits.stream()
        .flatMap(edit -> Stream.ofNullable(attributeOf(edit)))
        .anyMatch(name -> sought.test(directory.schema().attr(name).type()));
  }

  static @Nullable String attributeOf(Edit edit) {
    return switch (edit) {
      case Edit.Replace it -> it.attribute();
      case Edit.Restate it -> it.attribute();
      case Edit.NamingValue it -> it.attribute();
      case Edit.Value it -> it.attribute();
      default -> null;
    };
  }

  private void forEachGiven(List<Edit> edits, BiConsumer<AttributeType, byte[]> action) {
    for (Edit edit : edits) {
      switch (edit) {
        case Edit.Replace it -> forEach(it.attribute(), it.values(), action);
        case Edit.Restate it -> forEach(it.attribute(), it.values(), action);
        case Edit.NamingValue it -> forEach(it.attribute(), List.of(it.value()), action);
        case Edit.Value it when it.present() ->
            forEach(it.attribute(), List.of(it.value()), action);
        default -> {}
      }
    }
  }

  private void forEach(
      String attribute, List<byte[]> values, BiConsumer<AttributeType, byte[]> action) {
    AttributeType type = directory.schema().attr(attribute).type();
    values.forEach(value -> action.accept(type, value));
  }
}
