package dev.ratchet.server.setup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.disk.DiskLimits;
import dev.ratchet.ldap.settings.LdapSettings;
import dev.ratchet.ldap.settings.Limits;
import dev.ratchet.peer.PeerSettings;
import dev.ratchet.peer.trust.KeyringSource;
import dev.ratchet.replication.port.Settings;
import dev.ratchet.replication.port.Tuning;
import dev.ratchet.replication.record.Placement;
import dev.ratchet.server.config.Config;
import dev.ratchet.server.config.ConfigException;
import dev.ratchet.server.config.Setting;
import dev.ratchet.server.token.GenerationToken;
import dev.ratchet.store.StoreSettings;
import dev.ratchet.transfer.storage.StagingRoom;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.net.URLEncoder;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns the configuration into each part's settings. A run asks afresh, because a memory clone's
 * host name, and with it its address, may have changed.
 */
public record Setup(Config config) {
  private static final String TOMBSTONES = "tombstones=";

  public Settings replica(String address, String moreDetails, GenerationToken token) {
    return new Settings(
        address,
        config.text(Setting.SITE),
        new Placement(
            config.text(Setting.ROOM),
            config.text(Setting.STORAGE),
            Placement.parseLinks(config.text(Setting.SITE_LINKS))),
        details(address)
            + " "
            + TOMBSTONES
            + config.duration(Setting.TOMBSTONE_LIFETIME).toSeconds()
            + moreDetails,
        config.peers().stream().filter(peer -> !peer.equals(address)).toList(),
        token.outlastsBoot(),
        config.text(Setting.WHEN_CUT_OFF).equals("refuse"),
        Tuning.DEFAULT.withRetentionMillis(retentionMillis()));
  }

  public PeerSettings peers(String address, KeyringSource keyring) {
    Setting listen = config.has(Setting.PEER_LISTEN) ? Setting.PEER_LISTEN : Setting.ADDRESS;
    return new PeerSettings(
        keyring, address, listenAddress(listen), config.path(Setting.BLOCKED_PEERS).orElse(null));
  }

  public DiskLimits disk() {
    return DiskLimits.of(retentionMillis(), config.bytes(Setting.MIN_FREE_SPACE));
  }

  public StagingRoom stagingRoom() {
    return new StagingRoom(
        config.data().toFile()::getUsableSpace, config.bytes(Setting.MIN_FREE_SPACE));
  }

  public StoreSettings store() {
    return StoreSettings.forMemory(config.bytes(Setting.CACHE_SIZE))
        .withTombstoneLifetime(config.duration(Setting.TOMBSTONE_LIFETIME));
  }

  public @Nullable Path auditLog() {
    return config.text(Setting.AUDIT_LOG).equals("none")
        ? null
        : config.path(Setting.AUDIT_LOG).orElse(config.data().resolveSibling("audit.log"));
  }

  public LdapSettings ldap() {
    return new LdapSettings(
        listenAddress(Setting.LDAP_LISTEN),
        config.listenAddress(Setting.LDAPS_LISTEN).orElse(null),
        config.has(Setting.TLS_KEY)
            ? new LdapSettings.TlsFiles(
                config.path(Setting.TLS_CERTIFICATE).orElseThrow(),
                config.path(Setting.TLS_KEY).orElseThrow())
            : null,
        Runtime.getRuntime().availableProcessors(),
        limits(),
        config.balancers());
  }

  public Limits limits() {
    return new Limits(
        config.count(Setting.MAX_CONNECTIONS),
        (int) Math.min(config.bytes(Setting.MAX_REQUEST_SIZE), 256 << 20),
        config.count(Setting.SIZE_LIMIT),
        config.duration(Setting.TIME_LIMIT),
        config.duration(Setting.IDLE_TIME));
  }

  /** What other servers and their consoles learn of this one, as key=value with spaces between. */
  public String details(String address) {
    String name = config.has(Setting.NAME) ? config.text(Setting.NAME) : address;
    boolean localAdmin = listenAddress(Setting.ADMIN_LISTEN).getAddress().isLoopbackAddress();
    return "name="
        + URLEncoder.encode(name, UTF_8)
        + (" ldap=ldap://" + reachedAt(Setting.LDAP_LISTEN, address))
        + (localAdmin ? " admin=http://" : " admin=https://")
        + reachedAt(Setting.ADMIN_LISTEN, address);
  }

  /** The tombstone-lifetime in a server's entry. Release 0.7.0 publishes none. */
  public static OptionalLong tombstoneSecondsIn(String details) {
    return Stream.of(details.split(" ", -1))
        .filter(word -> word.startsWith(TOMBSTONES))
        .mapToLong(word -> Long.parseLong(word.substring(TOMBSTONES.length())))
        .findAny();
  }

  /**
   * Finds a port in use now, not after a catch-up. The socket is bound but never listens, so no
   * client can take this server for one that serves.
   */
  public void checkClientPorts() {
    for (Setting setting : List.of(Setting.LDAP_LISTEN, Setting.LDAPS_LISTEN)) {
      if (config.has(setting)) {
        try (SocketChannel probe = SocketChannel.open()) {
          probe.setOption(StandardSocketOptions.SO_REUSEADDR, true).bind(listenAddress(setting));
        } catch (IOException e) {
          throw new ConfigException(
              "%s: cannot listen on %s: %s; free the port, or choose another. One below 1024 needs CAP_NET_BIND_SERVICE"
                  .formatted(setting.key(), config.text(setting), e.getMessage()));
        }
      }
    }
  }

  private String reachedAt(Setting setting, String address) {
    InetSocketAddress listen = listenAddress(setting);
    return listen.getAddress().isAnyLocalAddress()
        ? address.substring(0, address.lastIndexOf(':') + 1) + listen.getPort()
        : config.text(setting);
  }

  private InetSocketAddress listenAddress(Setting setting) {
    return config.listenAddress(setting).orElseThrow();
  }

  private long retentionMillis() {
    return config.duration(Setting.JOURNAL_RETENTION).toMillis();
  }
}
