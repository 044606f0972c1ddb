package dev.ratchet.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.ldap.sdk.DN;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.RDN;
import com.unboundid.ldap.sdk.ResultCode;
import java.util.ArrayList;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A distinguished name. Its normal form rests on the built-in schema alone (other attributes ignore
 * case), so servers agree on it whichever schema changes they have seen. Equal names can therefore
 * be those of two entries: see {@link Schema#isSameName(Dn, Dn)}.
 */
public final class Dn {
  public static final Dn ROOT = new Dn();

  /** Far above what a write may make, since concurrent moves can add their depths together. */
  private static final int MAX_DEPTH = 1024;

  private static final int MAX_LENGTH = 256 << 10;
  private static final int MAX_CACHED_LENGTH = 512;

  /** Were every ancestor of a deeper name to keep its text, memory would grow with the square. */
  private static final int MAX_SHARING_DEPTH = 12;

  /** Parents repeat endlessly. Races on a slot are harmless, as the entries are immutable. */
  private static final @Nullable Parsed[] PARENTS = new Parsed[4096];

  private record Parsed(String text, Dn dn) {}

  private final @Nullable Rdn rdn;
  private final Dn parent;
  private final int size;
  private final int hash;
  private final boolean builtIn;
  private @Nullable String text;
  private @Nullable String normalized;

  private Dn() {
    rdn = null;
    parent = this;
    size = 0;
    hash = 0;
    builtIn = true;
    text = "";
    normalized = "";
  }

  private Dn(Rdn rdn, Dn parent) {
    this.rdn = rdn;
    this.parent = parent;
    this.size = parent.size + 1;
    this.hash = 961 * parent.hash + rdn.hashCode();
    this.builtIn = parent.builtIn && rdn.isBuiltIn();
  }

  /** Throws invalidDNSyntax (34). */
  public static Dn parse(String text) throws LDAPException {
    if (text.length() > MAX_LENGTH) {
      throw new LDAPException(
          ResultCode.INVALID_DN_SYNTAX, "a name may have at most " + MAX_LENGTH + " characters");
    }
    if (text.length() > MAX_CACHED_LENGTH) {
      return parseInFull(text, 0);
    }
    int comma = text.indexOf(',');
    Rdn first = Rdn.plain(text, comma < 0 ? text.length() : comma);
    if (first != null && comma < 0) {
      return ROOT.child(first);
    }
    Dn parent = first == null ? ROOT : parseParent(text.substring(comma + 1));
    return first == null || parent.isRoot() ? parseInFull(text, 0) : parent.child(first);
  }

  /** Like {@link #parse}, and faster for a name that comes again and again, as a parent's does. */
  private static Dn parseParent(String text) throws LDAPException {
    int slot = text.hashCode() & (PARENTS.length - 1);
    Parsed known = PARENTS[slot];
    if (known != null && known.text.equals(text)) {
      return known.dn;
    }
    Dn dn = parse(text);
    if (text.length() <= MAX_CACHED_LENGTH) {
      PARENTS[slot] = new Parsed(text, dn);
    }
    return dn;
  }

  public static @Nullable Dn parseOrNull(String text) {
    if (text.indexOf('=') < 0 && !text.isBlank()) {
      return null; // Spares each bind by an account's name an exception.
    }
    try {
      return parse(text);
    } catch (LDAPException e) {
      return null;
    }
  }

  public static @Nullable Dn parseOrNull(byte[] text) {
    return StringPrep.isUtf8(text) ? parseOrNull(new String(text, UTF_8)) : null;
  }

  /** For text that is known to be a DN, however long. */
  public static Dn of(String text) {
    try {
      return text.length() > MAX_LENGTH ? parseInFull(text, 0) : parse(text);
    } catch (LDAPException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  /** {@code nesting} is the number of names of which this one is a value. */
  static Dn parseInFull(String text, int nesting) throws LDAPException {

    RDN[] rdns = text.isEmpty() ? new RDN[0] : new DN(HexEscapes.without(text)).getRDNs();
    if (rdns.length > MAX_DEPTH) {
      throw new LDAPException(
          ResultCode.INVALID_DN_SYNTAX, "a name may have at most " + MAX_DEPTH + " levels");
    }
    Dn dn = ROOT;
    for (int i = rdns.length - 1; i >= 0; i--) {
      dn = dn.child(Rdn.from(rdns[i], nesting));
    }
    return dn;
  }

  public Dn child(Rdn name) {
    return new Dn(name, this);
  }

  public boolean isRoot() {
    return size == 0;
  }

  boolean isBuiltIn() {
    return builtIn;
  }

  /** The number of RDNs. */
  public int size() {
    return size;
  }

  /** The entry's own RDN. The root has none. */
  public Rdn rdn() {
    if (rdn == null) {
      throw new NoSuchElementException("the root has no RDN");
    }
    return rdn;
  }

  /** The root is its own parent. */
  public Dn parent() {
    return parent;
  }

  /** The entry's own RDN first. */
  public List<Rdn> rdns() {
    List<Rdn> rdns = new ArrayList<>(size);
    for (Dn dn = this; !dn.isRoot(); dn = dn.parent) {
      rdns.add(dn.rdn());
    }
    return rdns;
  }

  /** Whether this is {@code base} or lies below it. */
  public boolean isWithin(Dn base) {
    Dn dn = this;
    while (dn.size > base.size) {
      dn = dn.parent;
    }
    return dn.equals(base);
  }

  public String normalized() {
    String result = normalized;
    if (result == null) {
      result = join(Rdn::normalized, Dn::normalized);
      normalized = result;
    }
    return result;
  }

  private String join(Function<Rdn, String> ofRdn, Function<Dn, String> ofName) {
    if (size > MAX_SHARING_DEPTH) {
      return String.join(",", rdns().stream().map(ofRdn).toList());
    }
    String own = ofRdn.apply(rdn());
    return size == 1 ? own : String.join(",", own, ofName.apply(parent));
  }

  @Override
  public boolean equals(Object other) {
    return this == other
        || (other instanceof Dn dn
            && hash == dn.hash
            && size == dn.size
            && rdn().equals(dn.rdn())
            && parent.equals(dn.parent));
  }

  @Override
  public int hashCode() {
    return hash;
  }

  @Override
  public String toString() {
    String result = text;
    if (result == null) {
      result = join(Rdn::toString, Dn::toString);
      text = result;
    }
    return result;
  }
}
