package dev.ratchet.ldap.results;

import dev.ratchet.ldap.message.RepeatedField;
import dev.ratchet.ldap.wire.BerReader;
import dev.ratchet.ldap.wire.Tag;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import dev.ratchet.schema.View;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The attributes that a search asks for. An application sends the same list with every search, so
 * selections are cached by their bytes and shared between threads.
 */
public final class Selection {

  private static final int BUILT_IN_TYPES = 512;
  private static final byte YES = 1;
  private static final byte NO = 2;

  private static final RepeatedField<Selection> KNOWN = new RepeatedField<>(2 << 10);

  private final Schema schema;
  private final byte[] encoded;
  private final boolean allUser;
  private final boolean allOperational;
  private final Attr[] named;
  private final List<Attr> views;
  private final Map<Attr, List<ValueRange>> ranges;
  private final boolean countsChildren;
  private final boolean showsOtherMembers;
  private final Set<AttributeType> onlyByName;

  /** A race only repeats work. */
  private final byte[] verdicts = new byte[BUILT_IN_TYPES];

  private Selection(Schema schema, byte[] encoded) {
    this(schema, encoded, Set.of());
  }

  private Selection(Schema schema, byte[] encoded, Set<AttributeType> onlyByName) {
    this.onlyByName = onlyByName;
    boolean user = encoded.length == 0;
    boolean plus = false;
    Set<Attr> attrs = new LinkedHashSet<>();
    List<ValueRange> asked = new ArrayList<>();
    for (BerReader in = new BerReader(encoded); in.hasMore(); ) {
      String name = in.text(Tag.OCTETS);
      switch (name) {
        case "*" -> user = true;
        case "+" -> plus = true;
        case "1.1" -> {}
        default -> {
          if (ValueRange.parse(name, schema) instanceof ValueRange range) {
            asked.add(range);
          } else {
            attrs.add(schema.attr(name));
          }
        }
      }
    }
    this.schema = schema;
    this.encoded = encoded;
    this.ranges = ValueRange.joined(asked);
    this.allUser = user;
    this.allOperational = plus;
    this.named = attrs.toArray(new Attr[0]);
    this.views =
        attrs.stream()
            .filter(attr -> attr.type().view() != null)
            .map(attr -> attr.isBinary() ? attr.inOtherEncoding() : attr)
            .filter(attr -> !attr.hasOptions())
            .distinct()
            .toList();
    this.showsOtherMembers =
        user || plus || !ranges.isEmpty() || attrs.stream().anyMatch(OtherMembers::showIn);
    this.countsChildren = attrs.contains(Types.NUM_SUBORDINATES.attr());
  }

  /** Reads the content of an AttributeSelection. */
  public static Selection of(BerReader list, Schema schema) {
    Selection known = KNOWN.get(list);
    return known != null && known.schema == schema
        ? known
        : KNOWN.put(list, new Selection(schema, list.rest()));
  }

  /** The same, except that "+" leaves these out. */
  public Selection onlyByName(Set<AttributeType> types) {
    return new Selection(schema, encoded, types);
  }

  /** For an attribute that the schema lacks. */
  public boolean selectsAsOperational(Attr attr) {
    return allOperational || Arrays.stream(named).anyMatch(each -> each.key().equals(attr.key()));
  }

  /** Whether it names the operational attribute, and does not ask for all of them. */
  public boolean singlesOut(String attribute) {
    return !allOperational
        && Arrays.stream(named).anyMatch(each -> each.key().equalsIgnoreCase(attribute));
  }

  /** Whether it names the attribute with the option {@code ;binary}. */
  boolean asksForBinary(Attr stored) {
    for (Attr attr : named) {
      if (attr.isBinary() && attr.selects(stored)) {
        return true;
      }
    }
    return false;
  }

  /** The {@link View views} that it names. */
  List<Attr> views() {
    return views;
  }

  Map<Attr, List<ValueRange>> ranges() {
    return ranges;
  }

  /** Whether it selects the type, or names a view of it. */
  public boolean draws(AttributeType type) {
    return selects(type.attr())
        || views.stream()
            .anyMatch(
                attr -> attr.view() instanceof View view && view.sources().anyMatch(type::equals));
  }

  /** Whether it names numSubordinates. */
  boolean countsChildren() {
    return countsChildren;
  }

  /** See {@link OtherMembers}. */
  public boolean showsOtherMembers() {
    return showsOtherMembers;
  }

  public int fingerprint() {
    return Arrays.hashCode(encoded);
  }

  public boolean selects(Attr stored) {
    int id = stored.type().id();
    if (id < 0 || stored.hasOptions()) {
      return decide(stored);
    }
    byte verdict = verdicts[id];
    if (verdict == 0) {
      verdict = decide(stored) ? YES : NO;
      verdicts[id] = verdict;
    }
    return verdict == YES;
  }

  private boolean decide(Attr stored) {
    if (stored.type().operational()
        ? allOperational && !onlyByName.contains(stored.type())
        : allUser) {
      return true;
    }
    for (Attr attr : named) {
      if (attr.selects(stored)) {
        return true;
      }
    }
    return false;
  }
}
