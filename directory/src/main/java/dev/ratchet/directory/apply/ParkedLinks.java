package dev.ratchet.directory.apply;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.Stamp;
import dev.ratchet.state.MemberLink;
import dev.ratchet.state.change.MemberKind;
import dev.ratchet.store.Database;
import dev.ratchet.store.Family;
import dev.ratchet.store.KeyValueBatch;
import dev.ratchet.store.Keys;
import java.util.function.BiConsumer;

/**
 * A deleted group's links, kept apart for an undelete, also after a purge, so that reading a member
 * never passes over them. The whole link is in the key, so parking one needs no read.
 */
public final class ParkedLinks {
  private ParkedLinks() {}

  public static byte[] prefix(long group) {
    return Keys.prefix(Keys.PARKED_LINK_INDEX, Keys.number(group));
  }

  public static void park(long member, MemberLink link, KeyValueBatch batch) {
    ByteWriter key = new ByteWriter().raw(prefix(link.group()));
    link.stamp().write(key.unsignedByte(link.kind().code()).flag(link.present()));
    if (link.isRepeat()) {
      key.varLong(link.began());
    }
    if (link.beneath() instanceof MemberLink.Beneath beneath) {
      beneath.stamp().write(key);
      key.varLong(beneath.began());
    }
    batch.put(Family.INDEX, key.fixed64(member).toArray(), Database.NONE);
  }

  /** Gives each member's ID and link. */
  public static void forEach(Database database, long group, BiConsumer<Long, MemberLink> visitor) {
    byte[] prefix = prefix(group);
    database.scan(
        Family.INDEX,
        prefix,
        Keys.after(prefix),
        at -> {
          byte[] key = at.key();
          ByteReader in = new ByteReader(key);
          in.skip(prefix.length);

          MemberLink link =
              new MemberLink(
                  group, MemberKind.ofCode(in.unsignedByte()), in.flag(), Stamp.read(in));
          if (key.length - in.position() > Long.BYTES) {
            long began = in.varLong();
            MemberLink.Beneath beneath =
                key.length - in.position() > Long.BYTES
                    ? new MemberLink.Beneath(Stamp.read(in), in.varLong())
                    : null;
            link = new MemberLink(group, link.kind(), true, link.stamp(), began, beneath);
          }
          visitor.accept(in.fixed64(), link);
          return true;
        });
  }
}
