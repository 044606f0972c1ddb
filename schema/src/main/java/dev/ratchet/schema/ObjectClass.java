package dev.ratchet.schema;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** An object class. Two are equal if their OIDs are, as a built-in one and its widened form. */
public final class ObjectClass {
  /** An entry has one chain of structural classes, and any number of auxiliary ones. */
  public enum Kind {
    ABSTRACT,
    STRUCTURAL,
    AUXILIARY
  }

  private final String oid;
  private final List<String> names;
  private final List<ObjectClass> superclasses;
  private final Kind kind;
  private final boolean allowsAnything;
  private final Set<AttributeType> required = new LinkedHashSet<>();
  private final Set<AttributeType> allowed = new LinkedHashSet<>();

  ObjectClass(
      String oid,
      List<String> names,
      List<ObjectClass> superclasses,
      Kind kind,
      List<AttributeType> must,
      List<AttributeType> may,
      boolean allowsAnything) {
    this.oid = oid;
    this.names = names;
    this.superclasses = superclasses;
    this.kind = kind;
    boolean anything = allowsAnything;
    for (ObjectClass superclass : superclasses) {
      required.addAll(superclass.required);
      allowed.addAll(superclass.allowed);
      anything |= superclass.allowsAnything;
    }
    this.allowsAnything = anything;
    required.addAll(must);
    allowed.addAll(must);
    allowed.addAll(may);
  }

  public String oid() {
    return oid;
  }

  public String name() {
    return names.getFirst();
  }

  public List<String> names() {
    return names;
  }

  public Kind kind() {
    return kind;
  }

  public List<ObjectClass> superclasses() {
    return superclasses;
  }

  /** True for the class itself too. */
  public boolean isSubclassOf(ObjectClass other) {
    for (ObjectClass superclass : superclasses) {
      if (superclass.isSubclassOf(other)) {
        return true;
      }
    }
    return oid.equals(other.oid);
  }

  public boolean allows(AttributeType type) {
    return allowsAnything || allowed.contains(type);
  }

  /** Whether it is one of Active Directory's for people and machines, which allow anything here. */
  public boolean isSuppliedPerson() {
    return SuppliedSchema.isPerson(this);
  }

  /** Whether this only marks a name that an import met, until its real definition is added. */
  public boolean standIn() {
    return oid.startsWith(Definitions.STAND_IN_ARC);
  }

  /** Inherited attributes included. */
  public boolean requires(AttributeType type) {
    return required.contains(type);
  }

  /** Inherited attributes included. */
  public Set<AttributeType> required() {
    return Collections.unmodifiableSet(required);
  }

  /** Required and inherited attributes included. */
  public Set<AttributeType> allowed() {
    return Collections.unmodifiableSet(allowed);
  }

  /** Whether an entry may use it as a class of that kind. RFC 2307bis made posixGroup auxiliary. */
  public boolean mayBe(String kindName) {
    return kind.name().equals(kindName) || name().equals("posixGroup");
  }

  /**
   * This class on other superclasses. Of what it requires itself, it keeps what {@code must} has.
   */
  ObjectClass widened(
      List<ObjectClass> above, Collection<AttributeType> must, Collection<AttributeType> may) {
    List<AttributeType> own = new ArrayList<>(required);
    own.retainAll(must);
    superclasses.forEach(superclass -> own.removeAll(superclass.required));
    List<AttributeType> all = new ArrayList<>(allowed);
    all.addAll(may);
    return new ObjectClass(oid, names, above, kind, own, all, allowsAnything);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof ObjectClass that && oid.equals(that.oid);
  }

  @Override
  public int hashCode() {
    return oid.hashCode();
  }

  @Override
  public String toString() {
    return name();
  }
}
