package dev.ratchet.bench.backlog;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.bench.hospital.Entries;
import dev.ratchet.bench.hospital.Hospital;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.directory.index.Catalog;
import dev.ratchet.directory.index.Index;
import dev.ratchet.schema.Dn;
import dev.ratchet.store.Family;
import dev.ratchet.store.Keys;
import dev.ratchet.store.StoreSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** The IDs that an import gave to a hospital's entries, since a change names entries by those. */
final class StoredHospital {
  private static final long STORE_MEMORY_BYTES = 256 << 20;

  final String domainSid;
  final long administrator;
  final long[] users;
  final long[] groups;

  /** The entries that devices are added under, by DN. */
  private final Map<String, Long> deviceSites = new HashMap<>();

  private final Hospital hospital;

  /** Reads a stopped server's store, and refuses one that holds anything but this hospital. */
  static StoredHospital read(Path store, Hospital hospital) throws IOException {
    Directory directory = Directory.open(store, StoreSettings.forMemory(STORE_MEMORY_BYTES));
    try {
      return new StoredHospital(directory, hospital);
    } finally {
      directory.abandon();
    }
  }

  private StoredHospital(Directory directory, Hospital hospital) {
    this.hospital = hospital;
    Entries entries = new Entries(hospital);
    idOf(directory, entries.userDn(hospital.users() - 1).toString());
    if (directory.get(Dn.of(entries.userDn(hospital.users()).toString())) != null) {
      throw anotherDirectory();
    }
    domainSid = directory.domainSid();
    administrator = idOf(directory, "cn=admin," + Hospital.BASE);
    for (long site : directory.children(idOf(directory, Entries.DEVICES), Integer.MAX_VALUE)) {
      deviceSites.put(Objects.requireNonNull(directory.get(site)).dn().toString(), site);
    }
    users = new long[hospital.users()];
    groups = new long[hospital.roles() + hospital.teams()];
    readNumbered(directory, "employeeNumber", "e", Entries.FIRST_EMPLOYEE_NUMBER, users);
    readNumbered(directory, "cn", "role-", 0, groups);
    readNumbered(directory, "cn", "team-", 0, groups);
  }

  long siteOf(String deviceDn) {
    return Objects.requireNonNull(deviceSites.get(deviceDn.substring(deviceDn.indexOf(',') + 1)));
  }

  /** From the index alone, which is many times quicker than reading the entries. */
  private static void readNumbered(
      Directory directory, String attribute, String prefix, long first, long[] ids) {
    Catalog catalog = directory.published().catalog();
    Index index = Objects.requireNonNull(catalog.ready(catalog.schema().type(attribute), false));
    byte[] from = Keys.prefix(index.number(), prefix.getBytes(UTF_8));
    directory
        .published()
        .store()
        .database()
        .sweep(
            Family.INDEX,
            from,
            Keys.after(from),
            at -> {
              byte[] key = at.key();
              int digits = key.length - from.length - 1 - Long.BYTES;
              long place = Entries.numberIn(new String(key, from.length, digits, UTF_8)) - first;
              if (place >= 0 && place < ids.length) {
                ids[(int) place] = Keys.lastNumber(key);
              }
              return true;
            });
  }

  private long idOf(Directory directory, String dn) {
    if (directory.get(Dn.of(dn)) instanceof Entry entry) {
      return entry.id();
    }
    throw anotherDirectory();
  }

  private IllegalArgumentException anotherDirectory() {
    return new IllegalArgumentException(
        "the server does not hold the hospital of --entries %d --seed %d"
            .formatted(hospital.entries(), hospital.seed()));
  }
}
