package dev.ratchet.directory;

import static dev.ratchet.directory.fixture.Fixture.set;

import com.github.luben.zstd.Zstd;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.fixture.Fixture;
import dev.ratchet.directory.search.Cursor;
import dev.ratchet.directory.search.Scope;
import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.Change;
import dev.ratchet.model.ChangeBlock;
import dev.ratchet.model.RunId;
import dev.ratchet.model.Stamp;
import dev.ratchet.replication.record.ChangeCodec;
import dev.ratchet.state.change.Edit;
import dev.ratchet.state.change.EntryId;
import dev.ratchet.state.change.Op;
import dev.ratchet.state.change.Payload;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.UUID;

/**
 * The changes that `bench shift` leads to on a generated hospital: six password resets and two
 * group edits to each new device and each delete.
 */
final class ShiftChanges {
  /** Whose passwords are reset, and how soon additions are undone. */
  enum Mix {
    UNIFORM,
    ZIPF,
    /** Uniform, and nothing that is added is soon removed, so a bulk round can drop little. */
    LASTING
  }

  private record Block(int count, int weight, int length, byte[] packed) implements ChangeBlock {
    @Override
    public List<Change> changes() {
      return ChangeCodec.read(new ByteReader(Zstd.decompress(packed, length)));
    }
  }

  /** Where the import's second segment, the first with ordinary entries, starts. */
  private static final long FIRST_USER = 1 << 15;

  private static final int BLOCK_CHANGES = 2000;

  /** About how many devices and memberships 256 sessions have added and not yet removed. */
  private static final int UNDONE_AFTER = 4096;

  private final SplittableRandom random = new SplittableRandom();
  private final RunId run = new RunId(random.nextLong(), random.nextLong());
  private final Queue<Op> memberships = new ArrayDeque<>();
  private final Mix mix;
  private final long users;
  private final long parent;
  private final long[] groups;
  private final String domainSid;
  private long usn;
  private long added;
  private long deleted;

  ShiftChanges(Fixture store, Mix mix) {
    this.mix = mix;
    Directory directory = store.directory;
    users = directory.published().identity().importedEntries() * 3 / 4;
    domainSid = directory.domainSid();
    parent = directory.children(EntryId.BASE, 1)[0];
    Cursor roles = store.cursor(directory.base().toString(), Scope.SUBTREE, "(cn=role-1*)");
    groups = Fixture.drain(roles).stream().mapToLong(Entry::id).toArray();
  }

  List<Change> next(int count) {
    long now = System.currentTimeMillis();
    List<Change> changes = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      changes.add(
          new Change(
              new Stamp(now + usn / 3, now, run, ++usn), usn - 1, false, Payload.encode(ops())));
    }
    return changes;
  }

  /** As compressed blocks, so that another process can apply them with cold code. */
  void save(Path file, long count) throws IOException {
    try (var out = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(file)))) {
      for (long left = count; left > 0; left -= BLOCK_CHANGES) {
        List<Change> changes = next(BLOCK_CHANGES);
        ByteWriter plain = new ByteWriter();
        ChangeCodec.write(changes, plain);
        byte[] packed = Zstd.compress(plain.toArray(), 1);
        out.writeInt(changes.stream().mapToInt(Change::weight).sum());
        out.writeInt(plain.size());
        out.writeInt(packed.length);
        out.write(packed);
      }
    }
  }

  static ChangeBlock read(DataInputStream in) throws IOException {
    int weight = in.readInt();
    int length = in.readInt();
    byte[] packed = new byte[in.readInt()];
    in.readFully(packed);
    return new Block(BLOCK_CHANGES, weight, length, packed);
  }

  private List<Op> ops() {
    int kind = random.nextInt(10);
    if (kind < 6) {
      return List.of(reset());
    } else if (kind < 8) {
      return List.of(editGroup());
    } else if (kind == 9 && deleted < (mix == Mix.LASTING ? added / 2 : added - UNDONE_AFTER)) {
      long id = EntryId.created(run, ++deleted);
      return List.of(
          new Op.Delete(id, EntryId.FIRST_IMPORTED), new Op.Vacate(id, random.nextLong()));
    }
    return List.of(addDevice());
  }

  private Op reset() {
    long rank = (long) Math.pow((double) users, random.nextDouble());
    long user = mix == Mix.ZIPF ? rank * 2_654_435_761L % users : random.nextLong(users);
    byte[] hash = new byte[28];
    random.nextBytes(hash);
    return Fixture.modify(
        FIRST_USER + user,
        set("userPassword", "{SSHA}" + Base64.getEncoder().encodeToString(hash)),
        set("description", "credential " + (1_799_000_000_000_000L + 333 * usn)),
        set("pwdChangedTime", "2027010512" + (1000 + usn / 3000 % 4960) + "Z"));
  }

  private Op editGroup() {
    if (mix != Mix.LASTING && memberships.size() >= UNDONE_AFTER) {
      return memberships.remove();
    }
    long user = FIRST_USER + random.nextLong(users);
    long group = groups[random.nextInt(groups.length)];
    if (mix != Mix.LASTING) {
      memberships.add(Fixture.modify(group, Fixture.member(user, false)));
    }
    return Fixture.modify(group, Fixture.member(user, true));
  }

  private Op addDevice() {
    String rdn = "cn=device-" + random.nextLong(1L << 50);
    return new Op.Add(
        EntryId.created(run, ++added),
        new UUID(random.nextLong(), random.nextLong()),
        Fixture.name(parent, rdn),
        List.of(
            new Edit.Value("objectClass", Fixture.bytes("top"), true),
            new Edit.Value("objectClass", Fixture.bytes("device"), true),
            Fixture.naming(rdn),
            set("serialNumber", "SN" + random.nextLong(1L << 40)),
            set("objectSid", domainSid + "-" + (100_000_000 + added)),
            set("description", "Badge reader"),
            set("ou", "Ward " + random.nextInt(30)),
            set("l", "Site " + random.nextInt(14))));
  }
}
