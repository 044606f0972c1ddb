package dev.ratchet.schema;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An attribute description: a type and its options, as in {@code cn;lang-en}. */
public final class Attr {
  private static final String BINARY = "binary";

  private final AttributeType type;
  private final List<String> options;
  private final boolean hasOptions;
  private final String name;
  private final String key;

  /** The options are lower-case and sorted. */
  Attr(AttributeType type, List<String> options) {
    this.type = type;
    this.options = options;
    this.hasOptions = !options.isEmpty();
    String suffix = options.isEmpty() ? "" : ";".concat(String.join(";", options));
    this.name = type.name().concat(suffix);
    this.key = type.key().concat(suffix);
  }

  public AttributeType type() {
    return type;
  }

  /** The spelling that clients are shown. */
  public String name() {
    return name;
  }

  /** The lower-case name. */
  public String key() {
    return key;
  }

  public List<String> options() {
    return options;
  }

  public boolean hasOptions() {
    return hasOptions;
  }

  /** A value with an option is an ordinary one. */
  public @Nullable View view() {
    return hasOptions ? null : type.view();
  }

  /** Whether {@code stored} has this type and at least these options. */
  public boolean includes(Attr stored) {
    return type.equals(stored.type) && optionsFit(stored);
  }

  /** Whether asking a search for this attribute returns {@code stored}: subtypes count too. */
  public boolean selects(Attr stored) {
    return (type.view() == View.OWN_NAME ? stored.type.equals(type) : stored.type.isSubtypeOf(type))
        && optionsFit(stored);
  }

  /** Whether it has the option {@code ;binary}, which names only an encoding (RFC 4522). */
  public boolean isBinary() {
    return options.contains(BINARY);
  }

  /** The same attribute with {@code ;binary} if this lacks it, and without if this has it. */
  public Attr inOtherEncoding() {
    List<String> others = new ArrayList<>(options);
    if (!others.remove(BINARY)) {
      others.add(BINARY);
      others.sort(null);
    }
    return new Attr(type, List.copyOf(others));
  }

  /** With {@code ;binary} if its syntax asks for that, however it was written. */
  public Attr asSent() {
    return type.syntax().needsBinaryOption() && !isBinary() ? inOtherEncoding() : this;
  }

  Attr withType(AttributeType other) {
    return hasOptions() ? new Attr(other, options) : other.attr();
  }

  private boolean optionsFit(Attr stored) {
    for (int i = 0; hasOptions && i < options.size(); i++) {
      if (!stored.hasOption(options.get(i))) {
        return false;
      }
    }
    return true;
  }

  /** An option that ends in a hyphen is a range of language tags (RFC 3866). */
  private boolean hasOption(String wanted) {
    for (String option : options) {
      if (wanted.endsWith("-") ? option.concat("-").startsWith(wanted) : option.equals(wanted)) {
        return true;
      }
    }
    // ";binary" only names an encoding, and values are always sent as they were stored.
    return wanted.equals(BINARY);
  }

  @Override
  public boolean equals(Object other) {
    return this == other || (other instanceof Attr attr && key.equals(attr.key));
  }

  @Override
  public int hashCode() {
    return key.hashCode();
  }

  @Override
  public String toString() {
    return name;
  }
}
