package dev.ratchet.ldap.feed;

import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.ldap.wire.BerWriter;
import java.util.List;
import java.util.UUID;

/** Brings one pass's changes to a client, in the messages that it needs. */
interface Delivery {
  void entry(Entry entry, BerWriter out) throws LDAPException;

  /** None of these lies below another. */
  void gone(List<UUID> uuids, BerWriter out);

  /** After the last entry. Sends a little, and returns whether there was anything to send. */
  default boolean finish(BerWriter out) {
    return false;
  }

  default long heldBytes() {
    return 0;
  }
}
