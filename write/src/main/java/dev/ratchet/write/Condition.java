package dev.ratchet.write;

import dev.ratchet.model.Cell;
import dev.ratchet.model.WriteNotice;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import dev.ratchet.schema.View;
import dev.ratchet.state.change.Edit;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.ParsedWrite;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * What the condition of a modify at the owner has read. Its edits of those attributes follow what
 * it read: see {@link ConditionalEdits}. All others are written plainly.
 *
 * @param backdated such a write is meant to lose, and so has read nothing: see {@link
 *     YieldingEdits}
 */
record Condition(
    Predicate<AttributeType> read, Predicate<AttributeType> secret, boolean backdated) {
  static final Condition NONE = new Condition(_ -> false, _ -> false, false);

  static Condition of(WriteJob job, Predicate<AttributeType> secret) {
    boolean backdated = job.options().backdatedTo().isPresent();
    boolean reads =
        job.options().needsOwner() && job.update() instanceof ParsedWrite.Modify && !backdated;
    return new Condition(reads ? readBy(job) : _ -> false, secret, backdated);
  }

  static Predicate<AttributeType> readBy(WriteJob job) {
    Set<AttributeType> read = job.counters();
    if (job.assertion() instanceof Filter assertion) {
      for (Filter.Leaf term : assertion.leaves().toList()) {
        read.add(term.attr().type());
        if (term.attr().type().view() instanceof View view) {
          view.sources().forEach(read::add);
        }
      }
    }
    return read.contains(Types.USN_CHANGED) || read.contains(Types.MODIFY_TIMESTAMP)
        ? _ -> true
        : read::contains;
  }

  boolean reads(AttributeType type) {
    return read.test(type);
  }

  /** The server writes such attributes along with each other, as it does a password's keys. */
  boolean isOfAccount(AttributeType type) {
    return type.operational() || isSecretOrView(type);
  }

  boolean isSecretOrView(AttributeType type) {
    return secret.test(type) || type.view() != null;
  }

  /** Whether these edits replace a part of the account that it has read. */
  boolean movesAccount(List<Edit> edits, Schema schema) {
    return edits.stream()
        .filter(Edit.Replace.class::isInstance)
        .map(edit -> schema.attr(((Edit.Replace) edit).attribute()).type())
        .anyMatch(type -> isOfAccount(type) && reads(type));
  }

  /**
   * Whether a replace follows what was read. So does all that the server writes along with the
   * account, except a lockout. That is ordered by its time: see {@code LaterLockout}.
   */
  boolean placesReplace(AttributeType type, boolean movesAccount, List<Mod> asked) {
    boolean goesAlong =
        movesAccount
            && (isOfAccount(type)
                || asked.stream().noneMatch(mod -> mod.attr().type().equals(type)));
    return !type.equals(Types.LOCKOUT_END) && (goesAlong || reads(type));
  }

  /** What the owner must announce for these mods of an entry. */
  List<WriteNotice> notices(long id, List<Mod> mods, long dateMillis) {
    return mods.stream()
        .map(Mod::attr)
        .filter(attr -> reads(attr.type()))
        .<Cell>map(attr -> isOfAccount(attr.type()) ? Cells.all(id) : Cells.whole(id, attr.name()))
        .distinct()
        .map(cells -> new WriteNotice(cells, dateMillis))
        .toList();
  }
}
