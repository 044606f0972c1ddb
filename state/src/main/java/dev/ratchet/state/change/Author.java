package dev.ratchet.state.change;

import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;

/**
 * Who made a change.
 *
 * @param account the entry that the client was signed in as, or {@link EntryId#NONE}
 * @param proxy the entry that had signed in, if it acted for that account; or else the same NONE
 */
public record Author(long account, long proxy, Command command) {
  private static final int HAS_COMMAND = 1;
  private static final int HAS_PROXY = 2;

  public Author(long account, Command command) {
    this(account, EntryId.NONE, command);
  }

  /**
   * One of the operators' commands.
   *
   * @param operator who ran it with the cluster's secret, by that person's own word
   * @param name empty for a command that makes only the write that it was asked for
   * @param subject for an undo, whose changes it takes back
   */
  public record Command(String operator, String name, String subject) {
    public static final Command NONE = new Command("", "", "");
  }

  public static Author read(ByteReader in) {
    long account = in.varLong();
    int parts = in.unsignedByte();
    return new Author(
        account,
        (parts & HAS_PROXY) != 0 ? in.varLong() : EntryId.NONE,
        (parts & HAS_COMMAND) != 0 ? new Command(in.text(), in.text(), in.text()) : Command.NONE);
  }

  public void write(ByteWriter out) {
    out.varLong(account)
        .unsignedByte((isCommand() ? HAS_COMMAND : 0) | (hasProxy() ? HAS_PROXY : 0));
    if (hasProxy()) {
      out.varLong(proxy);
    }
    if (isCommand()) {
      out.text(command.operator).text(command.name).text(command.subject);
    }
  }

  /** Whether a server made the change of its own accord, as it does a lockout. */
  public boolean isServer() {
    return account == EntryId.NONE && !isCommand();
  }

  public boolean hasProxy() {
    return proxy != EntryId.NONE;
  }

  private boolean isCommand() {
    return !command.operator.isEmpty() || !command.name.isEmpty();
  }
}
