package dev.ratchet.security;

import static dev.ratchet.write.fixture.WritableStore.modify;

import com.unboundid.ldif.LDIFReader;
import dev.ratchet.directory.entry.Entry;
import dev.ratchet.security.access.ReadAccess;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.write.fixture.WritableStore;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.WriteOptions;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Two servers that exchange changes only when they are told to. */
abstract class TwoServers {
  static final String ICU = "ou=icu,o=h";
  static final String LAB = "ou=lab,o=h";

  @TempDir Path folder;
  Fixture server;
  Fixture other;

  @BeforeEach
  void startBoth() throws Exception {
    server = new Fixture(folder);
    other = new Fixture(folder, 2, server);
  }

  @AfterEach
  void stopBoth() throws Exception {
    other.close();
    server.close();
  }

  void heal() {
    server.core.pull(other.core);
    other.core.pull(server.core);
  }

  /** Delivers what each has broadcast so far. */
  void gossip() {
    for (byte[] next; (next = server.core.broadcasts.poll()) != null; ) {
      other.core.listener.accept(next);
    }
    for (byte[] next; (next = other.core.broadcasts.poll()) != null; ) {
      server.core.listener.accept(next);
    }
  }

  void pass(long millis) {
    server.core.pass(millis);
    other.core.pass(millis);
  }

  static String readRule(String name, String attributes) {
    return "dn: cn=" + name + ",cn=config|objectClass: ratchetReadRule|" + attributes;
  }

  static String role(String name, String role, String member, String... scopes) {
    return "dn: cn=%s,cn=config|objectClass: ratchetAccessRule|ratchetRole: %s|member: %s%s"
        .formatted(
            name,
            role,
            member,
            String.join("", Stream.of(scopes).map(dn -> "|ratchetScope: " + dn).toList()));
  }

  /** Makes a write of the administrator's that arrived so long ago. */
  boolean savesAfterWaiting(long millis, String ldif) {
    WriteOptions waited = WriteOptions.NONE.forRequester(WritableStore.waited(millis));
    return server.start(server.admin, ldif, waited).join().saved();
  }

  static String policy(String settings) {
    return "dn: cn=password-policy,cn=config|objectClass: ratchetPolicy|" + settings;
  }

  static String without(String rule, String attribute, String value) {
    return modify(
        "cn=" + rule + ",cn=config", "delete: %1$s|%1$s: %2$s".formatted(attribute, value));
  }

  boolean reads(Caller caller, String dn, String attribute) {
    return reads(server, caller, server.entry(dn), attribute);
  }

  static boolean reads(Fixture at, Caller caller, Entry entry, String attribute) {
    ReadAccess access = at.security.readAccess(caller);
    return access.entry(entry) && access.attribute(entry, at.directory.schema().type(attribute));
  }

  /** As recover and follow write. */
  int reproduce(String ldif) throws Exception {
    ParsedWrite update =
        ParsedWrite.of(
            LDIFReader.decodeChangeRecord(true, ldif.split("\\|", -1)), server.directory.schema());
    return server
        .security
        .writes()
        .reproduce(server.security.operator(), update, WriteOptions.NONE, "recover")
        .join()
        .code()
        .intValue();
  }

  static String set(String dn, String name, String value) {
    return modify(dn, "replace: " + name + (value.isEmpty() ? "" : "|" + name + ": " + value));
  }
}
