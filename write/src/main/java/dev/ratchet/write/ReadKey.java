package dev.ratchet.write;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Invisibles;
import dev.ratchet.schema.Rdn;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.Name;

/** Something that a write read and a change may have altered. */
record ReadKey(Kind kind, long id, String text) {
  enum Kind {
    /** An entry's existence, name and conflict mark. */
    PLACE,
    /** Whether an entry gained a child. */
    CHILDREN,
    /** Who claims an RDN under a parent. */
    NAME,
    /** Who holds a value of uidNumber or gidNumber. */
    NUMBER,

    /** The schema's definitions. */
    DEFINITIONS,
    /** The values, in any entry, of an attribute that is not built in. */
    CUSTOM_VALUES,
    /** All that a delete of the entry destroys. */
    CONTENTS,
    /** One attribute or member value of an entry. */
    PART,
    /** Any of the {@link Relations}, as the owner has written them. */
    RELATIONS,
    /** One member value, within its group. */
    MEMBER
  }

  static final ReadKey DEFINITIONS = new ReadKey(Kind.DEFINITIONS, 0, "");
  static final ReadKey RELATIONS = new ReadKey(Kind.RELATIONS, 0, "");

  static ReadKey customValues(AttributeType type) {
    return new ReadKey(Kind.CUSTOM_VALUES, 0, type.key());
  }

  static ReadKey place(long id) {
    return new ReadKey(Kind.PLACE, id, "");
  }

  static ReadKey contents(long id) {
    return new ReadKey(Kind.CONTENTS, id, "");
  }

  static ReadKey part(long id, String name) {
    return new ReadKey(Kind.PART, id, name);
  }

  static ReadKey children(long id) {
    return new ReadKey(Kind.CHILDREN, id, "");
  }

  static ReadKey name(long parent, String normalizedRdn) {
    // Names that look alike keep each other out, so they share a key.
    boolean plain = parent == EntryId.NONE || !Invisibles.mayBeIn(normalizedRdn);
    return new ReadKey(
        Kind.NAME, parent, plain ? normalizedRdn : Rdn.of(normalizedRdn).visible().normalized());
  }

  static ReadKey name(Name name) {
    return name(name.parent(), name.normalizedRdn());
  }

  static ReadKey number(AttributeType type, byte[] value) {
    return new ReadKey(Kind.NUMBER, type.id(), new String(value, ISO_8859_1));
  }

  // Spelled out because the generated methods cost tens of milliseconds to link at the first write.
  @Override
  public boolean equals(Object other) {
    return other instanceof ReadKey key
        && id == key.id
        && kind == key.kind
        && text.equals(key.text);
  }

  @Override
  public int hashCode() {
    return (Long.hashCode(id) * 31 + text.hashCode()) * 31 + kind.hashCode();
  }
}
