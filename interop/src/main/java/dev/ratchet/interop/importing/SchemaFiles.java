package dev.ratchet.interop.importing;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.schema.AttributeTypeDefinition;
import com.unboundid.ldap.sdk.schema.ObjectClassDefinition;
import dev.ratchet.interop.foreign.OldAccessLines;
import dev.ratchet.interop.importing.SchemaDirectives.Directive;
import dev.ratchet.interop.ldif.BlockReader;
import dev.ratchet.interop.ldif.FileStart;
import dev.ratchet.interop.ldif.Findings;
import dev.ratchet.interop.ldif.LdifException;
import dev.ratchet.interop.ldif.LdifParser;
import dev.ratchet.interop.ldif.LdifRecord;
import dev.ratchet.interop.ldif.LdifRecord.Field;
import dev.ratchet.schema.Definitions;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.SchemaViolation;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Gathers definitions from OpenLDAP {@code .schema} files and from schema LDIF ({@code cn=schema}
 * or OpenLDAP's {@code cn=config} form). Whatever it does not take as written, it reports.
 */
public final class SchemaFiles {
  private static final Pattern LDIF_START =
      Pattern.compile("^\\uFEFF?dn:", Pattern.MULTILINE | Pattern.CASE_INSENSITIVE);
  private static final Pattern ORDER_PREFIX = Pattern.compile("^\\{\\d+}");
  private static final Pattern HEAD =
      Pattern.compile("\\( ?(\\S+) NAME ?('[^']*'|\\([^)]*\\))", Pattern.CASE_INSENSITIVE);
  private static final Pattern SKIPPED =
      Pattern.compile("(ldapsyntax|ditcontentrule|ditstructurerule|nameform)e?s?");

  /**
   * A definition, and where it was read.
   *
   * @param partial whether it may build on definitions that came with the old server
   */
  private record Given(String text, String place, boolean partial) {}

  private final DefinitionText texts = new DefinitionText();
  private final OldAccessLines access = new OldAccessLines();
  private final BuiltInRepeats repeats = new BuiltInRepeats();

  // By their first names in lower case, since a later definition replaces an earlier one.
  private final Map<String, Given> attributeTypes = new LinkedHashMap<>();
  private final Map<String, Given> objectClasses = new LinkedHashMap<>();

  private final Set<String> replaced = new TreeSet<>();
  private final Set<String> skipped = new TreeSet<>();
  private final Set<String> undefined = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);

  /** Later files may use the macros of earlier ones. */
  public static SchemaFiles read(List<Path> files) throws IOException {
    SchemaFiles result = new SchemaFiles();
    for (Path file : files) {
      Importer.checkReadable(file);
      try {
        result.readFile(file);
      } catch (LdifException e) {
        throw new IOException(file + ", " + e.getMessage(), e);
      }
    }
    return result;
  }

  public List<String> attributeTypes() {
    return attributeTypes.values().stream().map(Given::text).toList();
  }

  public List<String> objectClasses() {
    return objectClasses.values().stream().map(Given::text).toList();
  }

  /** {@code base} with these definitions. Throws at the first that is faulty, naming its place. */
  public Schema addTo(Schema base) throws IOException {
    Schema schema =
        withStandIns(RareCoreDefinitions.supply(base.with(attributeTypes(), objectClasses())));
    for (Map<String, Given> definitions : List.of(attributeTypes, objectClasses)) {
      for (Given given : definitions.values()) {
        if (schema.rejected().get(given.text) instanceof SchemaViolation fault) {
          throw new IOException(given.place + ": " + Findings.printable(fault.message()));
        }
      }
    }
    return schema;
  }

  /** Those of a file that holds all of OpenLDAP's cn=config. */
  OldAccessLines access() {
    return access;
  }

  /** Call it after {@link #addTo}. */
  List<String> report() {
    List<String> lines = new ArrayList<>(repeats.report());
    Map<String, Set<String>> lists = new LinkedHashMap<>();
    lists.put("took the later of two definitions of: ", replaced);
    lists.put(
        "made stand-ins for what your definitions build on, and no file defines: ", undefined);
    lists.put("skipped these kinds of definition, which Ratchet does not enforce: ", skipped);
    lists.forEach((finding, names) -> {
      if (!names.isEmpty()) {
        lines.add(finding + String.join(", ", names));
      }
    });
    return lines.stream().map(Findings::printable).toList();
  }

  private Schema withStandIns(Schema schema) {
    List<String> types = new ArrayList<>();
    List<String> classes = new ArrayList<>();
    for (Map<String, Given> definitions : List.of(attributeTypes, objectClasses)) {
      for (Given given : definitions.values()) {
        if (given.partial && schema.rejected().containsKey(given.text)) {
          addReferences(given.text, definitions.equals(attributeTypes), types, classes);
        }
      }
    }
    types.removeIf(name -> schema.type(name).known() || isClaimed(attributeTypes, name));
    classes.removeIf(name -> schema.objectClass(name) != null || isClaimed(objectClasses, name));
    undefined.addAll(types);
    undefined.addAll(classes);
    return types.isEmpty() && classes.isEmpty()
        ? schema
        : schema.with(
            types.stream().map(Definitions::standInType).toList(),
            classes.stream().map(Definitions::standInClass).toList());
  }

  private static boolean isClaimed(Map<String, Given> definitions, String name) {
    return !Schema.isValidName(name) || definitions.containsKey(name.toLowerCase(Locale.ROOT));
  }

  private static void addReferences(
      String text, boolean isType, List<String> types, List<String> classes) {
    try {
      if (isType) {
        Stream.ofNullable(new AttributeTypeDefinition(text).getSuperiorType()).forEach(types::add);
      } else {
        ObjectClassDefinition definition = new ObjectClassDefinition(text);
        classes.addAll(List.of(definition.getSuperiorClasses()));
        types.addAll(List.of(definition.getRequiredAttributes()));
        types.addAll(List.of(definition.getOptionalAttributes()));
      }
    } catch (LDAPException malformed) {
      // It stays rejected, with that fault.
    }
  }

  private void readFile(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    FileStart.check(bytes, bytes.length);
    String text = new String(bytes, StandardCharsets.UTF_8);
    boolean isSchema = false;
    if (LDIF_START.matcher(text).find()) {
      LdifParser parser = new LdifParser(new BlockReader.Block(bytes, bytes.length, 1));
      for (LdifRecord record = parser.next(); record != null; record = parser.next()) {
        access.offer(file, record);
        isSchema |= readRecord(file, record) || record.dn().equals(Schema.ENTRY);
      }
    } else {
      for (Directive directive : SchemaDirectives.of(text)) {
        isSchema = define(file, directive.line(), directive.keyword(), directive.text(), false);
        if (!isSchema) {
          throw new LdifException(
              directive.line(),
              "expected attributetype, objectclass or objectidentifier; the file must be UTF-8, and continued lines must be indented");
        }
      }
    }
    if (!isSchema) {
      throw new IOException(file + " defines no attribute type, object class or OID macro");
    }
  }

  /** Says whether the record holds any definition. */
  boolean readRecord(Path file, LdifRecord record) throws LdifException {
    boolean any = false;
    for (Field field : record.fields()) {
      if (field.is("delete")) {
        throw new LdifException(field.line(), "a schema file can only add definitions");
      }
      String keyword = field.name().toLowerCase(Locale.ROOT).replaceFirst("^olc", "");
      String text = ORDER_PREFIX.matcher(field.text()).replaceFirst("");
      // A record's own objectClass lines are not definitions.
      any |=
          !field.is("objectClass")
              && define(file, field.line(), keyword, text, record.dn().equals(Schema.ENTRY));
    }
    return any;
  }

  private boolean define(Path file, long line, String keyword, String value, boolean partial)
      throws LdifException {
    String place = file + ", line " + line;
    try {
      switch (keyword) {
        case "objectidentifier" -> texts.defineMacro(value, line);
        case "attributeoptions" ->
            Stream.of(value.strip().split("\\s+", 0))
                .filter(option -> Schema.isValidName(option) && !option.equals("lang-"))
                .forEach(
                    option -> keepType(new Given(Definitions.standInOption(option), place, false)));
        case "attributetype", "attributetypes" ->
            defineType(new Given(texts.standardForm(value, line), place, partial));
        case "objectclass", "objectclasses" ->
            defineClass(new Given(texts.standardForm(value, line), place, partial));
        default -> {
          boolean known = SKIPPED.matcher(keyword).matches();
          skipped.addAll(known ? List.of(keyword) : List.of());
          return known;
        }
      }
    } catch (LDAPException malformed) {
      throw new LdifException(line, Findings.printable(String.valueOf(malformed.getMessage())));
    }
    return true;
  }

  private void defineType(Given given) throws LDAPException {
    String name = names(given.text).getFirst();
    if (Schema.standard().type(name).known()) {
      repeats.compareType(name, given.text);
    } else {
      keepType(given);
    }
  }

  private void keepType(Given given) {
    keep(attributeTypes, given, name -> Schema.standard().type(name).known());
  }

  private void defineClass(Given given) throws LDAPException {
    String name = names(given.text).getFirst();
    if (Schema.standard().objectClass(name) == null) {
      keep(objectClasses, given, each -> Schema.standard().objectClass(each) != null);
    } else if (Definitions.isWidening(given.text)) {
      objectClasses.put(given.text, given);
    } else if (repeats.compareClass(name, given.text) instanceof String widening) {
      objectClasses.put(widening, new Given(widening, given.place, true));
    }
  }

  /** A definition with no name goes by its OID. */
  private static List<String> names(String definition) {
    Matcher head = HEAD.matcher(definition);
    return head.lookingAt()
        ? List.of(head.group(2).replaceAll("[()']", " ").strip().split(" +", 0))
        : List.of(Definitions.oid(definition));
  }

  /** Takes from the definition any alias or OID that is built in. */
  private void keep(Map<String, Given> kept, Given given, Predicate<String> builtIn) {
    List<String> names = names(given.text);
    String oid = Definitions.oid(given.text);
    List<String> taken = Stream.concat(names.stream(), Stream.of(oid)).filter(builtIn).toList();
    Matcher head = HEAD.matcher(given.text);
    String text = given.text;
    if (!taken.isEmpty() && head.lookingAt()) {
      repeats.noteLostNames(names.getFirst(), taken);
      text =
          "( %s NAME ( '%s' )%s"
              .formatted(
                  builtIn.test(oid) ? names.getFirst() + "-oid" : oid,
                  names.stream().filter(builtIn.negate()).collect(Collectors.joining("' '")),
                  text.substring(head.end()));
    }
    String key = names.getFirst().toLowerCase(Locale.ROOT);
    Given earlier = kept.get(key);
    if (earlier == null || !Definitions.isStandIn(text)) {
      kept.put(key, new Given(text, given.place, given.partial));
      if (earlier != null && !earlier.text.equals(text) && !Definitions.isStandIn(earlier.text)) {
        replaced.add(names.getFirst());
      }
    }
  }
}
