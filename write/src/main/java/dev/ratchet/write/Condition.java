package dev.ratchet.write;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.model.Lists;
import dev.ratchet.model.WriteNotice;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import dev.ratchet.schema.View;
import dev.ratchet.state.change.Edit;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.ParsedWrite;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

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
    Predicate<AttributeType> read = testedBy(job, _ -> true);
    return read.test(Types.USN_CHANGED) || read.test(Types.MODIFY_TIMESTAMP) ? _ -> true : read;
  }

  /**
   * The attributes whose present values a write rests on. It follows their last write, however new
   * that is. That an attribute is there says nothing of its values.
   */
  static Predicate<AttributeType> judgedBy(WriteJob job) {
    return testedBy(job, term -> !(term instanceof Filter.Present));
  }

  /** A term tests the subtypes of its attribute too, and what a view is worked out from. */
  private static Predicate<AttributeType> testedBy(WriteJob job, Predicate<Filter.Leaf> counts) {
    Set<AttributeType> tested = job.counters();
    if (job.assertion() instanceof Filter assertion) {
      for (Filter.Leaf term : assertion.leaves().filter(counts).toList()) {
        tested.add(term.attr().type());
        if (term.attr().type().view() instanceof View view) {
          view.sources().forEach(tested::add);
        }
      }
    }
    return type -> tested.stream().anyMatch(type::isSubtypeOf);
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

  /**
   * What the owner must announce for these mods: every cell in which it may place an edit. With a
   * part of the account, the server may write any attribute.
   */
  List<WriteNotice> notices(Entry entry, List<Mod> mods, long dateMillis) {
    if (Lists.any(mods, mod -> isOfAccount(mod.attr().type()))) {
      return List.of(new WriteNotice(Cells.all(entry.id()), dateMillis));
    }
    Map<Attr, List<String>> formerNames = OtherNames.formerNames(entry, entry.schema());
    return mods.stream()
        .map(Mod::attr)
        .distinct()
        .flatMap(attr -> Stream.concat(Stream.of(attr), editedWith(attr)))
        .filter(attr -> reads(attr.type()))
        .flatMap(attr ->
            Stream.concat(
                Stream.of(attr.name()), formerNames.getOrDefault(attr, List.of()).stream()))
        .map(name -> new WriteNotice(Cells.whole(entry.id(), name), dateMillis))
        .distinct()
        .toList();
  }

  /** What else the {@link EntryEditor} may write for a mod of the attribute. */
  private static Stream<Attr> editedWith(Attr attr) {
    if (attr.type().syntax().binary()) {
      return Stream.ofNullable(attr.inOtherEncoding());
    } else if (attr.type().equals(Types.OBJECT_CLASS)) {
      return PosixNumber.ALL.stream().map(number -> number.type().attr());
    } else if (attr.type().equals(Types.MEMBER) || attr.type().equals(Types.UNIQUE_MEMBER)) {
      return Stream.of(Types.MEMBER.attr(), Types.UNIQUE_MEMBER.attr(), EndEditor.ATTR);
    }
    return attr.equals(EndEditor.ATTR) ? Stream.of(Types.OBJECT_CLASS.attr()) : Stream.empty();
  }
}
