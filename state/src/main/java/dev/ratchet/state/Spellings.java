package dev.ratchet.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.model.Stamp;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.MatchingRule;
import dev.ratchet.schema.RulePeriod;
import dev.ratchet.schema.Schema;
import dev.ratchet.state.StampedValues.Element;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.Removals;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Stamps belong to a value's bytes, because a merge must not depend on the added schema. So a
 * record may hold one value in several spellings, which are brought together as it is read.
 */
public final class Spellings {
  /** How a value that is bound to an entry begins. It has only one spelling. */
  private static final byte[] BOUND = EntryId.RDN_TYPE.getBytes(UTF_8);

  private record NormalForm(MatchingRule rule, ByteBuffer value) {
    NormalForm(RulePeriod period, byte[] value) {
      this(period.rule(), ByteBuffer.wrap(period.normalize(value)));
    }
  }

  private final StampedValues set;
  private final AttributeType type;
  private final RemovalRules rules;
  private final Map<NormalForm, Stamp> removed = new HashMap<>();

  /** Tells which values the set's removals end, each by the rule that it was made under. */
  public Spellings(StampedValues set, AttributeType type) {
    this.set = set;
    this.type = type;
    rules = new RemovalRules(set);
    for (Element element : set.elements()) {
      if (ruleOf(element, type, rules) instanceof RulePeriod period) {
        removed.put(new NormalForm(period, element.value()), element.stamp());
      }
    }
  }

  /** The present elements, apart from those that were removed later in another spelling. */
  public static List<Element> standing(StampedValues set, AttributeType type) {
    Spellings spellings = Edit.perValue(set.name()) ? null : new Spellings(set, type);
    List<Element> standing = new ArrayList<>();
    for (Element element : set.elements()) {
      if (element.present() && (spellings == null || !spellings.end(element))) {
        standing.add(element);
      }
    }
    return standing;
  }

  /** A removal of the element's own version does not end it: that change respelt it. */
  private boolean end(Element element) {
    return (lastRemoval(element.value()) instanceof Stamp end && end.beats(element.stamp()))
        || lastCondensed(element.value()) > element.stamp().placeVersion();
  }

  /** Of those that still have their stamps, and are known to be of an equal value. */
  public @Nullable Stamp lastRemoval(byte[] value) {
    Stamp last = null;
    for (RulePeriod period : type.rulePeriods()) {
      if (removed.get(new NormalForm(period, value)) instanceof Stamp end
          && (last == null || end.beats(last))) {
        last = end;
      }
    }
    return last;
  }

  /** The version of the last condensed removal of an equal value, or -1. */
  public long lastCondensed(byte[] value) {
    return Math.max(rules.lastRemoval(value), condensedNormalForm(value, type, set));
  }

  /** A merge has dropped an element already if its own bytes are among the condensed. */
  private static long condensedNormalForm(byte[] value, AttributeType type, StampedValues set) {
    long last = -1;
    for (RulePeriod period :
        set.condensed().size() == 0 ? List.<RulePeriod>of() : type.rulePeriods()) {
      byte[] normal = period.normalize(value);
      long removal = set.condensed().versionOf(Removals.hash(normal));
      if (!Arrays.equals(normal, value) && period.includes(removal + 1)) {
        last = Math.max(last, removal);
      }
    }
    return last;
  }

  private static boolean isCondensed(Element element, AttributeType type, StampedValues set) {
    return condensedNormalForm(element.value(), type, set) > element.stamp().placeVersion();
  }

  /**
   * The rule by which a removal ends equal values, going by its time. Null if that is in doubt, or
   * if its own record names another.
   */
  static @Nullable RulePeriod ruleOf(Element element, AttributeType type, RemovalRules rules) {
    for (RulePeriod period : isRemoval(element) ? type.rulePeriods() : List.<RulePeriod>of()) {
      if (period.includes(element.stamp().timeMillis())
          && !rules.wasUnderAnother(element, period.rule())) {
        return period;
      }
    }
    return null;
  }

  /** A former name's value is gone only for that name's sake. */
  public static boolean isRemoval(Element element) {
    return !element.present() && !element.naming();
  }

  /** It knows only the built-in schema, and may be wrong in saying yes. */
  static boolean mayClash(StampedValues set) {
    if (Edit.perValue(set.name()) || set.isWhole()) {
      return false;
    }
    AttributeType type = Schema.standard().attr(set.name()).type();
    List<Element> elements = set.elements();
    if (type.rule() == MatchingRule.OCTET_STRING) {
      return false;
    } else if ((!type.known() || type.holdsNames()) && mayBeRemovedInAnotherForm(set)) {
      return true;
    } else if (set.condensed().size() > 0
        && (!type.known() || elements.stream().anyMatch(each -> isCondensed(each, type, set)))) {
      return true;
    }
    long[] hashes = new long[elements.size()];
    for (int i = 0; hashes.length > 1 && i < hashes.length; i++) {
      for (byte b : nearlyNormal(type, elements.get(i).value())) {
        if (b > 0 && Character.isLetterOrDigit(b)) {
          hashes[i] = hashes[i] * 1_000_003 + Character.toLowerCase(b);
        }
      }
    }
    Arrays.sort(hashes);
    for (int i = 1; i < hashes.length; i++) {
      if (hashes[i] == hashes[i - 1]) {
        return true;
      }
    }
    return false;
  }

  /** Whether a value named no entry when it was bound, and so lies below an ID. */
  public static boolean isWaiting(byte[] value) {
    int last = value.length;
    while (last > 0 && value[last - 1] != ',') {
      last--;
    }
    int end = Math.min(value.length, last + BOUND.length);
    return last > 0 && Arrays.equals(value, last, end, BOUND, 0, BOUND.length);
  }

  public static boolean isWaitingRemoval(Element element) {
    return isRemoval(element) && isWaiting(element.value());
  }

  /** Such a value may since have become another of the values. */
  private static boolean mayBeRemovedInAnotherForm(StampedValues set) {
    return (set.condensed().size() > 0 || set.elements().stream().anyMatch(Spellings::isRemoval))
        && set.elements().stream()
            .anyMatch(each -> isWaiting(each.value()) || RemovedValues.mayHaveMissed(set, each));
  }

  /** A form in which equal values differ at most in case, spaces and punctuation. */
  private static byte[] nearlyNormal(AttributeType type, byte[] value) {
    if (Arrays.mismatch(value, BOUND) == BOUND.length) {
      return value;
    }
    byte[] text = isPlain(value) ? value : normal(MatchingRule.CASE_IGNORE, value);
    boolean mayBeName = type.known() ? type.holdsNames() : holdsEqualsSign(value);
    if (mayBeName) {
      return normal(MatchingRule.DN, type.known() ? value : text);
    }
    return !type.known() || type.rule() == MatchingRule.TIME
        ? normal(MatchingRule.TIME, text)
        : text;
  }

  private static byte[] normal(MatchingRule rule, byte[] value) {
    return Objects.requireNonNullElse(rule.normalize(value), value);
  }

  private static boolean isPlain(byte[] value) {
    for (byte b : value) {
      if (b < 0) {
        return false;
      }
    }
    return true;
  }

  private static boolean holdsEqualsSign(byte[] value) {
    for (byte b : value) {
      if (b == '=') {
        return true;
      }
    }
    return false;
  }
}
