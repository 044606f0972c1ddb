package dev.ratchet.admin;

import dev.ratchet.directory.request.ParsedWrite;
import dev.ratchet.directory.request.Requester;
import dev.ratchet.directory.request.WriteOptions;
import dev.ratchet.directory.request.WriteResult;
import dev.ratchet.security.Caller;
import dev.ratchet.security.Security;

/**
 * The writes of one HTTP request. They take the path of LDAP ones: checked, audited, stamped only
 * while the client waits, and saved on two servers. Each call waits for its result.
 */
record OperatorWrites(Security security, Caller caller, Requester requester) {
  WriteResult write(ParsedWrite update, WriteOptions options) {
    return Replicas.awaitWrite(security.write(caller, update, options.forRequester(requester)));
  }

  /** Writes what a backup or another server holds. {@code command} is for the audit log. */
  WriteResult reproduce(ParsedWrite update, WriteOptions options, String command) {
    return Replicas.awaitWrite(
        security.reproduce(caller, update, options.forRequester(requester), command));
  }
}
