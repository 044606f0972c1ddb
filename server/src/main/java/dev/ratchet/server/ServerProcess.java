package dev.ratchet.server;

import dev.ratchet.ldap.LdapServer;
import dev.ratchet.server.config.Config;
import java.io.IOException;

/** A full or a read-only server, for what deals with either. */
public interface ServerProcess extends AutoCloseable {
  Config config();

  LdapServer ldap();

  /** Returns after {@link #close}, or throws what made the server give up. */
  void awaitEnd() throws IOException;

  /** Stops cleanly, and waits for it. */
  @Override
  void close();
}
