package dev.ratchet.ldap.operation;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.ResultCode;
import dev.ratchet.directory.entry.BusyEntryException;
import dev.ratchet.directory.entry.Timeless;
import dev.ratchet.directory.published.Dependence;
import dev.ratchet.directory.search.SearchShape;
import dev.ratchet.ldap.message.LdapReply;
import dev.ratchet.ldap.message.LdapRequest;
import dev.ratchet.ldap.serving.ServingRun;
import dev.ratchet.ldap.wire.BerException;
import dev.ratchet.ldap.wire.BerReader;
import dev.ratchet.ldap.wire.Tag;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.AttributeType;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Filter;
import dev.ratchet.schema.FilterTarget;
import dev.ratchet.schema.MatchingRule;
import dev.ratchet.schema.Schema;
import dev.ratchet.security.access.ReadAccess;
import dev.ratchet.security.access.ReadTrail;
import dev.ratchet.security.policy.Caller;
import java.util.function.Predicate;

/** The compare operation, which is an equality filter on one entry with more exact refusals. */
public final class Compare {
  private Compare() {}

  public static LdapReply reply(ClientSession session, LdapRequest request) {
    return Timeless.ifUnknown(session.run().directory.published(), () -> answer(session, request));
  }

  private static LdapReply answer(ClientSession session, LdapRequest request) {
    try {
      return run(session, request);
    } catch (LDAPException refusal) {
      return LdapReply.of(refusal);
    } catch (BusyEntryException e) {
      return new LdapReply(ResultCode.BUSY, e.reason());
    } catch (BerException e) {
      return LdapReply.malformed(e);
    }
  }

  private static LdapReply run(ClientSession session, LdapRequest request) throws LDAPException {
    BerReader in = request.body();
    String name = in.text(Tag.OCTETS);
    BerReader assertion = in.enter(Tag.SEQUENCE);
    String description = assertion.text(Tag.OCTETS);
    byte[] value = assertion.octets(Tag.OCTETS);

    ServingRun run = session.run();
    Caller caller = session.callerOf(request);
    Schema schema = run.directory.schema();
    Dn dn = Dn.parse(name);
    Attr attr = schema.attr(description);
    if (ReadAccess.declaredSecret(attr.type())) {
      Bind.requireConfidential(session);
    }
    Filter equal =
        Filter.compile(
            com.unboundid.ldap.sdk.Filter.createEqualityFilter(description, value), schema);
    checkComparable(attr, value, equal);
    Filter present =
        Filter.compile(com.unboundid.ldap.sdk.Filter.createPresenceFilter(description), schema);
    if (run.serverEntries.get(dn) instanceof FilterTarget own) {
      return answer(attr, equal, present, own, _ -> true);
    }
    ReadTrail trail = run.security.trail(caller, session.clientAddress());
    ReadAccess access = run.security.searchAccess(caller).leaving(trail);
    LdapReply reply;
    try {
      reply =
          TargetEntry.read(
              run.directory,
              dn,
              request,
              access,
              entry -> {
                Dependence.shows(entry.id());
                trail.tests(equal, entry, false);
                return answer(
                    attr,
                    equal,
                    present,
                    access.asSeen(entry),
                    type -> access.entry(entry) && access.attribute(entry, type));
              });
    } catch (LDAPException refusal) {
      reply = LdapReply.of(refusal);
    }
    if (trail.report("compare", name, reply.code, SearchShape.textOf(equal))) {
      request.audited = true;
    }
    return reply;
  }

  private static LdapReply answer(
      Attr attr,
      Filter equal,
      Filter present,
      FilterTarget target,
      Predicate<AttributeType> readable) {
    if (!readable.test(attr.type()) || target.withholds(equal)) {
      return noRight(attr);
    }
    if (equal.matches(target, readable)) {
      return new LdapReply(ResultCode.COMPARE_TRUE, "");
    }
    if (target.negated().withholds(equal)) {
      return noRight(attr);
    }
    boolean has = present.matches(target, readable);
    return new LdapReply(has ? ResultCode.COMPARE_FALSE : ResultCode.NO_SUCH_ATTRIBUTE, "");
  }

  private static LdapReply noRight(Attr attr) {
    return new LdapReply(ResultCode.INSUFFICIENT_ACCESS_RIGHTS, "no right to read " + attr);
  }

  private static void checkComparable(Attr attr, byte[] value, Filter equal) throws LDAPException {
    if (!attr.type().known()) {
      throw new LDAPException(ResultCode.UNDEFINED_ATTRIBUTE_TYPE, attr + " is not in the schema");
    }
    MatchingRule rule = attr.type().equality();
    if (rule == null) {
      throw new LDAPException(ResultCode.INAPPROPRIATE_MATCHING, attr + " has no equality rule");
    }
    if (rule.normalize(value) == null || equal.equals(Filter.Constant.UNDEFINED)) {
      throw new LDAPException(
          ResultCode.INVALID_ATTRIBUTE_SYNTAX, "the value does not fit the syntax of " + attr);
    }
  }
}
