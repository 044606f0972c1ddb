package dev.ratchet.admin;

import dev.ratchet.admin.api.SecretMessages.HeldSecrets;
import dev.ratchet.admin.api.SecretMessages.Holders;
import dev.ratchet.admin.api.SecretMessages.NewSecrets;
import dev.ratchet.admin.http.AdminRequest;
import dev.ratchet.admin.status.Replicas;
import dev.ratchet.peer.trust.Keyring;
import dev.ratchet.peer.trust.SecretParcel;
import dev.ratchet.peer.trust.ServerKey;
import dev.ratchet.server.SecretHolders;
import dev.ratchet.server.Server;
import java.io.IOException;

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
    server.secret().adopt(next, request.text("deciding").equals("true"));
    return held();
  }

  Holders holders() {
    return Replicas.await(
        server.ask(replica -> {
          SecretHolders holders = server.secretHolders(replica);
          return new Holders(holders.diskKeys(), holders.removedWithSecret(), holders.highest());
        }));
  }
}
