package dev.ratchet.ldap.operation;

import com.unboundid.asn1.ASN1Element;
import com.unboundid.asn1.ASN1Exception;
import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.ldap.serving.ServingRun;
import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.SessionToken;
import dev.ratchet.schema.Dn;
import dev.ratchet.write.request.WriteOptions;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * An assertion whose {@link LocalTerms} the sender of a write has judged. The sender then showed
 * all of {@code basis}, and the receiver shows all that the sender did. So if the receiver's entry
 * has not changed since {@code basis}, it is the one that was judged.
 *
 * @param basis it counts only if it is a point in the receiver's own journal
 */
record JudgedAssertion(Filter assertion, Dn dn, long entryId, SessionToken basis) {
  static JudgedAssertion read(ByteReader in) {
    try {
      return new JudgedAssertion(
          Filter.decode(ASN1Element.decode(in.bytes())),
          Dn.of(in.text()),
          in.fixed64(),
          SessionToken.decode(in.bytes()));
    } catch (ASN1Exception | LDAPException e) {
      throw new IllegalArgumentException("a server passed on a malformed assertion", e);
    }
  }

  void write(ByteWriter out) {
    out.bytes(assertion.encode().encode())
        .text(dn.toString())
        .fixed64(entryId)
        .bytes(basis.encode());
  }

  /**
   * What takes the place of the write's own assertion. Null if the entry may not be the one that
   * was judged.
   */
  @Nullable UnaryOperator<WriteOptions> conditions(ServingRun run) {
    return basis.run().equals(run.replica.sessionToken(0).run())
            && run.directory.get(dn) instanceof Entry entry
            && entry.id() == entryId
            && entry.usnChanged() <= run.directory.clientUsn(basis.usn())
        ? options -> options.asserting(assertion).unlessChanged(List.of(entry))
        : null;
  }
}
