package dev.ratchet.bench.backlog;

import static dev.ratchet.bench.hospital.Utf8Buffer.utf8;

import dev.ratchet.bench.history.Key;
import dev.ratchet.bench.hospital.Entries;
import dev.ratchet.bench.hospital.EntrySink;
import dev.ratchet.bench.hospital.Extras;
import dev.ratchet.bench.hospital.Field;
import dev.ratchet.bench.hospital.Hospital;
import dev.ratchet.model.Stamp;
import dev.ratchet.schema.Types;
import dev.ratchet.state.EntryState;
import dev.ratchet.state.change.Author;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.KeptValues;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.state.change.Name;
import dev.ratchet.state.change.Op;
import dev.ratchet.state.change.PasswordLineage;
import dev.ratchet.state.change.Payload;
import dev.ratchet.state.change.Provenance;
import dev.ratchet.state.change.Provenance.Prior;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Spells a backlog's writes as a server does when a client makes them, which {@code
 * GeneratedBacklogTest} holds against a real journal. For one thread.
 */
final class BacklogPayloads {
  private static final DateTimeFormatter GENERALIZED_TIME =
      DateTimeFormatter.ofPattern("uuuuMMddHHmmss'Z'").withZone(ZoneOffset.UTC);

  /** In a realistic backlog, one reset in so many changes other attributes too. */
  private static final int RESETS_AN_EXTRA = 8;

  private static final List<Provenance.Overwritten> ONE_MEMBER =
      List.of(
          new Provenance.Overwritten(
              0, null, List.of(new Prior(0, Prior.Kind.IMPLIED, List.of()))));

  private final BacklogWrites writes;
  private final BacklogPast past;
  private final Entries entries;
  private final StoredHospital stored;
  private final long firstRid;

  BacklogPayloads(
      Hospital hospital,
      StoredHospital stored,
      BacklogWrites writes,
      BacklogPast past,
      long firstRid) {
    this.writes = writes;
    this.past = past;
    entries = new Entries(hospital);
    this.stored = stored;
    this.firstRid = firstRid;
  }

  byte[] of(BacklogWrites.Write write, Stamp stamp) {
    return switch (write.key().kind()) {
      case PASSWORD -> reset(write);
      case COVER -> encode(write, List.of(editGroup(write)), ONE_MEMBER, KeptValues.NONE);
      case DEVICE ->
          encode(
              write,
              write.value() == Key.PRESENT ? List.of(add(write, stamp)) : delete(write, stamp),
              List.of(),
              KeptValues.NONE);
    };
  }

  private byte[] encode(
      BacklogWrites.Write write,
      List<Op> ops,
      List<Provenance.Overwritten> overwritten,
      KeptValues kept) {
    Author author = new Author(stored.administrator, Author.Command.NONE);
    String server = BacklogPast.serverOf(write);
    return Payload.encode(
        ops, new Provenance(author, server, overwritten, 0, List.of(), 0, kept, 0));
  }

  /** A modify's edits, each with what it found. */
  private static final class Edits {
    final List<Edit> made = new ArrayList<>();
    final List<Prior> priors = new ArrayList<>();

    void add(Edit edit, Prior.Kind found) {
      priors.add(new Prior(made.size(), found, List.of()));
      made.add(edit);
    }

    void add(Edit.Replace edit, List<byte[]> found) {
      if (Arrays.deepEquals(edit.values().toArray(), found.toArray())) {
        add(edit, Prior.Kind.IMPLIED);
      } else {
        priors.add(new Prior(made.size(), Prior.Kind.LISTED, found));
        made.add(edit);
      }
    }
  }

