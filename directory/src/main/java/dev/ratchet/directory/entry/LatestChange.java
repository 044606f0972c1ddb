package dev.ratchet.directory.entry;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.published.PublishedState;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Types;
import dev.ratchet.schema.ValueTest;
import dev.ratchet.schema.View;

/**
 * The last change that a server had applied as a request began. A change of any entry may give a
 * dynamic group other members, so a search shows such a group with this date.
 *
 * @param usn as clients see it
 */
public record LatestChange(long usn, long seconds) {
  public static LatestChange of(PublishedState published) {
    return new LatestChange(
        published.syncFloor().clientUsn(published.appliedUsn()), published.appliedSeconds());
  }

  /** Whether the attribute says when its entry last changed. */
  public static boolean dates(Attr attr) {
    return !attr.hasOptions()
        && (isNumber(attr)
            || attr.type().equals(Types.MODIFY_TIMESTAMP)
            || attr.view() == View.WHEN_CHANGED);
  }

  private static boolean isNumber(Attr attr) {
    return attr.type().equals(Types.USN_CHANGED);
  }

  /** The group's value of such an attribute. */
  public byte[] value(Entry group, Attr attr) {
    long last = Math.max(usn, group.usnChanged());
    return isNumber(attr)
        ? Long.toString(last).getBytes(UTF_8)
        : DerivedAttributes.time(
            Math.max(seconds, group.dates().shownArrival()),
            last % DerivedAttributes.MICROS_A_SECOND);
  }

  /** The fraction tells changes apart but is no time, so a poll takes in the whole second. */
  public boolean passes(Entry group, Attr attr, ValueTest test) {
    return test.test(
        !isNumber(attr) && test instanceof Filter.Range range && range.greater()
            ? DerivedAttributes.time(
                Math.max(seconds, group.dates().arrivedSeconds()),
                DerivedAttributes.MICROS_A_SECOND - 1)
            : value(group, attr));
  }

  /**
   * Whether the group's last edit is within the bound. The fraction tells two edits of one second
   * apart, unless the bound is the group's {@code own} date, which has none.
   */
  static boolean wasEditedBy(Entry group, byte[] own, Filter.Range until) {
    return until.test(own)
        && (new Filter.Range(until.attr(), true, until.normalized()).test(own)
            || until.test(new LatestChange(0, 0).value(group, until.attr())));
  }

  /** An assertion of a date that a search has shown holds until the group itself is edited. */
  boolean wasShownSinceEdit(Entry group, Filter.Equal term) {
    Attr attr = term.attr();
    return new Filter.Range(attr, false, term.normalized())
            .test(new LatestChange(0, 0).value(group, attr))
        && passes(group, attr, new Filter.Range(attr, true, term.normalized()));
  }
}
