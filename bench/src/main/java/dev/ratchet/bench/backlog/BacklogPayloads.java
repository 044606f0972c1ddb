package dev.ratchet.bench.backlog;

import static dev.ratchet.bench.hospital.Utf8Buffer.utf8;

import dev.ratchet.bench.history.Key;
import dev.ratchet.bench.hospital.Entries;
import dev.ratchet.bench.hospital.EntrySink;
import dev.ratchet.bench.hospital.Extras;
import dev.ratchet.bench.hospital.Field;
import dev.ratchet.bench.hospital.Hospital;
import dev.ratchet.model.Stamp;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.state.change.Name;
import dev.ratchet.state.change.Op;
import dev.ratchet.state.change.Payload;
import dev.ratchet.state.change.Removals;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/** Spells a backlog's writes as a server does when a client makes them. For one thread. */
final class BacklogPayloads {
  private static final DateTimeFormatter GENERALIZED_TIME =
      DateTimeFormatter.ofPattern("uuuuMMddHHmmss'Z'").withZone(ZoneOffset.UTC);

  /** In a realistic backlog, one reset in so many changes other attributes too. */
  private static final int RESETS_AN_EXTRA = 8;

  private final boolean realistic;
  private final BacklogWrites writes;
  private final Entries entries;
  private final StoredHospital stored;
  private final long firstRid;

  BacklogPayloads(Hospital hospital, StoredHospital stored, BacklogWrites writes, long firstRid) {
    realistic = hospital.realistic();
    this.writes = writes;
    entries = new Entries(hospital);
    this.stored = stored;
    this.firstRid = firstRid;
  }

  byte[] of(BacklogWrites.Write write, Stamp stamp) {
    boolean present = write.value() == Key.PRESENT;
    return Payload.encode(
        switch (write.key().kind()) {
          case PASSWORD -> List.of(reset((int) write.owner(), write.value()));
          case COVER -> List.of(editGroup((int) write.owner(), present));
          case DEVICE -> present ? List.of(add(write, stamp)) : delete(write, stamp);
        });
  }

  private Op reset(int user, long version) {
    String changed = GENERALIZED_TIME.format(Instant.ofEpochMilli(version / 1000));
    List<Edit> edits = new ArrayList<>();
    edits.add(
        replace(Field.USER_PASSWORD.attribute(), entries.backlogHash(user, version).toArray()));
    edits.add(replace(Field.DESCRIPTION.attribute(), entries.credential(version).toArray()));
    edits.add(replace("pwdChangedTime", utf8(changed)));
    if (realistic && version % RESETS_AN_EXTRA == 0) {
      new Extras(writes.draw(version), into(edits)).ofUser();
    }
    return new Op.Modify(stored.users[user], edits);
  }

  private static EntrySink into(List<Edit> edits) {
    return (field, bytes, length) -> {
      byte[] value = Arrays.copyOf(bytes, length);
      if (field == Field.OBJECT_CLASS) {
        edits.add(new Edit.Value(field.attribute(), value, true));
      } else if (!edits.isEmpty()
          && edits.getLast() instanceof Edit.Replace last
          && last.attribute().equals(field.attribute())) {
        List<byte[]> values = Stream.concat(last.values().stream(), Stream.of(value)).toList();
        edits.set(edits.size() - 1, new Edit.Replace(last.attribute(), values));
      } else if (field != Field.DN) {
        edits.add(replace(field.attribute(), value));
      }
    };
  }

  private Op editGroup(int user, boolean present) {
    return new Op.Modify(
        stored.groups[entries.hospital().coverOf(user)],
        List.of(new Edit.Member(MemberKind.MEMBER, stored.users[user], present)));
  }

  private Op add(BacklogWrites.Write write, Stamp stamp) {
    List<Edit> edits = new ArrayList<>();
    entries.device(write.key().number(), into(edits));
    long rid = firstRid + write.owner();
    edits.add(replace("objectSid", utf8(stored.domainSid + "-" + rid)));
    return new Op.Add(
        EntryId.created(stamp.origin(), rid),
        realistic
            ? new UUID(writes.draw(write.key().number()), writes.draw(~write.key().number()))
            : new UUID(stamp.origin().high(), stamp.origin().low() + stamp.originUsn()),
        nameOf(write),
        edits);
  }

  private List<Op> delete(BacklogWrites.Write write, Stamp stamp) {
    long id = EntryId.created(stamp.origin(), firstRid + write.owner());
    Op delete = new Op.Delete(id, stored.administrator);
    if (realistic) {
      long since = writes.addOf(write).micros() / 1000;
      return List.of(delete, new Op.HeldName(id, nameOf(write), since, Op.HeldName.Event.DELETE));
    }
    byte[] dn = entries.deviceDn(write.key().number()).toArray();
    return List.of(delete, new Op.Vacate(id, Removals.hash(dn)));
  }

  private Name nameOf(BacklogWrites.Write write) {
    String dn = entries.deviceDn(write.key().number()).toString();
    String rdn = dn.substring(0, dn.indexOf(','));
    return new Name(stored.siteOf(dn), rdn, rdn);
  }

  private static Edit replace(String attribute, byte[] value) {
    return new Edit.Replace(attribute, List.of(value));
  }
}
