package dev.ratchet.admin.api;

import dev.ratchet.peer.trust.ClusterSecret;
import java.util.HexFormat;

/**
 * How a holder of the cluster secret and a server recognise each other. The caller offers {@link
 * #PROTOCOL} in the TLS handshake, the server answers with the cluster's own certificate, and only
 * then does the caller send a bearer token from which the secret cannot be recovered.
 */
public final class ClusterAccess {
  public static final String PROTOCOL = "ratchet-admin/1";

  /** The media type of a compressed export, which is sent to a client that accepts it. */
  public static final String ZSTD = "application/zstd";

  /** Carries the {@link SecretLabel} of the caller's secret, so that a refusal can say why. */
  public static final String LABEL_HEADER = "Ratchet-Secret";

  /** On a backup or an export: each site whose writes it may lack, URL-encoded. */
  public static final String LACKING_SITE_HEADER = "Ratchet-Lacking-Site";

  /** On the answer to a request that saved a write in its own site only. */
  public static final String SAVED_ALONE_HEADER = "Ratchet-Saved-Alone";

  /** Who runs a command, as USER@HOST and URL-encoded. Nothing proves it. */
  public static final String OPERATOR_HEADER = "Ratchet-Operator";

  /** The {@link Invocation#words} of the command that sends the request, URL-encoded. */
  public static final String COMMAND_HEADER = "Ratchet-Command";

  /** On the first request that a command with the secret sends to each server. */
  public static final String BEGINS_HEADER = "Ratchet-Begins";

  /** That header's value, if the command is {@link Invocation#unattended}. */
  public static final String UNATTENDED = "unattended";

  /** The scheme of the Authorization header with which a person's command shows its ticket. */
  public static final String TICKET = "Ticket ";

  /** Begins the reason why a server, which must be running, would not answer a person. */
  public static final String TURNED_AWAY = "It runs, but ";

  /** The part of an admin URL after its #: the read-only server that a request is passed on to. */
  public static final String READ_ONLY_HEADER = "Ratchet-Read-Only";

  /** In place of a read-only server: the source answers itself, as if it had no secrets. */
  public static final String REDACTED = "redacted";

  private ClusterAccess() {}

  public static String token(ClusterSecret secret) {
    return HexFormat.of().formatHex(secret.sign(PROTOCOL));
  }
}
