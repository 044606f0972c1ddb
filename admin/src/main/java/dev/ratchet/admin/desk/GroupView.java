package dev.ratchet.admin.desk;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.admin.api.Desk;
import dev.ratchet.directory.entry.Attribute;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.entry.UidValue;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Types;
import dev.ratchet.security.policy.Role;
import dev.ratchet.security.policy.Rule;
import dev.ratchet.state.change.MemberKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The groups whose members one user may change, and those members as far as she may read them. */
public record GroupView(DeskView view) {
  private static final int MAX_MEMBERS = 5000;

  public boolean editsAny() {
    return !editable(_ -> true, 1).isEmpty();
  }

  /** Those that have the words in their names, or all for no words. */
  public Desk.Results findEditable(String text) {
    NameSearch names = new NameSearch(view.directory(), text);
    List<Entry> groups =
        editable(
            group -> names.matches(group, type -> view.access().attribute(group, type)),
            DeskView.MAX_FOUND + 1);
    return new Desk.Results(
        groups.stream()
            .limit(DeskView.MAX_FOUND)
            .map(view::found)
            .sorted(Comparator.comparing(Desk.Found::name, String.CASE_INSENSITIVE_ORDER))
            .toList(),
        groups.size() > DeskView.MAX_FOUND);
  }

  private List<Entry> editable(Predicate<Entry> wanted, int max) {
    Cursor cursor =
        view.search(
            candidates(),
            (group, filter) ->
                filter.matches(group) && wanted.test(group) && view.editsMembers(group));
    List<Entry> groups = new ArrayList<>();
    while (!cursor.done() && groups.size() < max) {
      if (cursor.next() instanceof Entry group) {
        groups.add(group);
      }
    }
    return groups;
  }

  /** All groups for the holder of a role that edits them, and otherwise those that she may own. */
  private Filter candidates() {
    if (view.access().rights().grants().rules().stream().anyMatch(GroupView::reachesMembers)) {
      return new Filter.Or(
          view.directory().schema().objectClasses().stream()
              .filter(kind -> DeskView.MEMBERS.stream().anyMatch(kind::allows))
              .<Filter>map(kind -> DeskView.term(Types.OBJECT_CLASS, kind.name().getBytes(UTF_8)))
              .toList());
    }
    return new Filter.Or(
        entries(LongStream.of(view.access().rights().caller().id()))
            .flatMap(
                own -> Stream.concat(Stream.of(own), entries(LongStream.of(own.nestedGroups()))))
            .<Filter>map(owner -> Filter.Equal.of(Types.OWNER.attr(), owner.dn()))
            .toList());
  }

  private static boolean reachesMembers(Rule rule) {
    return rule.role() == Role.ADMINISTRATOR
        || rule.role() == Role.SUBTREE_ADMINISTRATOR
        || DeskView.MEMBERS.stream().anyMatch(type -> rule.attributes().contains(type.key()));
  }

  private Stream<Entry> entries(LongStream ids) {
    return ids.mapToObj(view.directory()::get).flatMap(Stream::ofNullable);
  }

  public Desk.Group group(String id, String doubt) {
    Entry group = view.group(id);
    boolean tooLarge = !group.fewMembers(MAX_MEMBERS);
    return new Desk.Group(
        view.found(group),
        tooLarge ? List.of() : members(group),
        tooLarge,
        group.hasUrls()
            && view.access().attribute(group, view.directory().schema().type("memberURL")),
        doubt);
  }

  /** An entry is listed once, by however many values the group holds it. */
  private List<Desk.Member> members(Entry group) {
    List<Desk.Member> members = new ArrayList<>();
    Set<Long> listed = new HashSet<>();
    for (AttributeType type : view.memberTypes(group)) {
      if (view.access().attribute(group, type)
          && view.access().asSeen(group, type.attr()) instanceof Attribute seen) {
        for (byte[] value : seen.values()) {
          String text = new String(value, UTF_8);
          Entry named = named(type, value);
          if (named == null) {
            members.add(new Desk.Member("", text, type.name(), text));
          } else if (listed.add(named.id())) {
            members.add(
                new Desk.Member(Long.toString(named.id()), view.name(named), type.name(), text));
          }
        }
      }
    }
    members.sort(Comparator.comparing(Desk.Member::name, String.CASE_INSENSITIVE_ORDER));
    return members;
  }

  /** Null unless she can tell which entry the value stands for. */
  private @Nullable Entry named(AttributeType type, byte[] value) {
    if (type.equals(Types.MEMBER_UID)) {
      List<Entry> holders =
          entries(LongStream.of(view.directory().holding(Types.UID, value, DeskView.MAX_FOUND)))
              .filter(entry ->
                  view.access().entry(entry)
                      && view.access().attribute(entry, Types.UID)
                      && view.holding(type, entry)
                          .anyMatch(term -> term.test(value, 0, value.length)))
              .toList();
      return holders.size() == 1 ? holders.getFirst() : null;
    }
    byte[] name = UidValue.nameIn(Objects.requireNonNull(MemberKind.of(type.name())), value);
    return Dn.parseOrNull(name) instanceof Dn dn
            && view.directory().get(dn) instanceof Entry entry
            && view.access().entry(entry)
        ? entry
        : null;
  }
}
