package dev.ratchet.reference.route;

import com.unboundid.ldap.sdk.Entry;
import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.reference.draw.Dice;
import dev.ratchet.reference.model.Handles.Kind;
import dev.ratchet.reference.model.SignIns;
import dev.ratchet.reference.model.Truth;
import dev.ratchet.reference.model.View;
import dev.ratchet.reference.server.Mismatch;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/** What a server works out about an account: its tokenGroups, and why it cannot sign in. */
public final class Accounts implements Route {
  @Override
  public void check(Sight sight, Dice dice) throws LDAPException {
    List<String> people = sight.view().all(Kind.PERSON);
    people.forEach(account -> checkObstacles(sight, account));
    if (!people.isEmpty()) {
      checkTokenGroups(sight, dice.pick(people));
    }
  }

  private static void checkObstacles(Sight sight, String account) {
    SignIns signIns = new SignIns(sight.view(), account);
    var entry = sight.server().directory().get(UUID.fromString(sight.uuids().of(account)));
    List<String> reasons = sight.server().security().obstacles(entry, _ -> true);
    boolean barred = signIns.isBarred() == Truth.YES || signIns.lacksToken() == Truth.YES;
    if (reasons.isEmpty() ? barred : signIns.worksWithEveryPassword()) {
      throw new Mismatch("obstacles", "those of " + account + " are " + reasons);
    }
  }

  private static void checkTokenGroups(Sight sight, String account) throws LDAPException {
    View view = sight.view();
    String dn = sight.uuids().toProduct(view.tree.dn(account));
    byte[][] sids =
        sight
            .client()
            .connection
            .getEntry(dn, "tokenGroups")
            .getAttributeValueByteArrays("tokenGroups");
    List<String> rids = Stream.of(sids == null ? new byte[0][] : sids).map(Accounts::rid).toList();
    for (Entry entry : sight.inBase()) {
      String group = sight.uuids().handle(entry);
      if (Kind.GROUP.has(group)) {
        boolean shown = rids.stream().anyMatch(entry.getAttributeValue("objectSid")::endsWith);
        if (view.givesToken(group, account) == (shown ? Truth.NO : Truth.YES)) {
          throw new Mismatch("tokenGroups", account + (shown ? " has " : " lacks ") + group);
        }
      }
    }
  }

  private static String rid(byte[] sid) {
    return "-" + ByteBuffer.wrap(sid).order(ByteOrder.LITTLE_ENDIAN).getInt(sid.length - 4);
  }
}
