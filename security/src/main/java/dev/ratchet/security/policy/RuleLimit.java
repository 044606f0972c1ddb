package dev.ratchet.security.policy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.entry.Entry;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Schema;
import dev.ratchet.state.AttributeState;
import java.util.Arrays;

/**
 * An attribute that narrows a rule. A rule that was written without it is about everything, but one
 * that has lost its values is not: two removals that each leave a value can merge into none.
 */
public enum RuleLimit {
  SCOPE("ratchetScope", "cn=nothing"),
  ATTRIBUTES("ratchetAttribute", "1.1");

  private final String attribute;
  private final String nothing;

  RuleLimit(String attribute, String nothing) {
    this.attribute = attribute;
    this.nothing = nothing;
  }

  public Attr attr() {
    return Schema.standard().attr(attribute);
  }

  /** The value that stands for no value in a copy, which has no stamps to tell the two apart. */
  public byte[] nothing() {
    return nothing.getBytes(UTF_8);
  }

  /** Whether the rule had values, and shows none now. */
  public boolean isLost(Entry rule) {
    return wasGiven(rule) && rule.values(attr()).isEmpty();
  }

  boolean isNothing(byte[] value) {
    return Arrays.equals(value, nothing());
  }

  /**
   * Any trace of a value counts, and so does the restatement that is left when old removals are
   * forgotten, whose version lies behind its time. Only a plain replace with no values, which
   * earlier releases stamped, does not.
   */
  public boolean wasGiven(Entry rule) {
    AttributeState state = rule.state().attribute(attr().name());
    return state instanceof AttributeState.Whole whole
        ? whole.count() > 0 || whole.version() < whole.stamp().timeMillis()
        : state != null;
  }
}
