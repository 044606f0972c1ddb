package dev.ratchet.admin.console;

import static com.unboundid.ldap.sdk.Filter.createEqualityFilter;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.util.StaticUtils;
import dev.ratchet.admin.api.Messages.AttributeView;
import dev.ratchet.admin.api.Messages.Children;
import dev.ratchet.admin.api.Messages.EntryView;
import dev.ratchet.admin.api.Messages.StampView;
import dev.ratchet.admin.desk.NameSearch;
import dev.ratchet.admin.http.HttpRefusal;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.dynamic.DynamicGroups;
import dev.ratchet.directory.dynamic.Memberships;
import dev.ratchet.directory.dynamic.Reader;
import dev.ratchet.directory.entry.Attribute;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.Stamped;
import dev.ratchet.directory.search.Access;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Filter;
import dev.ratchet.security.access.ReadAccess;
import dev.ratchet.security.access.ReadTrail;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Entries as operators see them: in bounded pieces, and never with a password hash. */
public record Browser(Directory directory, ReadTrail trail) {
  private static final int PAGE = 200;
  private static final int MAX_EXAMINED = 200_000;

  /** What a listing shows of an entry. A page of whole ones may not fit the heap. */
  private record Line(String dn, String commonName) {}

  /** The empty DN stands for the base. */
  public EntryView entry(String dn) {
    Entry entry = require(dn);
    trail.sends(entry);
    List<AttributeView> attributes =
        attributesOf(entry)
            .map(attr -> shown(entry, attr, 0))
            .filter(view -> view.count() > 0)
            .toList();
    return new EntryView(entry.dn().toString(), attributes, latestStamps(entry), children(dn, 0));
  }

  private List<StampView> latestStamps(Entry entry) {
    List<Stamped> latest = new ArrayList<>();
    entry.stamps(each -> {
      int at = latest.size();
      while (at > 0 && latest.get(at - 1).stamp().compareTo(each.stamp()) < 0) {
        at--;
      }
      latest.add(at, each);
      if (latest.size() > PAGE) {
        latest.removeLast();
      }
    });
    latest.stream()
        .filter(each -> each.value() != null)
        .forEach(each -> note(entry, directory.schema().attr(each.attribute()).type()));
    return latest.stream().map(this::stamp).toList();
  }

  public AttributeView values(String dn, String attribute, int page) {
    Entry entry = require(dn);
    trail.sends(entry);
    return attributesOf(entry)
        .filter(attr -> attr.name().equals(attribute))
        .map(attr -> shown(entry, attr, page))
        .findFirst()
        .orElseThrow(() -> new HttpRefusal(404, dn + " has no " + attribute));
  }

  public Children children(String dn, int page) {
    int end = (page + 1) * PAGE;
    long[] children = directory.children(require(dn).id(), end + 1);
    List<Line> entries =
        LongStream.of(children)
            .limit(end)
            .mapToObj(directory::get)
            .flatMap(Stream::ofNullable)
            .map(this::line)
            .sorted(Comparator.comparing(Line::dn))
            .toList();
    return listing(entries, children.length > end, false);
  }

  /**
   * Takes an LDAP filter, or else words that are each part of a name, a uid or a mail address. The
   * owner of exactly that uid also comes first.
   */
  public Children find(String text, int page) {
    if (text.isBlank()) {
      throw HttpRefusal.badRequest("Say what to find.");
    }
    if (text.startsWith("(")) {
      try {
        return search(
            com.unboundid.ldap.sdk.Filter.create(text), _ -> true, page, new ArrayList<>());
      } catch (LDAPException e) {
        throw HttpRefusal.badRequest(String.valueOf(e.getMessage()));
      }
    }
    NameSearch names = new NameSearch(directory, text).leaving(trail);
    List<Line> exact = new ArrayList<>();
    search(createEqualityFilter("uid", text), _ -> true, 0, exact);
    return search(names.candidates(), entry -> names.matches(entry, _ -> true), page, exact);
  }

