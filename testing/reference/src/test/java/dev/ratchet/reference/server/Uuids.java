package dev.ratchet.reference.server;

import static dev.ratchet.reference.model.Attribute.ALIAS;
import static dev.ratchet.reference.model.Attribute.WARD;

import com.unboundid.ldap.sdk.Attribute;
import com.unboundid.ldap.sdk.Entry;
import dev.ratchet.reference.model.Expected;
import dev.ratchet.reference.model.Handles;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/** Translates between the handles of a history and the entryUUIDs of one play of it. */
public final class Uuids {
  private static final Pattern UUID = Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");
  private static final Pattern HANDLE = Pattern.compile("<([a-z][0-9]+)>");

  private final Map<String, String> byHandle = new HashMap<>();
  private final Map<String, String> byUuid = new HashMap<>();

  public void learn(String handle, String uuid) {
    if (byUuid.putIfAbsent(uuid, handle) != null) {
      throw new Mismatch("add", handle + " got the entryUUID of " + byUuid.get(uuid));
    }
    byHandle.put(handle, uuid);
  }

  public String of(String handle) {
    return byHandle.get(handle);
  }

  public String handle(Entry entry) {
    String builtIn = entry.getDN().split(",", 2)[0].replace('=', '-');
    return byUuid.getOrDefault(entry.getAttributeValue("entryUUID"), builtIn);
  }

  public String toProduct(String text) {
    return HANDLE.matcher(text).replaceAll(match -> byHandle.get(match.group(1)));
  }

  public String toModel(String text) {
    return text.length() < 36 || text.indexOf('-') < 0
        ? text
        : UUID.matcher(text)
            .replaceAll(match -> Handles.uuid(byUuid.getOrDefault(match.group(), "other")));
  }

  /** The entries as lines such as {@code p1 mail: x}. Nothing may come twice. */
  public Set<String> lines(Collection<? extends Entry> entries) {
    Set<String> lines = new LinkedHashSet<>();
    for (Entry entry : entries) {
      String handle = handle(entry);
      addOnce(lines, Expected.line(handle, "dn", toModel(entry.getDN())));
      for (Attribute attribute : entry.getAttributes()) {
        String name = attribute.getName().equals(ALIAS) ? WARD.ldapName : attribute.getName();
        for (String value : attribute.getValues()) {
          addOnce(lines, Expected.line(handle, name, toModel(value)));
        }
      }
    }
    return lines;
  }

  private static void addOnce(Set<String> lines, String line) {
    if (!lines.add(line)) {
      throw new Mismatch("search", "shows twice " + line);
    }
  }
}
