package dev.ratchet.peer;

import dev.ratchet.peer.trust.KeyringSource;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * How a server meets its peers.
 *
 * @param address the advertised HOST:PORT, which is the server's name
 * @param blockedPeers a file with one advertised address a line; it need not exist
 */
public record PeerSettings(
    KeyringSource keyring, String address, InetSocketAddress listen, @Nullable Path blockedPeers) {}