  /**
   * Adds the matches up to the end of a page to those that are {@code found} already, and lists
   * them all.
   */
  private Children search(
      com.unboundid.ldap.sdk.Filter asked, Predicate<Entry> also, int page, List<Line> found) {
    Entry base = directory.get(directory.base());
    if (base == null) {
      return listing(List.of(), false, false);
    }
    Memberships memberships = memberships();
    Filter filter = Filter.compile(asked, directory.schema());
    trail.tests(filter, base, true);
    Cursor cursor =
        directory.search(
            base,
            Scope.SUBTREE,
            filter,
            Access.of(
                memberships::forIndexes,
                entry ->
                    filter.matches(memberships.target(entry), type -> !ReadAccess.secret(type))
                        && also.test(entry)));
    int full = found.size() + (page + 1) * PAGE;
    while (!cursor.done() && cursor.examined() < MAX_EXAMINED) {
      Entry entry = cursor.next();
      if (entry != null) {
        if (found.size() == full) {
          return listing(found, true, false);
        }
        found.add(line(entry));
      }
    }
    return listing(found, false, !cursor.done());
  }

  private Line line(Entry entry) {
    trail.sends(entry);
    trail.shows(entry, directory.schema().type("cn"));
    return new Line(
        entry.dn().toString(),
        entry.first(directory.schema().attr("cn")) instanceof byte[] name ? text(name) : "");
  }

  private static Children listing(List<Line> lines, boolean more, boolean cutShort) {
    return new Children(
        lines.stream().map(Line::dn).toList(),
        lines.stream().map(Line::commonName).toList(),
        more,
        cutShort);
  }

  private Entry require(String dn) {
    Dn name = dn.isEmpty() ? directory.base() : Dn.parseOrNull(dn);
    Entry entry = name == null ? null : directory.get(name);
    if (entry == null) {
      throw new HttpRefusal(404, "there is no entry " + dn);
    }
    return entry;
  }

  private Memberships memberships() {
    return new Memberships(new DynamicGroups(directory), Reader.without(ReadAccess::secret));
  }

  private Stream<Attr> attributesOf(Entry entry) {
    return Stream.concat(
        entry.attributes().stream().map(a -> a.attr()), memberships().derived(entry).stream());
  }

  private AttributeView shown(Entry entry, Attr attr, int page) {
    note(entry, attr.type());
    return values(memberships(), entry, attr, page);
  }

  private void note(Entry entry, AttributeType type) {
    if (!ReadAccess.secret(type)) {
      trail.shows(entry, type);
    }
  }

  /** One at a time, since a large group's members are listed whole to count them. */
  private static synchronized AttributeView values(
      Memberships memberships, Entry entry, Attr attr, int page) {
    List<byte[]> values =
        memberships.complete(entry, attr, entry.attribute(attr)) instanceof Attribute all
            ? all.values()
            : List.of();
    int end = (page + 1) * PAGE;
    List<String> texts = values.stream().limit(end).map(value -> text(attr.type(), value)).toList();
    return new AttributeView(attr.name(), texts, values.size(), values.size() > end);
  }

  private StampView stamp(Stamped stamped) {
    byte[] value = stamped.value();
    AttributeType type = directory.schema().attr(stamped.attribute()).type();
    Stamp stamp = stamped.stamp();
    return new StampView(
        stamped.attribute()
            + (value == null ? "" : ": " + text(type, value))
            + (stamped.present() ? "" : " (removed)"),
        stamp.version(),
        stamp.timeMillis(),
        stamp.origin().equals(RunId.IMPORT) ? "import" : stamp.origin().toString().substring(0, 12),
        stamp.originUsn());
  }

  private static String text(AttributeType type, byte[] value) {
    return ReadAccess.secret(type) ? ReadAccess.HIDDEN : text(value);
  }

  private static String text(byte[] value) {
    return StaticUtils.isValidUTF8(value)
        ? new String(value, UTF_8)
        : "(" + value.length + " bytes of binary data)";
  }
}
