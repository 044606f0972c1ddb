package dev.ratchet.fuzz;

import static dev.ratchet.fuzz.Parser.require;

import dev.ratchet.schema.Dn;
import dev.ratchet.schema.MatchingRule;
import dev.ratchet.schema.Rdn;
import dev.ratchet.schema.Syntax;
import java.util.List;

/** Names and other values. A name that is accepted can be stored as text and read again. */
final class NameParser implements Parser {
  @Override
  public List<byte[]> samples() {
    return Parser.utf8(
        "cn=a\u00adb\\09+sn=\u200b,dc=x",
        "uid=ann,ou=People,dc=clinic,dc=example",
        "CN=Lee\\, Ann + sn=\"L e e\" ; 2.5.4.11=#0403616263, dc=x",
        "seeAlso=member=cn\\3Dx\\2Cdc=y,cn=Zoe\u0308 \uFB01\u337F",
        "uidNumber=-12+telephoneNumber=\\+1 555-01+createTimestamp=20270105120000.5\\+0100",
        "postalAddress=a $ b+entryUUID=0a1b2c3d-0000-4000-8000-00000000000f+objectClass=2.5.6.6");
  }

  @Override
  public boolean accepts(byte[] input) {
    for (MatchingRule rule : MatchingRule.values()) {
      var _ = rule.normalize(input);
      var _ = rule.prepare(input);
    }
    for (Syntax syntax : Syntax.values()) {
      var _ = syntax.accepts(input);
    }
    Dn dn = Dn.parseOrNull(input);
    if (dn == null) {
      return false;
    }
    require(dn.equals(Dn.parseOrNull(dn.toString())), "a name's text reads as another name");
    for (Rdn rdn : dn.rdns()) {
      require(rdn.equals(Rdn.of(rdn.toString())), "an RDN's text reads as another RDN");
      require(!rdn.visible().avas().isEmpty(), "an RDN looks like nothing");
      require(!rdn.avas().isEmpty(), "an RDN has no value");
      require(rdn.normalized().indexOf(',') < 0, "a normal form holds a comma");
    }
    return true;
  }
}
