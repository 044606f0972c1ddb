package dev.ratchet.admin.client;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;

/** By the pass that a person's archive was given, to the servers that the person would trust. */
record PassProof(PersonProof person, String pass) implements Proof {
  @Override
  public HttpURLConnection open(URI target, Request request, OwnRequest own) throws IOException {
    HttpURLConnection connection = person.connection(target);
    connection.setRequestProperty("Authorization", "Bearer " + pass);
    return request.send(connection);
  }
}
