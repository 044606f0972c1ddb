package dev.ratchet.reconcile.undo;

import dev.ratchet.directory.entry.Bars;
import dev.ratchet.history.AuthorFilter;
import dev.ratchet.history.Event;
import dev.ratchet.history.Query;
import dev.ratchet.history.ValueChange;
import dev.ratchet.model.Stamp;
import dev.ratchet.schema.Types;
import dev.ratchet.state.change.Name;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** How one entry would stand without the author's changes, by its events in a span of time. */
final class EntryPast {
  static final String IDLE_LIMIT = "ratchetMaxIdle";

  private final Map<String, AttributePast> attributes =
      new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  private final Function<String, Meanings> meanings;
  private final PasswordOrigins passwords;

  /** The author's first add, delete or undelete since anyone else's. */
  private Event.@Nullable Kind firstOfLife;

  /** It holds whoever has deleted or undeleted the entry since. */
  private boolean addedByAuthor;

  /** The author has added it, and nobody else has written the entry itself since. */
  private boolean authorsAlone;

  /** The author's changes while that was so. They stay if the entry does. */
  private final Set<Stamp> ofAdd = new HashSet<>();

  /** Anyone else's last add, delete or undelete. */
  private @Nullable Event othersLastOfLife;

  /** Those for whom the author has acted as a proxy. */
  private final Set<Long> accounts = new HashSet<>();

  private @Nullable Event usedBy;
  private @Nullable Name name;
  private boolean renamed;
  private long authorsLastVersion;
  private @Nullable Event renamedBy;

  /**
   * What servers do by themselves is nobody's word. An earlier undo of all or some of the same
   * changes counts as the author's own work, since what it put back may be unwanted by now.
   */
  EntryPast(List<Event> events, Query undone, Function<String, Meanings> meanings) {
    this.meanings = meanings;
    passwords = new PasswordOrigins(events, undone);
    UndoSpan span = UndoSpan.of(undone);
    for (Event event : ReplayOrder.of(events, meanings)) {
      if (event.kind() == Event.Kind.UNDELETE) {
        // It may have given the entry another name or number, and does not say so.
        name = renamed ? name : null;
        attributes.values().forEach(AttributePast::trustAuthorsServer);
      }
      if (event.author().isServer()) {
        byServer(valuesOf(event));
      } else if (span.includes(UndoSpan.of(event.author().command()))) {
        byAuthor(event);
        valuesOf(event).forEach(change -> byUndo(change, event));
      } else if (isUndone(event, undone)) {
        byAuthor(event);
        valuesOf(event)
            .forEach(change -> attribute(change).byAuthor(asMeant(change, event), event));
      } else {
        byOther(event);
      }
    }
    attributes.values().forEach(AttributePast::settle);
  }

  /** The server drops the start of an idle limit that was long off. No later run may restore it. */
  private void byUndo(ValueChange change, Event event) {
    if (isIdleStartBesideLimit(change, event) && change.after().isEmpty()) {
      attribute(change).byOther(change, event);
    } else {
      attribute(change).byUndo(change, event);
    }
  }

  private static boolean isIdleStartBesideLimit(ValueChange change, Event event) {
    return change.attribute().equals(Types.IDLE_SINCE.name())
        && event.values().stream().anyMatch(other -> other.attribute().equals(IDLE_LIMIT));
  }

  /** A server's write of ends says that those members have left. */
  private void byServer(List<ValueChange> changes) {
    if (changes.stream().anyMatch(change -> change.attribute().equals(Types.MEMBER_END.name()))) {
      changes.forEach(change -> attribute(change).lapse(change.before()));
    } else {
      changes.forEach(change -> attribute(change).trustAuthorsServer());
    }
  }

  PasswordOrigins passwords() {
    return passwords;
  }

  static boolean isUndone(Event event, Query undone) {
    AuthorFilter author = Objects.requireNonNull(undone.author());
    return author.matches(event.author())
        && event.stamp().timeMillis() >= undone.sinceMillis()
        && event.stamp().timeMillis() <= undone.untilMillis();
  }

  /** The first change of an idle limit only writes down the start that the limit had already. */
  private static ValueChange asMeant(ValueChange change, Event event) {
    return isIdleStartBesideLimit(change, event) && change.before().isEmpty()
        ? new ValueChange(change.attribute(), change.form(), change.after(), change.after())
        : change;
  }

