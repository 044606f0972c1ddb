package dev.ratchet.ldap.results;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.changelog.Cut;
import dev.ratchet.changelog.Cuts;
import dev.ratchet.changelog.LogSource;
import dev.ratchet.changelog.StoredCuts;
import dev.ratchet.directory.Directory;
import dev.ratchet.ldap.message.Extensions;
import dev.ratchet.ldap.message.RequestControl;
import dev.ratchet.model.ReplicaHandle;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Schema;
import dev.ratchet.security.Security;
import dev.ratchet.state.change.EntryId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Makes the root DSE and the subschema entry. */
public final class BuiltInEntries {
  private static final List<String> FEATURES =
      List.of(
          "1.3.6.1.1.14", // modify-increment
          "1.3.6.1.4.1.4203.1.5.1", // "+" for all operational attributes
          "1.3.6.1.4.1.4203.1.5.3", // (&) and (|)
          "1.3.6.1.4.1.4203.1.5.4", // language tags
          "1.3.6.1.4.1.4203.1.5.5"); // language ranges

  public static final Dn CHANGE_LOG = Dn.of("cn=changelog");

  /** Set before the ports open, unless this is a read-only server. */
  public volatile @Nullable LogSource changeLog;

  private final Directory directory;
  private final ReplicaHandle replica;
  private final Security security;
  private final boolean startTls;
  private volatile @Nullable Map<Attr, List<byte[]>> fixedRootAttributes;
  private volatile @Nullable Subschema subschema;

  private volatile Numbers numbers = new Numbers(-1, 1, 0);

  private record Numbers(long usn, long first, long last) {}

  private record Subschema(Schema schema, BuiltInEntry entry) {}

  public BuiltInEntries(
      Directory directory, ReplicaHandle replica, Security security, boolean startTls) {
    this.security = security;
    this.directory = directory;
    this.replica = replica;
    this.startTls = startTls;
  }

  /** Null for any name but those two. */
  public @Nullable BuiltInEntry get(Dn dn) {
    if (dn.isRoot()) {
      return rootDse();
    }
    return dn.equals(Schema.ENTRY) ? subschema() : null;
  }

  /** It has the numbers that the change log has given out so far, and asks it for no more. */
  private BuiltInEntry rootDse() {
    Numbers known = numbers;
    long usn = directory.appliedUsn();
    if (known.usn < 0 || directory.mayHaveChanged(EntryId.CONFIG, known.usn)) {
      Cut cut =
          StoredCuts.latestIn(directory) instanceof Cuts.Latest latest
              ? Cut.decode(latest.stored())
              : null;
      known = cut == null ? new Numbers(usn, 1, 0) : new Numbers(usn, cut.start(), cut.last());
      numbers = known;
    }
    return rootDse(known.first, known.last);
  }

  public BuiltInEntry rootDse(long firstChange, long lastChange) {
    Map<Attr, List<byte[]>> fixed = fixedRootAttributes;
    if (fixed == null) {
      fixed = fixedRootAttributes();
      fixedRootAttributes = fixed;
    }
    Map<Attr, List<byte[]>> attributes = new LinkedHashMap<>(fixed);
    long highestUsn = directory.clientUsn(directory.appliedUsn());
    put(attributes, "highestCommittedUSN", List.of(Long.toString(highestUsn)));
    put(attributes, "supportedSASLMechanisms", security.sasl().mechanisms());
    if (changeLog != null) {
      // The standard schema lacks these, and would take them for user attributes.
      Schema schema = directory.schema();
      put(attributes, schema.attr("changelog"), List.of(CHANGE_LOG.toString()));
      put(attributes, schema.attr("firstChangeNumber"), List.of(Long.toString(firstChange)));
      put(attributes, schema.attr("lastChangeNumber"), List.of(Long.toString(lastChange)));
    }
    return new BuiltInEntry(Dn.ROOT, attributes);
  }

  private Map<Attr, List<byte[]>> fixedRootAttributes() {
    List<String> extensions =
        new ArrayList<>(
            List.of(Extensions.PASSWORD_MODIFY, Extensions.WHO_AM_I, Extensions.CANCEL));
    if (startTls) {
      extensions.add(Extensions.START_TLS);
    }
    List<String> base = List.of(directory.base().toString());
    String version = BuiltInEntries.class.getPackage().getImplementationVersion();
    Map<Attr, List<byte[]>> root = new LinkedHashMap<>();
    put(root, "objectClass", List.of("top"));
    put(root, "namingContexts", base);
    put(root, "defaultNamingContext", base);
    put(root, "subschemaSubentry", List.of(Schema.ENTRY.toString()));
    put(root, "supportedLDAPVersion", List.of("3"));
    put(
        root,
        "supportedControl",
        Arrays.stream(RequestControl.values()).map(each -> each.oid).toList());
    put(root, "supportedExtension", extensions);
    put(root, "supportedFeatures", FEATURES);
    put(root, "vendorName", List.of("Ratchet"));
    put(root, "vendorVersion", List.of(Objects.requireNonNullElse(version, "unreleased")));
    put(root, "invocationId", List.of(replica.invocationId().toString()));
    return root;
  }

  private BuiltInEntry subschema() {
    Schema schema = directory.schema();
    Subschema known = subschema;
    if (known == null || known.schema != schema) {
      Map<Attr, List<byte[]>> attributes = new LinkedHashMap<>();
      schema.published().forEach((name, values) -> put(attributes, name, values));
      known = new Subschema(schema, new BuiltInEntry(Schema.ENTRY, attributes));
      subschema = known;
    }
    return known.entry;
  }

  private static void put(Map<Attr, List<byte[]>> attributes, String name, List<String> values) {
    put(attributes, Schema.standard().attr(name), values);
  }

  private static void put(Map<Attr, List<byte[]>> attributes, Attr attr, List<String> values) {
    attributes.put(attr, values.stream().map(text -> text.getBytes(UTF_8)).toList());
  }
}
