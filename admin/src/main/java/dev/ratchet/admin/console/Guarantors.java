package dev.ratchet.admin.console;

import dev.ratchet.admin.api.Member;
import dev.ratchet.admin.api.Messages.SignIn;
import dev.ratchet.admin.api.Messages.Voucher;
import dev.ratchet.admin.client.AdminClient;
import dev.ratchet.admin.http.HttpRefusal;
import dev.ratchet.admin.status.Replicas;
import java.io.IOException;
import java.util.List;

/**
 * Serving peers that check sign-ins for a server at the gate, whose own entries may hold old
 * passwords and former administrators.
 */
public record Guarantors(Replicas replicas, AdminClient client) {
  private static final int MOST_TRIED = 3;

  /** A session that the server at this URL keeps. Its token never reaches the browser. */
  record Guarantee(String url, Voucher voucher) {}

  Guarantee signIn(SignIn given, String clientAddress) {
    String path = "voucher?client=" + AdminClient.encode(clientAddress);
    List<Member> peers = replicas.servingPeers().stream().limit(MOST_TRIED).toList();
    for (Member peer : peers) {
      try {
        return new Guarantee(
            peer.adminUrl(), client.ask(peer.adminUrl(), path, given, Voucher.class));
      } catch (IOException e) {
        System.getLogger(Guarantors.class.getName())
            .log(System.Logger.Level.DEBUG, "a peer could not check a sign-in", e);
      }
    }
    throw new HttpRefusal(
        503,
        peers.isEmpty()
            ? "This server is not serving, and reaches no server that could check your password. 'ratchet status' says why."
            : "This server is not serving, and its peers could not check your password just now. Try again.");
  }

  /** The answer of the first that can give one, about a person who runs a command. */
  <T> T ask(String path, Object question, Class<T> answer) {
    List<Member> peers = replicas.servingPeers().stream().limit(MOST_TRIED).toList();
    for (Member peer : peers) {
      try {
        return client.ask(peer.adminUrl(), path, question, answer);
      } catch (IOException e) {
        System.getLogger(Guarantors.class.getName())
            .log(System.Logger.Level.DEBUG, "a peer could not check a sign-in", e);
      }
    }
    throw new HttpRefusal(
        503,
        "its entries may be old, and it reaches no server that could check who you are. In an emergency, use the cluster secret");
  }

  boolean holds(Guarantee guarantee) {
    try {
      return client
          .ask(guarantee.url(), "voucher/check", guarantee.voucher(), Voucher.class)
          .grants();
    } catch (IOException e) {
      throw new HttpRefusal(
          503, "The server that checked your password does not answer. Wait, or sign in again.");
    }
  }
}
