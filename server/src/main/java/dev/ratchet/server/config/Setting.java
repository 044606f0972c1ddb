package dev.ratchet.server.config;

import java.util.Locale;

/** Every key of the config file. Each is also the option {@code --key} of {@code serve}. */
public enum Setting {
  DATA(Kind.PATH, "", "The data directory. An empty or missing one is seeded from the peers."),
  ADDRESS(
      Kind.ENDPOINT,
      "",
      "Where other servers reach this one, and its name in the cluster. Without a host (:7389) it"
          + " is this machine's host name, so that a clone needs no change at all."),
  TOKEN(
      Kind.TOKEN,
      "auto",
      "The generation token's source: file:PATH, acpi, libvirt, qemu, vmclock, vmware, or several with commas. auto finds those that this machine has, and none does without."),
  CREDENTIALS(Kind.PATH, "", "The cluster's credentials, as made by init. Keep them outside data."),
  PEERS(Kind.ENDPOINTS, "", "A few other servers' addresses, for the first contact."),
  NAME(Kind.TEXT, "", "What status and the console call this server, if not by its address."),
  SITE(Kind.TEXT, "default", "The site that this server is in."),
  SITE_LINKS(
      Kind.LINKS,
      "",
      "Costs of the links from this site to others, in place of their measured round trips in milliseconds. never forbids a link, and * stands for all other sites."),
  ROOM(
      Kind.TEXT,
      "",
      "The room or host that this server is in. Witnesses and voters are spread over a site's rooms."),
  STORAGE(
      Kind.TEXT,
      "",
      "The array that holds this server's disk. Sites that name the same one are no second copy for each other."),
  WHEN_CUT_OFF(
      Kind.CUT_OFF,
      "save",
      "What a site does with writes while it reaches no other site: save them on two of its own servers, or refuse them."),
  OFFLINE_LIMIT(
      Kind.DURATION,
      "72h",
      "How long a read-only server goes on serving while it reaches no full server."),
  PASSWORD_CHECKS(
      Kind.REACH,
      "site",
      "Who checks slow password hashes when this server is behind with them: others of its site too, or only itself."),
  FAST_HASHES(
      Kind.UPGRADE,
      "upgrade",
      "Whether a sign-in replaces a fast password hash, such as {SSHA}, with Argon2id."),
  PEER_LISTEN(Kind.ENDPOINT, "", "Where to listen for other servers, if not at the address."),
  LDAP_LISTEN(Kind.ENDPOINT, "0.0.0.0:389", "Where to listen for LDAP clients."),
  LDAPS_LISTEN(Kind.ENDPOINT, "", "Where to listen for LDAP over TLS."),
  BALANCERS(
      Kind.NETWORKS,
      "",
      "The load balancers that send the PROXY protocol, by IP address or network."),
  ADMIN_LISTEN(
      Kind.ENDPOINT, "0.0.0.0:7390", "Where to listen for status, metrics and the web console."),
  TLS_CERTIFICATE(Kind.PATH, "", "The PEM certificate chain shown to clients; re-read on change."),
  TLS_KEY(Kind.PATH, "", "The PEM private key of tls-certificate."),
  CERTIFICATE_AUTHORITY(
      Kind.PATH,
      "",
      "The authority's directory, if this server is to sign certificates for clones and renew the others'."),
  CERTIFICATE_COMMAND(
      Kind.TEXT,
      "",
      "A line for sh that gets this server a certificate from your own authority, when it needs one."),
  BLOCKED_PEERS(Kind.PATH, "", "A file of peer addresses to cut off; re-read on change."),
  AUDIT_LOG(
      Kind.PATH, "", "The audit log, or none. If not set, audit.log beside the data directory."),
  AUDIT_SYSLOG(Kind.REMOTE, "", "A syslog collector that gets the audit log over TLS."),
  AUDIT_SYSLOG_AUTHORITY(
      Kind.PATH,
      "",
      "The PEM certificates that vouch for that collector. If not set, ca.crt among the credentials."),
  CACHE_SIZE(Kind.SIZE, "512M", "Memory for cached entries and blocks."),
  MIN_FREE_SPACE(Kind.SIZE, "64M", "With less free disk than this, nothing more is written."),
  MAX_CONNECTIONS(Kind.COUNT, "20000", "LDAP connections at a time."),
  MAX_REQUEST_SIZE(Kind.SIZE, "32M", "The largest request of a client that has signed in."),
  SIZE_LIMIT(
      Kind.COUNT,
      "100000",
      "Entries in one search or page. Administrators and service accounts have no limit."),
  TIME_LIMIT(
      Kind.DURATION,
      "60s",
      "Work on one search or page. Administrators and service accounts have no limit."),
  IDLE_TIME(Kind.DURATION, "1h", "An LDAP connection that is quiet for this long is closed."),
  COMPARE_INTERVAL(
      Kind.DURATION, "1m", "How often a slice of the entries is compared with a witness's."),
  JOURNAL_RETENTION(Kind.DURATION, "6h", "How long changes stay in the journal for peers to pull."),
  HISTORY_RETENTION(Kind.DURATION, "90d", "How long the history of changes is kept."),
  HISTORY_SIZE(
      Kind.SIZE,
      "2000G",
      "The most disk for the history, on a server that keeps it. Beyond that the oldest part goes early."),
  TOMBSTONE_LIFETIME(Kind.DURATION, "180d", "How long deleted entries are kept on disk.");

  /** The shape of a value. */
  public enum Kind {
    PATH("PATH"),
    TEXT("NAME"),
    ENDPOINT("HOST:PORT"),
    REMOTE("HOST:PORT"),
    ENDPOINTS("HOST:PORT,..."),
    NETWORKS("ADDRESS[/BITS],..."),
    TOKEN("SOURCE"),
    LINKS("SITE=COST|never,..."),
    CUT_OFF("save|refuse"),
    REACH("site|local"),
    UPGRADE("upgrade|keep"),
    SIZE("SIZE"),
    COUNT("N"),
    DURATION("DURATION");

    private final String label;

    Kind(String label) {
      this.label = label;
    }

    public String label() {
      return label;
    }
  }

  private final Kind kind;
  private final String defaultValue;
  private final String description;

  Setting(Kind kind, String defaultValue, String description) {
    this.kind = kind;
    this.defaultValue = defaultValue;
    this.description = description;
  }

  public String key() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  public Kind kind() {
    return kind;
  }

  /** Empty if there is none. */
  public String defaultValue() {
    return defaultValue;
  }

  public String description() {
    return description;
  }

  public boolean required() {
    return this == DATA || this == ADDRESS || this == CREDENTIALS;
  }
}
