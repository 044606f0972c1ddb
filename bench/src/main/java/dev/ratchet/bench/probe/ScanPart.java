package dev.ratchet.bench.probe;

import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.LDAPURL;
import dev.ratchet.bench.hospital.Entries;
import dev.ratchet.bench.hospital.Hospital;
import dev.ratchet.bench.hospital.Utf8Buffer;
import dev.ratchet.bench.wire.EventLoops;
import dev.ratchet.bench.wire.Line;
import dev.ratchet.bench.wire.RequestEncoder;
import dev.ratchet.bench.wire.ResponseView;
import dev.ratchet.client.Dialer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** One search of a {@link Scan}. It returns each entry's IDs beside these attributes. */
record ScanPart(String base, int scope, List<String> attributes) {
  static final ScanPart WHOLE = new ScanPart(Hospital.BASE, RequestEncoder.SUBTREE, List.of("*"));

  private static final Set<String> DIVIDED = Set.of(Hospital.BASE, Entries.PEOPLE, Entries.DEVICES);
  private static final List<String> OF_ENTRY = List.of("*", "memberOf");
  private static final List<String> OF_GROUP = List.of("objectClass", "cn", "memberOf");
  private static final Duration LONGEST_SEARCH = Duration.ofHours(2);

  /** Parts that together return each entry from {@code dn} down once, and list no group. */
  static List<ScanPart> byUnit(Dialer dialer, LDAPURL url, String dn) throws LDAPException {
    if (!DIVIDED.contains(dn)) {
      return List.of(
          new ScanPart(
              dn, RequestEncoder.SUBTREE, dn.equals(Entries.GROUPS) ? OF_GROUP : OF_ENTRY));
    }
    List<String> children = new ArrayList<>();
    new ScanPart(dn, RequestEncoder.ONE_LEVEL, List.of())
        .read(dialer, url, child -> children.add(child.dn()));
    List<ScanPart> parts = new ArrayList<>();
    parts.add(new ScanPart(dn, RequestEncoder.BASE, OF_ENTRY));
    for (String child : children) {
      parts.addAll(byUnit(dialer, url, child));
    }
    return parts;
  }

  void read(Dialer dialer, LDAPURL url, Consumer<ResponseView> onEntry) throws LDAPException {
    byte[] wanted =
        RequestEncoder.attributes(
            Stream.concat(attributes.stream(), Stream.of(Scan.IDS)).toArray(String[]::new));
    try (EventLoops network = new EventLoops(dialer, 1);
        Line line = Line.open(network, url)) {
      line.call(
          request -> request.search(Utf8Buffer.of(base), scope).anyEntry().returning(wanted),
          onEntry,
          LONGEST_SEARCH);
    }
  }
}
