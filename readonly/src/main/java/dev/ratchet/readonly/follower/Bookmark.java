package dev.ratchet.readonly.follower;

import dev.ratchet.disk.DamagedException;
import dev.ratchet.disk.Folder;
import dev.ratchet.disk.ReadOnlyDirectory;
import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.Change;
import dev.ratchet.model.Format;
import dev.ratchet.model.LayerHead;
import dev.ratchet.model.RunId;
import dev.ratchet.model.SessionToken;
import dev.ratchet.replication.record.Position;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What a copy holds, as of one USN of its own. For one thread at a time. */
final class Bookmark {
  private static final String FILE = "bookmark";

  /** Each origin's last change. */
  private final Map<RunId, Position> heads = new HashMap<>();

  /** The attributes whose values the copy lacks, apart from built-in secrets. */
  final Set<String> blanked = new HashSet<>();

  /** The added attributes of which it may hold values. */
  final Set<String> shown = new HashSet<>();

  /**
   * Whether it was made once the cluster had format 6. An older copy lacks the marks of locked
   * passwords, and its server has counted guesses without hearing of the sign-ins between them.
   */
  boolean ofSixthFormat;

  long usn;

  /** The copy has all that this journal had up to there. */
  Position reached;

  /** It includes all that the copy has, which is more for a while after a change of source. */
  SessionToken issued;

  Bookmark(Position seed, List<Position> lastChanges) {
    usn = seed.usn();
    reached = seed;
    issued = new SessionToken(seed.run(), seed.usn(), 0);
    lastChanges.forEach(head -> heads.put(head.run(), head));
  }

  static Bookmark load(Folder copy) throws IOException {
    ByteReader in =
        ReadOnlyDirectory.load(copy.path().resolve(FILE))
            .filter(file -> file.varInt() == Format.FOURTH)
            .orElseThrow(() -> new DamagedException("the copy's bookmark cannot be read"));
    Bookmark mark = new Bookmark(Position.read(in), in.list(Position::read));
    mark.usn = in.varLong();
    mark.issued = SessionToken.decode(in.bytes());
    mark.blanked.addAll(in.texts());
    mark.shown.addAll(in.texts());
    mark.ofSixthFormat = in.hasMore() && in.flag();
    return mark;
  }

  void save(Folder copy) {
    ByteWriter out = new ByteWriter().varLong(Format.FOURTH);
    reached.write(out);
    out.list(heads(), Position::write).varLong(usn).bytes(issued.encode());
    out.texts(blanked).texts(shown);
    ReadOnlyDirectory.save(copy.path().resolve(FILE), ofSixthFormat ? out.flag(true) : out);
  }

  Collection<Position> heads() {
    return heads.values();
  }

  boolean covers(Bookmark other) {
    return other.heads().stream().allMatch(its -> its.usn() <= head(its.run()));
  }

  /** False if it has the change already. A control record takes no USN here. */
  boolean pass(Change change) {
    long head = head(change.origin());
    if (change.originUsn() <= head) {
      return false;
    } else if (change.previousUsn() != head) {
      // Safety rule: no-gaps.
      throw new DamagedException("the copy lacks a change of the run " + change.origin());
    }
    heads.put(change.origin(), new Position(change.origin(), change.originUsn()));
    usn += change.control() ? 0 : 1;
    return true;
  }

  /** Layers take a USN for each write in them, and one more. False if it has them already. */
  boolean pass(LayerHead layers) {
    if (layers.isCoveredBy(this::head)) {
      return false;
    }
    for (LayerHead.Span span : layers.spans()) {
      if (span.lastUsn() > head(span.origin())) {
        heads.put(span.origin(), new Position(span.origin(), span.lastUsn()));
        usn += span.writes();
      }
    }
    usn++;
    return true;
  }

  private long head(RunId origin) {
    return heads.get(origin) instanceof Position last ? last.usn() : 0;
  }
}
