package dev.ratchet.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A search filter, compiled against a schema. Every leaf names exactly one attribute type and holds
 * normalised values, so that a planner can turn it straight into index keys.
 */
public sealed interface Filter {
  static Filter compile(com.unboundid.ldap.sdk.Filter filter, Schema schema) {
    return new FilterCompiler(schema).compile(filter);
  }

  /**
   * About how many bytes {@link #compile} will hold. That may be far more than the filter's own
   * size: a term is repeated for each subtype, or for every type if it names none.
   */
  static long compiledBytes(com.unboundid.ldap.sdk.Filter filter, Schema schema) {
    return new FilterCompiler(schema).weigh(filter);
  }

  /** A term on an unreadable attribute is UNDEFINED, so that negating it reveals nothing either. */
  Truth test(FilterTarget entry, Predicate<AttributeType> readable);

  default boolean matches(FilterTarget entry, Predicate<AttributeType> readable) {
    return test(entry, readable) == Truth.TRUE;
  }

  default boolean matches(FilterTarget entry) {
    return matches(entry, type -> true);
  }

  default Stream<Leaf> leaves() {
    return switch (this) {
      case Constant _ -> Stream.empty();
      case And and -> and.terms().stream().flatMap(Filter::leaves);
      case Or or -> or.terms().stream().flatMap(Filter::leaves);
      case Not not -> not.term().leaves();
      case Leaf leaf -> Stream.of(leaf);
    };
  }

  private static Truth combine(
      List<Filter> terms, Truth decisive, FilterTarget entry, Predicate<AttributeType> readable) {
    Truth result = decisive.negate();
    for (int i = 0; i < terms.size(); i++) {
      Truth truth = terms.get(i).test(entry, readable);
      if (truth == decisive) {
        return truth;
      }
      if (truth == Truth.UNDEFINED) {
        result = truth;
      }
    }
    return result;
  }

  record Constant(Truth truth) implements Filter {
    public static final Filter TRUE = new Constant(Truth.TRUE);
    public static final Filter FALSE = new Constant(Truth.FALSE);
    public static final Filter UNDEFINED = new Constant(Truth.UNDEFINED);

    @Override
    public Truth test(FilterTarget entry, Predicate<AttributeType> readable) {
      return truth;
    }
  }

  record And(List<Filter> terms) implements Filter {
    @Override
    public Truth test(FilterTarget entry, Predicate<AttributeType> readable) {
      return combine(terms, Truth.FALSE, entry, readable);
    }
  }

  /** {@code checks} means the same as {@code terms}, and is quicker to test. */
  record Or(List<Filter> terms, List<Filter> checks) implements Filter {
    public Or(List<Filter> terms) {
      this(terms, ValueSet.merge(terms));
    }

    @Override
    public Truth test(FilterTarget entry, Predicate<AttributeType> readable) {
      Truth truth = combine(checks, Truth.TRUE, entry, readable);
      return truth == Truth.FALSE && entry.withholds(this) ? Truth.UNDEFINED : truth;
    }
  }

  record Not(Filter term) implements Filter {
    @Override
    public Truth test(FilterTarget entry, Predicate<AttributeType> readable) {
      return term.test(entry.negated(), readable).negate();
    }
  }

  /** A term on one attribute. */
  sealed interface Leaf extends Filter {
    Attr attr();

    boolean holds(FilterTarget entry);

    @Override
    default Truth test(FilterTarget entry, Predicate<AttributeType> readable) {
      return readable.test(attr().type()) && !entry.withholds(this)
          ? Truth.of(holds(entry))
          : Truth.UNDEFINED;
    }
  }

  record Present(Attr attr) implements Leaf {
    @Override
    public boolean holds(FilterTarget entry) {
      return entry.has(attr);
    }
  }

