package dev.ratchet.admin;

import dev.ratchet.admin.api.Member;
import dev.ratchet.admin.api.RosterReport.Removed;
import dev.ratchet.admin.api.SecretMessages.HeldSecrets;
import dev.ratchet.admin.api.SecretMessages.Holders;
import dev.ratchet.admin.api.SecretMessages.NewSecrets;
import dev.ratchet.admin.api.SecretMessages.Replacement;
import dev.ratchet.admin.client.AdminClient;
import dev.ratchet.admin.client.Rotation;
import dev.ratchet.admin.http.AdminRequest;
import dev.ratchet.admin.http.HttpRefusal;
import dev.ratchet.admin.status.Replicas;
import dev.ratchet.peer.trust.Keyring;
import dev.ratchet.peer.trust.SecretParcel;
import dev.ratchet.peer.trust.ServerKey;
import dev.ratchet.server.SecretHolders;
import dev.ratchet.server.Server;
import java.io.IOException;
import java.util.List;
import java.util.Set;

/** A server's part in a rotation of the cluster secret. */
record SecretRoutes(Server server) {
  HeldSecrets held() {
    Keyring held = server.secret().current();
    return new HeldSecrets(
        held.inUse().label().number(),
        held.newest().label().number(),
        held.toString(),
        server.ownKeys().all().stream().findFirst().map(ServerKey::publicKey).orElse(null));
  }

  HeldSecrets take(AdminRequest request) throws IOException {
    NewSecrets step = request.body(NewSecrets.class);
    Keyring next =
        step.sealed().isEmpty()
            ? Keyring.parse(step.pem())
            : SecretParcel.openStep(step.sealed(), server.ownKeys().all());
    server.adoptSecret(next, request.text("deciding").equals("true"));
    return held();
  }

  Rotation.Outcome replace(AdminRequest request, AdminClient client, Member self)
      throws IOException {
    return rotation(Set.copyOf(request.body(Replacement.class).leftOut()), client, self).run(false);
  }

  /** An operator may shut out only servers that have been removed, and are not shut out yet. */
  Rotation.Outcome replaceAfterRemoval(
      AdminRequest request, AdminClient client, Member self, Removed removed) throws IOException {
    Set<String> leftOut = Set.copyOf(request.body(Replacement.class).leftOut());
    if (!removed.members().stream().map(Member::address).toList().containsAll(leftOut)) {
      throw new HttpRefusal(409, self.name() + " has not heard of the removal");
    }
    return rotation(leftOut, client, self).runIfKnownToRemoved();
  }

  private Rotation rotation(Set<String> leftOut, AdminClient client, Member self)
      throws IOException {
    if (leftOut.contains(self.address())) {
      throw new HttpRefusal(
          409, self.name() + " is to be left out; name another server with --url");
    } else if (server.secret().current().inUse().asAuthority().isPresent()) {
      throw new HttpRefusal(
          409,
          "this secret also signs the clients' certificates; replace it once without --as, which keeps that key");
    }
    return new Rotation(server.config().credentials(), List.of(self), leftOut, client, _ -> {});
  }

  Holders holders() {
    return Replicas.await(
        server.ask(replica -> {
          SecretHolders holders = server.secretHolders(replica);
          return new Holders(
              holders.diskKeys(),
              holders.removedWithSecret(),
              holders.highest(),
              holders.archives(),
              holders.passedOver());
        }));
  }
}
