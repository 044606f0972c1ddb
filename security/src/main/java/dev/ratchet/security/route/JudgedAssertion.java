package dev.ratchet.security.route;

import com.unboundid.asn1.ASN1Element;
import com.unboundid.asn1.ASN1Exception;
import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.model.ReplicaHandle;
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
public record JudgedAssertion(Filter assertion, Dn dn, long entryId, SessionToken basis) {
  /** How often the terms are judged before the client is told to try again. */
  public static final int MOST_JUDGEMENTS = 8;

  public static JudgedAssertion read(ByteReader in) {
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

  public void write(ByteWriter out) {
    out.bytes(assertion.encode().encode())
        .text(dn.toString())
        .fixed64(entryId)
        .bytes(basis.encode());
  }

  /**
   * What takes the place of the write's own assertion. Null if the entry may not be the one that
   * was judged.
   */
  public @Nullable UnaryOperator<WriteOptions> conditions(
      Directory directory, ReplicaHandle replica) {
    return basis.run().equals(replica.sessionToken(0).run())
            && directory.get(dn) instanceof Entry entry
            && entry.id() == entryId
            && entry.usnChanged() <= directory.clientUsn(basis.usn())
        ? options -> options.asserting(assertion).unlessChanged(List.of(entry))
        : null;
  }
}