  /** Equality by the type's own rule; {@code dn} is set if the type's values are names. */
  record Equal(Attr attr, byte[] value, byte[] normalized, @Nullable Dn dn)
      implements Leaf, ValueTest {
    public static Equal of(Attr attr, Dn dn) {
      return new Equal(attr, dn.toString().getBytes(UTF_8), dn.normalized().getBytes(UTF_8), dn);
    }

    @Override
    public boolean holds(FilterTarget entry) {
      return entry.hasValue(this);
    }

    @Override
    public boolean test(byte[] buffer, int offset, int length) {
      return Arrays.equals(buffer, offset, offset + length, value, 0, value.length)
          || Arrays.equals(attr.type().rule().prepare(buffer, offset, length), normalized);
    }
  }

  /** At least ({@code greater}) or at most the value, in unsigned order of normalised bytes. */
  record Range(Attr attr, boolean greater, byte[] normalized) implements Leaf, ValueTest {
    @Override
    public boolean holds(FilterTarget entry) {
      return entry.anyValue(attr, this);
    }

    @Override
    public boolean test(byte[] buffer, int offset, int length) {
      byte[] value = attr.type().rule().prepare(buffer, offset, length);
      if (value == null) {
        return false;
      }
      int order = Arrays.compareUnsigned(value, normalized);
      return greater ? order >= 0 : order <= 0;
    }
  }

  /** Each part occurs, in order, in the value as the rule prepares it. */
  record Substring(
      Attr attr,
      MatchingRule rule,
      byte @Nullable [] initial,
      List<byte[]> any,
      byte @Nullable [] last)
      implements Leaf, ValueTest {
    static Substring of(
        Attr attr,
        MatchingRule rule,
        byte @Nullable [] initial,
        List<byte[]> any,
        byte @Nullable [] last) {
      List<byte[]> prepared = new ArrayList<>(any.size());
      for (byte[] part : any) {
        prepared.add(rule.preparePart(part, false, false));
      }
      return new Substring(
          attr,
          rule,
          initial == null ? null : rule.preparePart(initial, true, false),
          prepared,
          last == null ? null : rule.preparePart(last, false, true));
    }

    @Override
    public boolean holds(FilterTarget entry) {
      return entry.anyValue(attr, this);
    }

    @Override
    public boolean test(byte[] buffer, int offset, int length) {
      return rule.prepare(buffer, offset, length) instanceof byte[] value && testPrepared(value);
    }

    /** Preparing a value twice can change it again. */
    public boolean testPrepared(byte[] value) {
      int from = initial == null ? 0 : initial.length;
      int to = value.length - (last == null ? 0 : last.length);
      if (from > to
          || (initial != null && !occursAt(value, 0, initial))
          || (last != null && !occursAt(value, to, last))) {
        return false;
      }
      for (byte[] part : any) {
        while (from + part.length <= to && !occursAt(value, from, part)) {
          from++;
        }
        from += part.length;
        if (from > to) {
          return false;
        }
      }
      return true;
    }

    private static boolean occursAt(byte[] value, int at, byte[] part) {
      return Arrays.equals(value, at, at + part.length, part, 0, part.length);
    }
  }

  /** Active Directory's in-chain rule, for nested groups. */
  record InChain(Attr attr, Dn dn) implements Leaf {
    public static final String OID = "1.2.840.113556.1.4.1941";

    @Override
    public boolean holds(FilterTarget entry) {
      return entry.inChain(attr, dn);
    }
  }

  /** A match that no index can answer: by another rule, or ({@code inDn}) on the entry's name. */
  record Extensible(Attr attr, ValueTest valueTest, boolean inDn) implements Leaf {
    /** Like an OR, it can stand for many values, and holds by any that is not withheld. */
    @Override
    public Truth test(FilterTarget entry, Predicate<AttributeType> readable) {
      if (!readable.test(attr.type())) {
        return Truth.UNDEFINED;
      }
      boolean holds = holds(entry);
      return !holds && entry.withholds(this) ? Truth.UNDEFINED : Truth.of(holds);
    }

    @Override
    public boolean holds(FilterTarget entry) {
      if (!inDn) {
        return entry.anyValue(attr, valueTest);
      }
      for (Rdn rdn : entry.dn().rdns()) {
        for (Rdn.Ava ava : rdn.avas()) {
          if (ava.type().equals(attr.type()) && valueTest.test(ava.value())) {
            return true;
          }
        }
      }
      return false;
    }
  }
}