  private byte[] reset(BacklogWrites.Write write) {
    int user = (int) write.owner();
    long version = write.value();
    BacklogWrites.Write earlier = past.resetBefore(write);
    byte[] hash = entries.backlogHash(user, version).toArray();
    Edits edits = new Edits();
    edits.add(replace(Field.USER_PASSWORD.attribute(), hash), Prior.Kind.WITHHELD);
    edits.add(
        replace(Field.DESCRIPTION.attribute(), entries.credential(version).toArray()),
        List.of(entries.credential(earlier == null ? 0 : earlier.value()).toArray()));
    if (entries.hospital().realistic() && version % RESETS_AN_EXTRA == 0) {
      addExtras(user, version, edits);
    }
    // The password policy adds the rest. It ends any other hash and any lockout.
    edits.add(
        replace(Types.PWD_CHANGED_TIME.name(), timeOf(write)),
        earlier == null ? List.of() : List.of(timeOf(earlier)));
    edits.add(new Edit.Replace("sambaNTPassword", List.of()), Prior.Kind.IMPLIED);
    edits.add(
        new Edit.Restate(Types.PWD_ACCOUNT_LOCKED_TIME.name(), 1, List.of()), Prior.Kind.IMPLIED);
    edits.add(new Edit.Replace(Types.LOCKOUT_END.name(), List.of()), Prior.Kind.IMPLIED);
    Stamp found = earlier == null ? EntryState.IMPORTED : past.stampOf(earlier);
    return encode(
        write,
        List.of(new Op.Modify(stored.users[user], edits.made)),
        List.of(new Provenance.Overwritten(0, null, edits.priors)),
        new KeptValues(PasswordLineage.of(found, List.of(), List.of(hash)), List.of()));
  }

  /** They are taken to find the imported values. */
  private void addExtras(int user, long version, Edits edits) {
    List<Edit> imported = new ArrayList<>();
    entries.user(user, 0, into(imported));
    List<Edit> extras = new ArrayList<>();
    new Extras(writes.draw(version), into(extras)).ofUser();
    for (Edit extra : extras) {
      Edit.Replace edit = (Edit.Replace) extra;
      List<byte[]> found = List.of();
      for (Edit other : imported) {
        if (other instanceof Edit.Replace old && old.attribute().equals(edit.attribute())) {
          found = old.values();
        }
      }
      edits.add(edit, found);
    }
  }

  private static byte[] timeOf(BacklogWrites.Write write) {
    return utf8(GENERALIZED_TIME.format(Instant.ofEpochMilli(write.micros() / 1000)));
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

  private Op editGroup(BacklogWrites.Write write) {
    int user = (int) write.owner();
    boolean present = write.value() == Key.PRESENT;
    return new Op.Modify(
        stored.groups[entries.hospital().coverOf(user)],
        List.of(new Edit.Member(MemberKind.MEMBER, stored.users[user], present)));
  }

  private Op add(BacklogWrites.Write write, Stamp stamp) {
    List<Edit> edits = new ArrayList<>();
    entries.device(write.key().number(), into(edits));
    long rid = firstRid + write.owner();
    edits.add(replace(Types.OBJECT_SID.name(), utf8(stored.domainSid + "-" + rid)));
    return new Op.Add(
        EntryId.created(stamp.origin(), rid),
        EntryId.uuid(stamp.origin(), stamp.originUsn()),
        nameOf(write),
        edits);
  }

  private List<Op> delete(BacklogWrites.Write write, Stamp stamp) {
    long id = EntryId.created(stamp.origin(), firstRid + write.owner());
    long since = past.stampOf(writes.addOf(write)).version();
    return List.of(
        new Op.Delete(id, stored.administrator),
        new Op.HeldName(id, nameOf(write), since, Op.HeldName.Event.DELETE));
  }

  private Name nameOf(BacklogWrites.Write write) {
    String dn = entries.deviceDn(write.key().number()).toString();
    String rdn = dn.substring(0, dn.indexOf(','));
    return new Name(stored.siteOf(dn), rdn, rdn);
  }

  private static Edit.Replace replace(String attribute, byte[] value) {
    return new Edit.Replace(attribute, List.of(value));
  }
}
