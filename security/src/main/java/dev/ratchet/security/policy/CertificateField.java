package dev.ratchet.security.policy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.schema.Dn;
import dev.ratchet.schema.MatchingRule;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.jspecify.annotations.Nullable;

/** The part of a client's certificate that names its account. */
public enum CertificateField {
  /** The whole subject, which is the account's DN. */
  SUBJECT("entryDN"),
  CN("cn"),
  UID("uid"),
  MAIL("mail"),
  UPN("userPrincipalName"),
  DNS("cn");

  private static final int OTHER_NAME = 0;
  private static final int MAIL_NAME = 1;
  private static final int DNS_NAME = 2;
  static final String UPN_OID = "1.3.6.1.4.1.311.20.2.3";
  private static final Pattern HOST = Pattern.compile("([\\w*-]++(?:\\.[\\w-]++)++)\\.?");
  private static final Map<String, String> KEYWORDS = Map.of("1.2.840.113549.1.9.1", "mail");

  /** In which the account has that name. */
  public final String attribute;

  CertificateField(String attribute) {
    this.attribute = attribute;
  }

  public static @Nullable CertificateField named(byte[] value) {
    String name = new String(value, UTF_8).strip();
    return Stream.of(values())
        .filter(field -> field.name().equalsIgnoreCase(name))
        .findAny()
        .orElse(null);
  }

  Stream<String> namesIn(X509Certificate certificate) {
    String subject = certificate.getSubjectX500Principal().getName(X500Principal.RFC2253, KEYWORDS);
    return switch (this) {
      case SUBJECT -> Stream.of(subject);
      case CN, UID -> firstIn(subject);
      case MAIL -> Stream.concat(alternatives(certificate, MAIL_NAME), firstIn(subject));
      case UPN -> alternatives(certificate, OTHER_NAME);
      case DNS -> alternatives(certificate, DNS_NAME);
    };
  }

  /**
   * The host names by which this field finds an account's cn, in the form that the search compares.
   * A cn counts as one if it has the dotted form.
   */
  List<String> hostsIn(X509Certificate certificate) {
    Stream<String> names =
        switch (this) {
          case SUBJECT, CN -> CN.namesIn(certificate);
          case DNS -> namesIn(certificate);
          case UID, MAIL, UPN -> Stream.empty();
        };
    return names
        .flatMap(name -> Stream.ofNullable(MatchingRule.CASE_IGNORE.prepare(name.getBytes(UTF_8))))
        .map(name -> HOST.matcher(new String(name, UTF_8).strip()))
        .filter(Matcher::matches)
        .map(host -> host.group(1))
        .toList();
  }

  /** A later one names a container, as in CN=Ann,CN=Users. */
  private Stream<String> firstIn(String subject) {
    return Stream.ofNullable(Dn.parseOrNull(subject))
        .flatMap(dn -> dn.rdns().stream())
        .flatMap(rdn -> rdn.avas().stream())
        .filter(ava -> ava.type().name().equals(attribute))
        .limit(1)
        .map(ava -> new String(ava.value(), UTF_8));
  }

  /** Of the other names, only principal names. */
  private static Stream<String> alternatives(X509Certificate certificate, int kind) {
    try {
      return Stream.ofNullable(certificate.getSubjectAlternativeNames())
          .flatMap(Collection::stream)
          .filter(name ->
              name.getFirst().equals(kind)
                  && (kind != OTHER_NAME || (name.size() == 4 && name.get(2).equals(UPN_OID))))
          .map(name -> name.getLast().toString());
    } catch (CertificateParsingException malformed) {
      return Stream.empty();
    }
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