  /** A reset or an unlock ends a lockout, and would have left a permanent lock that it found. */
  private boolean missesPermanentLock(ValueChange change) {
    return change.attribute().equals(Types.PWD_ACCOUNT_LOCKED_TIME.name())
        && change.before().stream().noneMatch(Bars::isPermanent)
        && change.after().stream().noneMatch(Bars::isPermanent)
        && attribute(change).toMake(true).stream().anyMatch(Bars::isPermanent);
  }

  boolean wroteAs(long account) {
    return accounts.contains(account);
  }

  private void byAuthor(Event event) {
    if (event.author().hasProxy()) {
      accounts.add(event.author().account());
    }
    authorsLastVersion = Math.max(authorsLastVersion, event.stamp().version());
    addedByAuthor |= event.kind() == Event.Kind.ADD;
    authorsAlone |= event.kind() == Event.Kind.ADD;
    if (authorsAlone) {
      ofAdd.add(event.stamp());
    }
    switch (event.kind()) {
      case ADD, DELETE, UNDELETE -> firstOfLife = firstOfLife == null ? event.kind() : firstOfLife;
      case RENAME -> {
        name = name == null ? event.oldName() : name;
        renamed = true;
      }
      case MODIFY, MEMBERSHIP -> {}
    }
  }

  /** From here on it is as if the entry were older than the span, but for the author's secrets. */
  private void share() {
    authorsAlone = false;
    attributes.values().removeIf(past -> !past.isAuthorsSecret());
    name = null;
    renamed = false;
  }

  private void byOther(Event event) {
    if (authorsAlone && event.kind() != Event.Kind.MEMBERSHIP) {
      share();
    }
    switch (event.kind()) {
      case ADD, DELETE, UNDELETE -> {
        firstOfLife = null;
        othersLastOfLife = event;
        addedByAuthor &= event.kind() != Event.Kind.ADD;
      }
      case RENAME -> {
        if (renamed && name instanceof Name former && deletesOldName(event)) {
          attributes.values().forEach(past -> past.giveUp(former));
        }
        renamedBy = renamed ? event : renamedBy;
        name = event.newName();
        renamed = false;
      }
      case MODIFY, MEMBERSHIP -> {}
    }
    usedBy = firstOfLife == null ? null : event;
    valuesOf(event).stream()
        .filter(change -> !missesPermanentLock(change))
        .forEach(change -> attribute(change).byOther(change, event));
  }

  /** Without the author, such a rename would have deleted the values of the former name. */
  private boolean deletesOldName(Event rename) {
    Name old = Objects.requireNonNull(rename.oldName());
    return rename.values().stream()
        .anyMatch(change -> {
          Predicate<byte[]> naming =
              value -> meanings.apply(change.attribute()).isPartOf(old, value);
          return change.before().stream().anyMatch(naming)
              && change.after().stream().noneMatch(naming);
        });
  }

  private static List<ValueChange> valuesOf(Event event) {
    return event.kind() == Event.Kind.MEMBERSHIP ? List.of() : event.values();
  }

  private AttributePast attribute(ValueChange change) {
    return attributes.computeIfAbsent(
        change.attribute(), attribute -> new AttributePast(meanings.apply(attribute)));
  }

  Map<String, AttributePast> attributes() {
    return attributes;
  }

  long authorsLastVersion() {
    return authorsLastVersion;
  }

  boolean isAuthorsAlone() {
    return authorsAlone;
  }

  /** Whether the author wrote it only in an added entry that nobody else had changed yet. */
  boolean isPartOfAdd(AttributePast past) {
    return authorsAlone
        || (past.authorsLast() instanceof Event last && ofAdd.contains(last.stamp()));
  }

  boolean wouldBeDeleted() {
    return firstOfLife == Event.Kind.ADD || firstOfLife == Event.Kind.UNDELETE;
  }

  boolean wouldBeLive() {
    return firstOfLife == Event.Kind.DELETE;
  }

  /** The last change by someone else since the author added or undeleted it. */
  @Nullable Event usedBy() {
    return usedBy;
  }

  /** The change by someone else for which an entry stays that the author has added or undeleted. */
  @Nullable Event keptFor() {
    if (wouldBeDeleted()) {
      return usedBy;
    }
    return addedByAuthor ? othersLastOfLife : null;
  }

  /** Null unless the author has renamed it, and nobody since. */
  @Nullable Name formerName() {
    return renamed && !authorsAlone ? name : null;
  }

  @Nullable Event renamedBy() {
    return renamedBy;
  }
}
