package dev.ratchet.schema;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Loads the built-in tables. This runs at every start, so it uses no regex, lambda or resource. */
final class StandardSchema {
  static final String RATCHET_ARC = "2.25.258854369757153658730409660556979111903.";

  static final List<AttributeType> TYPES = new ArrayList<>();
  static final List<ObjectClass> CLASSES = new ArrayList<>();
  static final Map<String, AttributeType> TYPES_BY_NAME = new HashMap<>(2048);
  static final Map<String, ObjectClass> CLASSES_BY_NAME = new HashMap<>(512);

  static {
    for (String line : StandardTypes.TABLE.split("\n", 0)) {
      AttributeType type = readType(line.split(" ", 0), TYPES.size(), 0);
      TYPES.add(type);
      index(TYPES_BY_NAME, type.oid(), type.names(), type);
    }
    for (String line : StandardClasses.TABLE.split("\n", 0)) {
      ObjectClass objectClass = readClass(line.split(" ", 0));
      CLASSES.add(objectClass);
      index(CLASSES_BY_NAME, objectClass.oid(), objectClass.names(), objectClass);
    }
  }

  private StandardSchema() {}

  /** Names are entered as they are spelled too, so that the usual look-up folds no case. */
  static <T> void index(Map<String, T> byName, String oid, List<String> names, T element) {
    byName.put(StringPrep.key(oid), element);
    for (String name : names) {
      byName.put(name, element);
      byName.put(StringPrep.key(name), element);
    }
  }

  static <T> @Nullable T find(Map<String, T> byName, String name) {
    T element = byName.get(name);
    return element != null ? element : byName.get(StringPrep.key(name));
  }

  static @Nullable AttributeType type(String name) {
    return find(TYPES_BY_NAME, name);
  }

  static AttributeType require(String name) {
    return Objects.requireNonNull(type(name), name);
  }

  static ObjectClass requireClass(String name) {
    return Objects.requireNonNull(CLASSES_BY_NAME.get(name), name);
  }

  /** Replaces a built-in class's OID by its lower-case name. */
  static byte[] classKey(byte[] folded) {
    ObjectClass objectClass =
        folded.length > 0 && StringPrep.isDigit(folded[0])
            ? CLASSES_BY_NAME.get(new String(folded, ISO_8859_1))
            : null;
    return objectClass == null ? folded : StringPrep.key(objectClass.name()).getBytes(ISO_8859_1);
  }

  /** Expands the letter with which the tables shorten a common arc. */
  static String oid(String shortened) {
    String rest = shortened.substring(1);
    return switch (shortened.charAt(0)) {
      case 'X' -> "2.5.4.".concat(rest); // X.520, RFC 4519
      case 'C' -> "0.9.2342.19200300.100.1.".concat(rest); // COSINE, RFC 4524
      case 'N' -> "2.16.840.1.113730.".concat(rest); // RFC 2798
      case 'P' -> "1.3.6.1.1.1.".concat(rest); // RFC 2307 and 2307bis
      case 'W' -> "1.3.6.1.4.1.42.2.27.8.".concat(rest); // the password policy draft
      case 'M' -> "1.2.840.113556.1.".concat(rest); // Active Directory
      case 'R' -> RATCHET_ARC.concat(rest);
      default -> shortened;
    };
  }

  static AttributeType readType(String[] fields, int id, int givenFlags) {
    List<String> names = List.of(fields[0].split(",", 0));
    if (fields[2].startsWith("^")) {
      AttributeType supertype = require(fields[2].substring(1));
      return new AttributeType(
          id,
          oid(fields[1]),
          names,
          supertype,
          supertype.syntax(),
          supertype.equality(),
          supertype.flags(),
          0,
          List.of());
    }
    Syntax syntax = Syntax.valueOf(fields[2]);
    MatchingRule rule =
        switch (fields[3]) {
          case "-" -> null;
          case "=" -> MatchingRule.usualFor(syntax);
          default -> MatchingRule.valueOf(fields[3]);
        };
    int flags = givenFlags;
    for (int i = 0; fields.length > 4 && i < fields[4].length(); i++) {
      flags |=
          switch (fields[4].charAt(i)) {
            case '1' -> AttributeType.SINGLE;
            case '*' -> AttributeType.SUBSTRINGS;
            case 'o' -> AttributeType.ORDERED;
            case '+' -> AttributeType.OPERATIONAL;
            case 'r' -> AttributeType.READ_ONLY;
            case 'd' -> AttributeType.DATED_NAMES;
            default -> throw new IllegalStateException(fields[4]);
          };
    }
    return new AttributeType(id, oid(fields[1]), names, null, syntax, rule, flags, 0, List.of());
  }

  static ObjectClass readClass(String[] fields) {
    return new ObjectClass(
        oid(fields[1]),
        List.of(fields[0]),
        fields[2].equals("-") ? List.of() : List.of(requireClass(fields[2])),
        ObjectClass.Kind.valueOf(fields[3]),
        readList(fields[4]),
        readList(fields[5]),
        fields[5].equals("*"));
  }

  private static List<AttributeType> readList(String field) {
    List<AttributeType> types = new ArrayList<>();
    if (field.length() > 1 || StringPrep.isLetter(field.charAt(0))) {
      for (String name : field.split(",", 0)) {
        types.add(require(name));
      }
    }
    return types;
  }
}
