package dev.ratchet.ldap.feed;

import dev.ratchet.directory.entry.Attribute;
import dev.ratchet.ldap.message.LdapReply;
import dev.ratchet.ldap.results.EntryWriter;
import dev.ratchet.ldap.wire.BerWriter;
import dev.ratchet.ldap.wire.Tag;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Schema;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The messages of content synchronization (RFC 4533) that answer one request. */
public final class FeedWriter {
  private static final String DONE_OID = "1.3.6.1.4.1.4203.1.9.1.3";
  private static final String STATE_OID = "1.3.6.1.4.1.4203.1.9.1.2";
  private static final String INFO_OID = "1.3.6.1.4.1.4203.1.9.1.4";
  private static final int INTERMEDIATE_RESPONSE = 0x79;
  private static final int NEW_COOKIE = 0x80;
  private static final int REFRESH_DELETE = 0xA1;
  private static final int REFRESH_PRESENT = 0xA2;
  private static final int ID_SET = 0xA3;
  private static final int ADD = 1;
  private static final int MODIFY = 2;
  private static final int DELETE = 3;
  private static final byte[] TRUE = {(byte) 0xFF};

  private final int messageId;
  private final EntryWriter entries;
  private final @Nullable Attr entryCsn;
  private final ChangeNumbers numbers;

  /** {@code lastTime} is the time in the client's cookie. */
  public FeedWriter(int messageId, EntryWriter entries, Instant lastTime) {
    this.messageId = messageId;
    this.entries = entries;
    numbers = new ChangeNumbers(lastTime);
    Attr attr = Schema.standard().attr("entryCSN");
    entryCsn = entries.selection().selectsAsOperational(attr) ? attr : null;
  }

  void entry(UUID uuid, byte[] dn, List<Attribute> attributes, boolean refreshing, BerWriter out) {
    entry(uuid, dn, attributes, refreshing, null, out);
  }

  /** OpenLDAP deletes only entries whose entryCSN a cookie has passed. */
  void entry(
      UUID uuid,
      byte[] dn,
      List<Attribute> attributes,
      boolean refreshing,
      @Nullable FeedCookie held,
      BerWriter out) {
    List<Attribute> all = new ArrayList<>(attributes);
    if (entryCsn != null) {
      all.add(Attribute.of(entryCsn, List.of(numbers.forEntry())));
    }
    inState(refreshing ? ADD : MODIFY, uuid, dn, all, held, out);
  }

  void deleted(UUID uuid, byte[] dn, BerWriter out) {
    entries.tellsOfAbsence();
    inState(DELETE, uuid, dn, List.of(), null, out);
  }

  private void inState(
      int kind,
      UUID uuid,
      byte[] dn,
      List<Attribute> all,
      @Nullable FeedCookie held,
      BerWriter out) {
    int message = begin(out);
    entries.write(dn, all, out);
    int controls = out.begin(Tag.CONTROLS);
    int control = out.begin(Tag.SEQUENCE);
    out.text(Tag.OCTETS, STATE_OID);
    int value = out.begin(Tag.OCTETS);
    int state = out.begin(Tag.SEQUENCE);
    out.integer(Tag.ENUMERATED, kind);
    out.octets(Tag.OCTETS, bytes(uuid));
    if (held != null) {
      out.octets(Tag.OCTETS, held.encode(numbers.withinPass()));
    }
    end(out, state, value, control, controls, message);
  }

  /** Without their names, which the caller may have no right to read. */
  void gone(List<UUID> uuids, FeedCookie held, BerWriter out) {
    uuids.forEach(_ -> entries.tellsOfAbsence());
    info(
        out,
        () -> {
          int info = out.begin(ID_SET);
          out.octets(Tag.OCTETS, held.encode(numbers.withinPass()));
          out.octets(Tag.BOOLEAN, TRUE);
          int set = out.begin(Tag.SET);
          uuids.forEach(uuid -> out.octets(Tag.OCTETS, bytes(uuid)));
          end(out, set, info);
        });
  }

  void newCookie(FeedCookie cookie, BerWriter out) {
    info(out, () -> out.octets(NEW_COOKIE, cookie.encode(numbers.forCookie())));
  }

  /** After a {@code whole} result, the client drops each entry that was not in it. */
  void refreshEnded(FeedCookie cookie, boolean whole, BerWriter out) {
    info(
        out,
        () -> {
          int info = out.begin(whole ? REFRESH_PRESENT : REFRESH_DELETE);
          out.octets(Tag.OCTETS, cookie.encode(numbers.forCookie()));
          out.end(info);
        });
  }

  /** The same for a search that ends there. */
  LdapReply done(FeedCookie cookie, boolean whole) {
    BerWriter out = new BerWriter(1024);
    int value = out.begin(Tag.SEQUENCE);
    out.octets(Tag.OCTETS, cookie.encode(numbers.forCookie()));
    if (!whole) {
      out.octets(Tag.BOOLEAN, TRUE);
    }
    out.end(value);
    return LdapReply.success().withControl(DONE_OID, out.toArray());
  }

  private void info(BerWriter out, Runnable content) {
    int message = begin(out);
    int response = out.begin(INTERMEDIATE_RESPONSE);
    out.text(Tag.field(0), INFO_OID);
    int value = out.begin(Tag.field(1));
    content.run();
    end(out, value, response, message);
  }

  private int begin(BerWriter out) {
    int message = out.begin(Tag.SEQUENCE);
    out.integer(Tag.INTEGER, messageId);
    return message;
  }

  private static void end(BerWriter out, int... innermostFirst) {
    for (int mark : innermostFirst) {
      out.end(mark);
    }
  }

  private static byte[] bytes(UUID uuid) {
    return new ByteWriter(16)
        .fixed64(uuid.getMostSignificantBits())
        .fixed64(uuid.getLeastSignificantBits())
        .toArray();
  }
}
