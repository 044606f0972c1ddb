package dev.ratchet.reconcile.write;

import dev.ratchet.reconcile.api.Refusal;
import dev.ratchet.security.Security;
import dev.ratchet.security.policy.Caller;
import dev.ratchet.state.change.Author;
import dev.ratchet.write.request.ParsedWrite;
import dev.ratchet.write.request.Requester;
import dev.ratchet.write.request.ServerWrite;
import dev.ratchet.write.request.WriteOptions;
import dev.ratchet.write.request.WriteResult;

/**
 * The writes of one HTTP request. They take the path of LDAP ones: checked, audited, stamped only
 * while the client waits, and saved on two servers. Each call waits for its result.
 *
 * @param operator who says that they hold the cluster's secret; empty for an account
 */
public record OperatorWrites(
    Security security, Caller caller, Requester requester, String operator) {
  public OperatorWrites(Security security, Caller caller, Requester requester) {
    this(security, caller, requester, "");
  }

  public WriteResult write(ParsedWrite update, WriteOptions options) {
    return make(update, options, new Author.Command(operator, "", ""));
  }

  /**
   * Writes what a backup or another server holds. {@code command} is for the audit log and the
   * history.
   */
  public WriteResult reproduce(ParsedWrite update, WriteOptions options, String command) {
    return reproduce(update, options, command, "");
  }

  /** The same, with an {@link Author.Command#subject}. */
  public WriteResult reproduce(
      ParsedWrite update, WriteOptions options, String command, String subject) {
    return make(update, options, new Author.Command(operator, command, subject));
  }

  private WriteResult make(ParsedWrite update, WriteOptions options, Author.Command command) {
    var write = new ServerWrite.Command(update, options.forRequester(requester).by(command));
    WriteResult result = Refusal.awaitWrite(security.route().submit(caller, write));
    security.audit().awaitLines();
    if (result.savedAlone()) {
      requester.savedAlone();
    }
    return result;
  }
}
