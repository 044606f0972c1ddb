package dev.ratchet.ldap.connection;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.dynamic.DynamicGroup;
import dev.ratchet.directory.entry.UidValue;
import dev.ratchet.ldap.message.Filters;
import dev.ratchet.ldap.message.LdapRequest;
import dev.ratchet.ldap.message.PasswordChange;
import dev.ratchet.ldap.message.RequestKind;
import dev.ratchet.ldap.wire.BerException;
import dev.ratchet.ldap.wire.BerReader;
import dev.ratchet.ldap.wire.Tag;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Rdn;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import dev.ratchet.security.signin.AccountName;
import dev.ratchet.state.change.MemberKind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The names that an update writes or mentions, which decide what it must stay in order with. */
final class Footprint {
  // More would take too long on a network thread.
  private static final int MAX_ATTRIBUTES = 256;
  private static final int MAX_MENTIONED_BYTES = 16 << 10;

  private static final Footprint EVERYTHING = new Footprint(Dn.ROOT, Dn.ROOT, true);

  /** The entry's name before and after the update. */
  private final Dn from;

  private final Dn to;
  private final boolean changesNames;

  /** The names among its values, such as members, and all their ancestors. */
  private final Set<Dn> mentioned = new HashSet<>();

  private final List<AttributeType> written = new ArrayList<>();
  private int mentionedBytes;
  private boolean writesPassword;

  /** Whether it may change who is in a group, and so any account's password policy. */
  private boolean regroups;

  private Footprint(Dn from, Dn to, boolean changesNames) {
    this.from = from;
    this.to = to;
    this.changesNames = changesNames;
    regroups = changesNames;
  }

  /** The schema and the configuration bear on every update. So does one that cannot be read. */
  static Footprint of(LdapRequest request, Directory directory) {
    try {
      Footprint footprint = read(request, directory.schema());
      return footprint.from.isWithin(directory.base()) && !assertsNames(request, directory.schema())
          ? footprint
          : EVERYTHING;
    } catch (LDAPException | BerException refusedLater) {
      return EVERYTHING;
    }
  }

  /** What {@code manager} or {@code memberOf} shows depends on updates of any other entry. */
  private static boolean assertsNames(LdapRequest request, Schema schema) throws LDAPException {
    var assertion = Filters.assertion(request);
    return assertion != null
        && Filter.compile(assertion, schema)
            .leaves()
            .map(leaf -> leaf.attr().type())
            .anyMatch(type -> type.holdsNames() || type.equals(DynamicGroup.URL.type()));
  }

  static Footprint read(LdapRequest request, Schema schema) throws LDAPException {
    BerReader in = request.body();
    return switch (request.operation) {
      case ADD, MODIFY -> {
        Dn dn = Dn.parse(in.text(Tag.OCTETS));
        boolean add = request.operation == RequestKind.ADD;
        yield new Footprint(dn, dn, add).withAttributes(in.enter(Tag.SEQUENCE), schema);
      }
      case DELETE -> {
        Dn dn = Dn.parse(new String(in.array(), in.position(), in.remaining(), UTF_8));
        yield new Footprint(dn, dn, true);
      }
      case RENAME -> {
        Dn dn = Dn.parse(in.text(Tag.OCTETS));
        Rdn rdn = Rdn.parse(in.text(Tag.OCTETS));
        in.bool(Tag.BOOLEAN);
        Dn parent = in.peek() == Tag.field(0) ? Dn.parse(in.text(Tag.field(0))) : dn.parent();
        yield new Footprint(dn, parent.child(rdn), true);
      }
      case EXTENDED -> {
        String user = PasswordChange.of(request).user();
        Dn dn = user == null ? Dn.ROOT : Dn.parse(AccountName.withoutDnPrefix(user));
        Footprint footprint = new Footprint(dn, dn, false);
        footprint.writesPassword = true;
        yield footprint;
      }
      case BIND, SEARCH, COMPARE -> throw new IllegalArgumentException("not an update");
    };
  }

  /** Whether the order of the two can matter. */
  boolean overlaps(Footprint other) {
    return other.touches(from)
        || (changesNames && (other.touches(to) || other.mentions(this)))
        || (other.changesNames && mentions(other))
        || choosesPolicyOf(other)
        || other.choosesPolicyOf(this);
  }

  private boolean choosesPolicyOf(Footprint other) {
    return regroups && other.writesPassword && !other.changesNames;
  }

  /**
   * Whether it may start once {@code earlier} is stamped, and need not wait until that is saved. A
   * write is checked against the modifies before it, but looks up names and passwords as shown.
   */
  boolean mayFollowStampOf(Footprint earlier) {
    return !earlier.changesNames && !earlier.writesPassword && !writesPassword && !from.isRoot();
  }

  /** Whether it may have a {@link UniqueFootprint}. */
  boolean bearsOn(Set<AttributeType> unique) {
    return changesNames || written.stream().anyMatch(type -> UniqueFootprint.bearsOn(type, unique));
  }

  private boolean touches(Dn dn) {
    return inLine(from, dn) || (changesNames && inLine(to, dn));
  }

  private static boolean inLine(Dn first, Dn second) {
    return first.size() < second.size() ? second.isWithin(first) : first.isWithin(second);
  }

  private boolean mentions(Footprint other) {
    return mentionedBytes > MAX_MENTIONED_BYTES
        || (mentionedBytes > 0 && (mentioned.contains(other.from) || mentioned.contains(other.to)));
  }

  private Footprint withAttributes(BerReader list, Schema schema) {
    regroups = false;
    for (int count = 0; list.hasMore(); count++) {
      if (count == MAX_ATTRIBUTES) {
        return EVERYTHING;
      }
      BerReader attribute = list.enter(Tag.SEQUENCE);
      if (!changesNames) {
        attribute.integer(Tag.ENUMERATED);
        attribute = attribute.enter(Tag.SEQUENCE);
      }
      AttributeType type = schema.attr(attribute.text(Tag.OCTETS)).type();
      if (type.equals(Types.MEMBER_END)) {
        // Its check looks up a name and a membership as they are shown.
        return EVERYTHING;
      } else if (type.equals(DynamicGroup.URL.type())) {
        // Its names are bound to entries, and finding them would take too long here.
        return EVERYTHING;
      }
      written.add(type);
      writesPassword |= type.isPassword();
      regroups |= MemberKind.of(type.name()) != null;
      if (type.holdsNames()) {
        mention(MemberKind.of(type.name()), attribute.enter(Tag.SET));
      }
    }
    return this;
  }

  private void mention(@Nullable MemberKind kind, BerReader values) {
    mentionedBytes += values.remaining();
    while (mentionedBytes <= MAX_MENTIONED_BYTES && values.hasMore()) {
      byte[] value = values.text(Tag.OCTETS).getBytes(UTF_8);
      Dn dn = Dn.parseOrNull(kind == null ? value : UidValue.nameIn(kind, value));
      while (dn != null && mentioned.add(dn)) {
        dn = dn.parent();
      }
    }
  }
}
