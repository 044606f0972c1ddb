package dev.ratchet.write;

import dev.ratchet.model.RunId;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Types;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * How one write is to be stamped.
 *
 * @param format the one that every server can read
 * @param secret the attributes whose values must never merge, such as two passwords
 * @param run gives the one that will stamp it
 */
record Stamping(
    int format,
    Predicate<AttributeType> secret,
    Forgetting forgetting,
    Supplier<RunId> run,
    Condition condition) {

  /**
   * Whether {@link ConditionalEdits} puts its edits of the attribute above what the entry has. The
   * change's version then need not pass that, so a counter's does not run ahead of the clock.
   * Sign-ins go by the versions of an account's state, so those must rise.
   */
  boolean isPlaced(AttributeType type) {
    return condition.reads(type) && !condition.isOfAccount(type);
  }

  /**
   * Whether its adds and deletes merge. The account's state is operational, and so does not, but
   * its password history and its grace sign-ins must lose nothing. Nor must read-only servers'
   * permits.
   */
  boolean byValue(AttributeType type) {
    return type.equals(Types.PWD_HISTORY)
        || type.equals(Types.PWD_GRACE_USE_TIME)
        || type.equals(Types.CODE_USE)
        || type.equals(Types.PERMIT)
        || (!type.singleValued() && !type.operational() && !secret.test(type));
  }
}
