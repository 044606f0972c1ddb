package dev.ratchet.reconcile.write;

import dev.ratchet.directory.change.Author;
import dev.ratchet.directory.request.ParsedWrite;
import dev.ratchet.directory.request.Requester;
import dev.ratchet.directory.request.WriteOptions;
import dev.ratchet.directory.request.WriteResult;
import dev.ratchet.reconcile.api.Refusal;
import dev.ratchet.security.Security;
import dev.ratchet.security.policy.Caller;
import java.util.concurrent.CompletableFuture;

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
    return audited(
        security.write(
            caller,
            update,
            options.forRequester(requester).by(new Author.Command(operator, "", ""))));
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
    return audited(
        security.reproduce(
            caller,
            update,
            options.forRequester(requester).by(new Author.Command(operator, command, subject)),
            command));
  }

  private WriteResult audited(CompletableFuture<WriteResult> write) {
    WriteResult result = Refusal.awaitWrite(write);
    security.audit().awaitLines();
    if (result.savedAlone()) {
      requester.savedAlone();
    }
    return result;
  }
}
