package dev.ratchet.ldap.message;

import com.unboundid.ldap.sdk.Attribute;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.ldap.wire.BerException;
import dev.ratchet.ldap.wire.BerReader;
import dev.ratchet.ldap.wire.Tag;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Schema;
import dev.ratchet.write.request.ParsedWrite;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Reads the four updates. The SDK's decoders refuse the unknown fields that RFC 4511 allows. */
public final class Updates {
  private Updates() {}

  public static ParsedWrite read(LdapRequest request, Schema schema) throws LDAPException {
    try {
      BerReader in = request.body();
      return switch (request.operation) {
        case ADD -> ParsedWrite.add(in.text(Tag.OCTETS), attributes(in), schema);
        case MODIFY -> ParsedWrite.modify(in.text(Tag.OCTETS), modifications(in), schema);
        case RENAME ->
            ParsedWrite.rename(
                in.text(Tag.OCTETS),
                in.text(Tag.OCTETS),
                in.bool(Tag.BOOLEAN),
                in.optionalText(Tag.field(0)));
        case DELETE -> ParsedWrite.delete(request.target());
        case BIND, SEARCH, COMPARE, EXTENDED -> throw new IllegalStateException("not an update");
      };
    } catch (BerException e) {
      throw malformed(e);
    }
  }

  /** Whether the update has a value of such an attribute. No value but a name is decoded. */
  public static boolean carries(LdapRequest request, Schema schema, Predicate<AttributeType> wanted)
      throws LDAPException {
    try {
      if (request.operation == RequestKind.DELETE) {
        return false;
      }
      BerReader in = request.body();
      Stream<String> inName = typesIn(in.text(Tag.OCTETS));
      Stream<String> others =
          request.operation == RequestKind.RENAME
              ? typesIn(in.text(Tag.OCTETS))
              : typesWithValues(in, request.operation == RequestKind.MODIFY);
      return Stream.concat(inName, others).map(name -> schema.attr(name).type()).anyMatch(wanted);
    } catch (BerException e) {
      throw malformed(e);
    }
  }

  private static Stream<String> typesIn(String name) {
    return Dn.parseOrNull(name) instanceof Dn dn && !dn.isRoot()
        ? dn.rdn().avas().stream().map(ava -> ava.type().name())
        : Stream.empty();
  }

  private static Stream<String> typesWithValues(BerReader body, boolean modifications) {
    Stream.Builder<String> types = Stream.builder();
    for (BerReader list = body.enter(Tag.SEQUENCE); list.hasMore(); ) {
      BerReader in = list.enter(Tag.SEQUENCE);
      if (modifications) {
        var _ = in.integer(Tag.ENUMERATED);
        in = in.enter(Tag.SEQUENCE);
      }
      String type = in.text(Tag.OCTETS);
      if (in.enter(Tag.SET).hasMore()) {
        types.add(type);
      }
    }
    return types.build();
  }

  /** The name of the entry that the update is for, as it was sent. */
  public static String target(LdapRequest request) throws LDAPException {
    try {
      return request.target();
    } catch (BerException e) {
      throw malformed(e);
    }
  }

  private static LDAPException malformed(BerException cause) {
    return new LDAPException(
        ResultCode.PROTOCOL_ERROR, "malformed request: " + cause.getMessage(), cause);
  }

  private static List<Attribute> attributes(BerReader body) {
    List<Attribute> attributes = new ArrayList<>();
    for (BerReader list = body.enter(Tag.SEQUENCE); list.hasMore(); ) {
      BerReader in = list.enter(Tag.SEQUENCE);
      attributes.add(new Attribute(in.text(Tag.OCTETS), values(in)));
    }
    return attributes;
  }

  private static List<Modification> modifications(BerReader body) {
    List<Modification> modifications = new ArrayList<>();
    for (BerReader list = body.enter(Tag.SEQUENCE); list.hasMore(); ) {
      BerReader change = list.enter(Tag.SEQUENCE);
      int number = change.integer(Tag.ENUMERATED);
      // The SDK would remember each unknown number for good.
      ModificationType type = ModificationType.definedValueOf(number);
      if (type == null) {
        throw new BerException("unknown kind of modification");
      }
      BerReader in = change.enter(Tag.SEQUENCE);
      modifications.add(new Modification(type, in.text(Tag.OCTETS), values(in)));
    }
    return modifications;
  }

  private static byte[][] values(BerReader attribute) {
    List<byte[]> values = new ArrayList<>();
    for (BerReader set = attribute.enter(Tag.SET); set.hasMore(); ) {
      values.add(set.octets(Tag.OCTETS));
    }
    return values.toArray(new byte[0][]);
  }
}
