package dev.ratchet.reference.route;

import com.unboundid.asn1.ASN1OctetString;
import com.unboundid.ldap.sdk.Entry;
import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.IntermediateResponse;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.LDAPResult;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.ldap.sdk.SearchRequest;
import com.unboundid.ldap.sdk.SearchResult;
import com.unboundid.ldap.sdk.SearchResultEntry;
import com.unboundid.ldap.sdk.SearchScope;
import com.unboundid.ldap.sdk.controls.ContentSyncDoneControl;
import com.unboundid.ldap.sdk.controls.ContentSyncInfoIntermediateResponse;
import com.unboundid.ldap.sdk.controls.ContentSyncRequestControl;
import com.unboundid.ldap.sdk.controls.ContentSyncRequestMode;
import com.unboundid.ldap.sdk.controls.ContentSyncState;
import com.unboundid.ldap.sdk.controls.ContentSyncStateControl;
import dev.ratchet.reference.draw.Dice;
import dev.ratchet.reference.model.Attribute;
import dev.ratchet.reference.model.Expected;
import dev.ratchet.reference.model.Handles;
import dev.ratchet.reference.model.SignIns;
import dev.ratchet.reference.model.Tree;
import dev.ratchet.reference.server.Client;
import dev.ratchet.reference.server.Mismatch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;

/** Consumers of the change feed. Some keep to one server, and one goes to any. */
public final class Feeds implements Route {
  /** They change with other entries, or differ from server to server. */
  static final Set<String> UNTRACKED =
      Set.of(
          "memberOf",
          "hasSubordinates",
          "uSNChanged",
          "modifyTimestamp",
          "whenChanged",
          "ratchetLastSignIn");

  private static final String[] ATTRIBUTES = {
    "*", "entryUUID", "ratchetMemberEnd", "nsAccountLock", "pwdEndTime", "pwdStartTime"
  };

  private static final List<String> SECRETS =
      Stream.of(Attribute.values()).filter(Attribute::isSecret).map(it -> it.ldapName).toList();

  private static final List<String> FILTERS =
      List.of(
          "(objectClass=*)",
          "(|(description=x)(uniqueMember=*)(uid=ann))",
          "(|(memberOf=cn=nurses,dc=h)(manager=uid=ann,ou=icu,dc=h))");

  private final Map<String, Copy> copies = new HashMap<>();

  @Override
  public void check(Sight sight, Dice dice) throws LDAPException {
    check(sight, dice, false);
  }

  void check(Sight sight, Dice dice, boolean delegate) throws LDAPException {
    Filter filter = sight.narrow(dice.oneIn(2) ? Client.ANY : Filter.create(dice.pick(FILTERS)));
    boolean roams = dice.oneIn(3);
    Copy copy = copies.computeIfAbsent((roams ? "" : sight.name()) + filter, _ -> new Copy());
    LDAPResult result = copy.refresh(sight.client(), filter);
    if (result.getResultCode().equals(ResultCode.SUCCESS)) {
      var searched = sight.client().search(Tree.BASE_DN, filter, ATTRIBUTES);
      Mismatch.requireEqual(
          "feed",
          judged(sight, sight.storedLines(searched), delegate),
          judged(sight, sight.uuids().lines(copy.entries.values()), delegate));
    } else if (!roams || !result.getResultCode().equals(ResultCode.BUSY)) {
      throw new Mismatch("feed", result.toString());
    }
  }

  /** The feed sends nothing when only time passes, and otherwise the hashes that a search shows. */
  private static Set<String> judged(Sight sight, Set<String> lines, boolean delegate) {
    lines.removeIf(line ->
        delegate
            && SECRETS.contains(Expected.attributeOf(line))
            && Handles.isNumbered(Expected.entryOf(line))
            && new SignIns(sight.view(), Expected.entryOf(line)).dependsOnTime());
    return lines;
  }

  /** A consumer as RFC 4533 describes it. */
  private static final class Copy {
    final Map<UUID, Entry> entries = new HashMap<>();
    private ASN1OctetString cookie;

    LDAPResult refresh(Client client, Filter filter) throws LDAPException {
      SearchRequest request = new SearchRequest(Tree.BASE_DN, SearchScope.SUB, filter, ATTRIBUTES);
      request.addControl(
          new ContentSyncRequestControl(ContentSyncRequestMode.REFRESH_ONLY, cookie, false));
      List<IntermediateResponse> notices = new ArrayList<>();
      request.setIntermediateResponseListener(notices::add);
      LDAPResult result = client.send(request);
      if (result.getResultCode().equals(ResultCode.SUCCESS)) {
        take((SearchResult) result, notices);
      }
      return result;
    }

    private void take(SearchResult result, List<IntermediateResponse> notices)
        throws LDAPException {
      List<UUID> present = new ArrayList<>();
      for (IntermediateResponse notice : notices) {
        var info = ContentSyncInfoIntermediateResponse.decode(notice);
        List<UUID> listed = info.getEntryUUIDs() == null ? List.of() : info.getEntryUUIDs();
        listed.forEach(info.refreshDeletes() ? entries::remove : present::add);
      }
      for (SearchResultEntry entry : result.getSearchEntries()) {
        ContentSyncStateControl state = ContentSyncStateControl.get(entry);
        present.add(state.getEntryUUID());
        if (state.getState() == ContentSyncState.DELETE) {
          entries.remove(state.getEntryUUID());
        } else if (state.getState() != ContentSyncState.PRESENT) {
          entries.put(state.getEntryUUID(), entry);
        }
      }
      ContentSyncDoneControl done = ContentSyncDoneControl.get(result);
      if (!done.refreshDeletes()) {
        entries.keySet().retainAll(present);
      }
      cookie = done.getCookie();
    }
  }
}
