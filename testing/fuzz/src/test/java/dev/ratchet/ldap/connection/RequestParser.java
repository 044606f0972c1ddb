package dev.ratchet.ldap.connection;

import com.unboundid.ldap.protocol.AddRequestProtocolOp;
import com.unboundid.ldap.protocol.DeleteRequestProtocolOp;
import com.unboundid.ldap.protocol.ExtendedRequestProtocolOp;
import com.unboundid.ldap.protocol.LDAPMessage;
import com.unboundid.ldap.protocol.ModifyDNRequestProtocolOp;
import com.unboundid.ldap.protocol.ModifyRequestProtocolOp;
import com.unboundid.ldap.protocol.SearchRequestProtocolOp;
import com.unboundid.ldap.sdk.Attribute;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import com.unboundid.ldap.sdk.SearchRequest;
import com.unboundid.ldap.sdk.SearchScope;
import com.unboundid.ldap.sdk.controls.AssertionRequestControl;
import com.unboundid.ldap.sdk.controls.ServerSideSortRequestControl;
import com.unboundid.ldap.sdk.controls.SimplePagedResultsControl;
import com.unboundid.ldap.sdk.controls.SortKey;
import com.unboundid.ldap.sdk.extensions.PasswordModifyExtendedRequest;
import dev.ratchet.fuzz.Parser;
import dev.ratchet.ldap.capacity.ClientMemory;
import dev.ratchet.ldap.message.Extensions;
import dev.ratchet.ldap.message.Filters;
import dev.ratchet.ldap.message.LdapRequest;
import dev.ratchet.ldap.message.Query;
import dev.ratchet.ldap.message.RequestControl;
import dev.ratchet.ldap.message.Updates;
import dev.ratchet.ldap.results.PagedSearches;
import dev.ratchet.ldap.results.Selection;
import dev.ratchet.ldap.results.ServerSideSort;
import dev.ratchet.ldap.wire.BerException;
import dev.ratchet.ldap.wire.BerReader;
import dev.ratchet.ldap.wire.MessageBuffer;
import dev.ratchet.ldap.wire.Tag;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.Schema;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.stream.Stream;

/** An LDAP request, from its framing to the last step before the directory is asked. */
public final class RequestParser implements Parser {
  private static final String NAME = "cn=pump+serialNumber=1,dc=x";
  private static final Schema SCHEMA = Schema.standard();

  @Override
  public List<byte[]> samples() throws LDAPException {
    String filter =
        "(&(uid=u7)(|(cn=Us*e*7)(!(uidNumber>=5))(sn~=x)(mail=*)(cn:dn:2.5.13.5:=a)(:2.5.13.2:=b)))";
    return Stream.of(
            new LDAPMessage(
                2,
                new SearchRequestProtocolOp(
                    new SearchRequest(NAME, SearchScope.SUB, filter, "cn;lang-de", "+")),
                new SimplePagedResultsControl(1),
                new ServerSideSortRequestControl(new SortKey("cn", "2.5.13.3", true))),
            new LDAPMessage(
                2,
                new AddRequestProtocolOp(
                    NAME,
                    List.of(new Attribute("objectClass", "device"), new Attribute("owner", NAME)))),
            new LDAPMessage(
                2,
                new ModifyRequestProtocolOp(
                    NAME,
                    List.of(
                        new Modification(ModificationType.REPLACE, "member", "cn=a", "cn=b"),
                        new Modification(ModificationType.INCREMENT, "gidNumber", "1")))),
            new LDAPMessage(2, new ModifyDNRequestProtocolOp(NAME, "cn=pump", false, "dc=y")),
            new LDAPMessage(
                2, new DeleteRequestProtocolOp(NAME), new AssertionRequestControl("(cn=p*)")),
            new LDAPMessage(
                2,
                new ExtendedRequestProtocolOp(
                    Extensions.PASSWORD_MODIFY,
                    new PasswordModifyExtendedRequest(NAME, "a", "b").getValue())))
        .map(message -> message.encode().encode())
        .toList();
  }

  @Override
  public boolean accepts(byte[] input) {
    MessageBuffer inbox = new MessageBuffer();
    try {
      inbox.add(Unpooled.copiedBuffer(input));
      long length = inbox.nextLength();
      if (length == MessageBuffer.UNKNOWN || !inbox.holds(length)) {
        return false;
      }
      BerReader in = new BerReader(inbox.take((int) length));
      read(new LdapRequest(in.integer(Tag.INTEGER), in, 0, 0, 1 << 20));
      return true;
    } catch (BerException | LDAPException refused) {
      return false;
    } finally {
      inbox.clear();
    }
  }

  private static void read(LdapRequest request) throws LDAPException {
    request.check();
    var _ = request.weight();
    var _ = Filters.assertion(request);
    switch (request.operation) {
      case SEARCH -> search(request);
      case ADD, MODIFY, DELETE, RENAME -> {
        var _ = Footprint.read(request, SCHEMA);
        var _ = Updates.read(request, SCHEMA);
      }
      case EXTENDED -> {
        var _ = Footprint.read(request, SCHEMA);
      }
      case BIND, COMPARE -> {}
    }
  }

  private static void search(LdapRequest request) throws LDAPException {
    Query query = Query.read(request.body());
    var _ = query.baseDn();
    var _ = Selection.of(query.attributes(), SCHEMA);
    var filter = Filters.read(query.filter());
    if (Filter.compiledBytes(filter, SCHEMA) < 1 << 20) {
      var _ = Filter.compile(filter, SCHEMA);
    }
    if (request.control(RequestControl.PAGING) instanceof LdapRequest.Given paging) {
      var _ = PagedSearches.Page.read(paging.value());
    }
    if (request.control(RequestControl.SORT) instanceof LdapRequest.Given sort) {
      var _ = ServerSideSort.of(sort.value(), SCHEMA, new ClientMemory(1 << 20));
    }
  }
}
