package dev.ratchet.readonly.source;

import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.security.EnrolmentRemovals;
import dev.ratchet.server.Permit;
import dev.ratchet.write.request.Mod;
import dev.ratchet.write.request.ParsedWrite;
import java.util.List;
import java.util.Optional;

/**
 * An entry that keeps a deleted enrolment's permits, each until its server confirms that it has
 * erased itself, or is replaced. It has an enrolment's class, so the commands wait for those
 * servers. No credential can have its name.
 */
public final class Removal {
  private Removal() {}

  /** Empty unless {@code entryName} is that of a removal. */
  public static Optional<String> nameRemovedBy(String entryName) {
    int end = entryName.indexOf(EnrolmentRemovals.MARK);
    return end < 0 ? Optional.empty() : Optional.of(entryName.substring(0, end));
  }

  /** Whether no server can be serving by any permit of the entry. */
  public static boolean isOver(Entry entry, long nowMillis) {
    return Permit.allIn(entry).stream().noneMatch(permit -> permit.mayBeInUseAt(nowMillis));
  }

  /** Those that wait for this server of a deleted enrolment. */
  static List<Entry> awaiting(Directory directory, Enrolment deleted, String address) {
    return Permit.enrolments(directory).stream()
        .filter(entry ->
            nameRemovedBy(Enrolment.nameOf(entry)).isPresent()
                && Enrolment.certificateOf(entry).equals(deleted.certificate())
                && Permit.latestIn(entry).containsKey(address))
        .toList();
  }

  /** Those that wait for a server which has come back under its name, with a new credential. */
  static List<Entry> replacedBy(Directory directory, Entry enrolment, String address) {
    return Permit.enrolments(directory).stream()
        .filter(entry ->
            nameRemovedBy(Enrolment.nameOf(entry))
                    .filter(Enrolment.nameOf(enrolment)::equalsIgnoreCase)
                    .isPresent()
                && !Enrolment.certificateOf(entry).equals(Enrolment.certificateOf(enrolment))
                && Permit.latestIn(entry).containsKey(address))
        .toList();
  }

  /** The write after which it waits for that server no more. */
  static ParsedWrite confirmation(Entry removal, String address) {
    List<Permit> all = Permit.allIn(removal);
    List<Permit> its = all.stream().filter(permit -> permit.address().equals(address)).toList();
    return its.equals(all)
        ? new ParsedWrite.Delete(removal.dn())
        : new ParsedWrite.Modify(removal.dn(), List.of(Permits.mod(Mod.Kind.DELETE, its)));
  }
}
