package dev.ratchet.server.warmup;

import com.unboundid.ldap.sdk.Attribute;
import com.unboundid.ldap.sdk.Entry;
import com.unboundid.ldap.sdk.LDAPException;
import dev.ratchet.directory.Directory;
import dev.ratchet.directory.load.Loader;
import dev.ratchet.ldap.LdapServer;
import dev.ratchet.ldap.settings.LdapSettings;
import dev.ratchet.ldap.settings.LdapSettings.TlsFiles;
import dev.ratchet.ldap.settings.Limits;
import dev.ratchet.schema.Attr;
import dev.ratchet.schema.Dn;
import dev.ratchet.schema.Schema;
import dev.ratchet.security.Security;
import dev.ratchet.security.hashing.SiteHelp;
import dev.ratchet.server.setup.Scratch;
import dev.ratchet.store.StoreSettings;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** The {@link Script}'s entries in a temporary store, behind a front end of their own. */
final class ScratchDirectory {
  /** One connection keeps under one core busy, and the compilers need the fourth. */
  static final int MOST_AT_ONCE = 3;

  interface Pace {
    /** How many connections to make now, or 0 to end. It may wait first. */
    int next(int made) throws IOException, InterruptedException;
  }

  private ScratchDirectory() {}

  /** Makes the directory, plays the script on it and deletes it. Returns the result codes seen. */
  static SortedSet<Integer> play(@Nullable TlsFiles certificate, Pace pace)
      throws IOException, InterruptedException, ExecutionException, LDAPException {
    Script script = new Script();
    InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    SortedSet<Integer> codes = new TreeSet<>();
    try (Scratch scratch = Scratch.forWarmUp()) {
      Directory directory = load(scratch.folder.resolve("entries"), script.entries());
      Path audit = scratch.folder.resolve("audit.log");
      try (Closeable _ = directory::abandon;
          ScratchReplica replica = new ScratchReplica(directory);
          Security security =
              new Security(directory, replica.writer, replica, SiteHelp.NONE, audit);
          LdapServer ldap =
              new LdapServer(
                  new LdapSettings(anyPort, null, certificate, MOST_AT_ONCE, Limits.DEFAULTS))) {
        ldap.logNoSlowRequests();
        ldap.open(directory, security, replica);
        try (ScriptedClient client = new ScriptedClient(ldap.address(), certificate != null);
            ExecutorService threads =
                Executors.newCachedThreadPool(
                    Thread.ofPlatform().name("warm-up").daemon().factory())) {
          for (int made = 0, more; (more = pace.next(made)) > 0; ) {
            List<Callable<List<Integer>>> connections = new ArrayList<>();
            while (connections.size() < more) {
              List<byte[]> requests = script.requests(made++);
              connections.add(() -> client.play(requests));
            }
            for (Future<List<Integer>> played : threads.invokeAll(connections)) {
              codes.addAll(played.get());
            }
          }
        }
      }
    }
    return codes;
  }

  private static Directory load(Path store, List<Entry> entries) throws IOException {
    Schema schema = Schema.initial();
    try (Loader loader = Loader.create(store, Dn.of(Script.BASE), schema, 1)) {
      for (Entry entry : entries) {
        Map<Attr, List<byte[]>> values = new LinkedHashMap<>();
        for (Attribute attribute : entry.getAttributes()) {
          values.put(schema.attr(attribute.getName()), List.of(attribute.getValueByteArrays()));
        }
        loader.add(Dn.of(entry.getDN()), values, 1);
      }
      var _ = loader.finish(schema);
    }
    return Directory.open(store, StoreSettings.forMemory(0));
  }
}
