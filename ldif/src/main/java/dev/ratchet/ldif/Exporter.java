package dev.ratchet.ldif;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.Access;
import dev.ratchet.directory.Attribute;
import dev.ratchet.directory.Cursor;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.Entry;
import dev.ratchet.directory.Scope;
import dev.ratchet.directory.change.EntryId;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Definitions;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Schema;
import dev.ratchet.schema.Types;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;

/** Writes a directory as LDIF that imports to the same directory, parents before children. */
public final class Exporter {
  private final Directory directory;
  private final LdifWriter out;

  private Exporter(Directory directory, OutputStream out) {
    this.directory = directory;
    this.out = new LdifWriter(out);
  }

  /**
   * Returns the number of entries under the base. With {@code withConfig}, whatever an
   * administrator has added to cn=schema and cn=config comes first.
   */
  public static long write(Directory directory, OutputStream out, boolean withConfig)
      throws IOException {
    Exporter exporter = new Exporter(directory, out);
    if (withConfig) {
      exporter.writeSchema();
      exporter.writeTree(Layout.CONFIG);
    }
    long count = exporter.writeTree(directory.base());
    exporter.out.flush();
    return count;
  }

  /** Stand-ins are left out: an import makes them again, and reports them. */
  private void writeSchema() throws IOException {
    Schema schema = directory.schema();
    List<String> types = inForce(schema, schema.addedAttributeTypes());
    List<String> classes = inForce(schema, schema.addedObjectClasses());
    if (!types.isEmpty() || !classes.isEmpty()) {
      writeTexts("dn", List.of(Schema.ENTRY.toString()));
      writeTexts(Types.ATTRIBUTE_TYPES.name(), types);
      writeTexts(Types.OBJECT_CLASSES.name(), classes);
      out.endRecord();
    }
  }

  private static List<String> inForce(Schema schema, List<String> definitions) {
    return definitions.stream()
        .filter(text -> !Definitions.isStandIn(text) && !schema.rejected().containsKey(text))
        .toList();
  }

  private void writeTexts(String name, List<String> values) throws IOException {
    for (String value : values) {
      out.field(name, value.getBytes(UTF_8));
    }
  }

  private long writeTree(Dn top) throws IOException {
    Entry topEntry = directory.get(top);
    long count = 0;
    Cursor cursor =
        topEntry == null
            ? null
            : directory.search(topEntry, Scope.SUBTREE, Filter.Constant.TRUE, Access.ALL);
    while (cursor != null && !cursor.done()) {
      Entry entry = cursor.next();
      if (entry != null && !isBareFixture(entry)) {
        writeEntry(entry);
        count++;
      }
    }
    return count;
  }

  /** Every directory starts with these entries, so they matter only once they say something. */
  private static boolean isBareFixture(Entry entry) {
    return (entry.id() == EntryId.CONFIG || entry.id() == EntryId.INDEXES)
        && entry.attributes().stream()
            .map(attribute -> attribute.attr().type())
            .allMatch(type ->
                type.operational() || type.equals(Types.CN) || type.equals(Types.OBJECT_CLASS));
  }

  private void writeEntry(Entry entry) throws IOException {
    out.field("dn", entry.dnBytes());
    for (Attribute attribute : entry.attributes()) {
      writeValues(attribute.attr(), attribute.values());
    }
    for (Attr attr : entry.derived()) {
      if (!Bookkeeping.covers(attr)) {
        writeValues(attr, entry.values(attr));
      }
    }
    out.endRecord();
  }

  private void writeValues(Attr attr, List<byte[]> values) throws IOException {
    for (byte[] value : values) {
      out.field(attr.name(), value);
    }
  }
}
