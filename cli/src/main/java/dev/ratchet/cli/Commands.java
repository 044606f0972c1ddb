package dev.ratchet.cli;

import dev.ratchet.bench.command.BenchCommand;
import dev.ratchet.bench.command.DemoCommand;
import dev.ratchet.cli.copy.ArchiveCommand;
import dev.ratchet.cli.copy.BackupCommand;
import dev.ratchet.cli.copy.BackupKeyCommand;
import dev.ratchet.cli.copy.ExportCommand;
import dev.ratchet.cli.copy.ForkCommand;
import dev.ratchet.cli.copy.RestoreCommand;
import dev.ratchet.cli.entries.ConflictsCommand;
import dev.ratchet.cli.entries.GroupCommand;
import dev.ratchet.cli.entries.ReadOnlyCommand;
import dev.ratchet.cli.entries.ShowCommand;
import dev.ratchet.cli.entries.UserCommand;
import dev.ratchet.cli.history.HistoryCommand;
import dev.ratchet.cli.history.UndoCommand;
import dev.ratchet.cli.operator.CertificateCommand;
import dev.ratchet.cli.operator.DnsCommand;
import dev.ratchet.cli.operator.DrainCommand;
import dev.ratchet.cli.operator.MaintainCommand;
import dev.ratchet.cli.operator.OpenForReadsCommand;
import dev.ratchet.cli.operator.ReadmitCommand;
import dev.ratchet.cli.operator.RemoveCommand;
import dev.ratchet.cli.operator.ReopenCommand;
import dev.ratchet.cli.operator.SaveAloneCommand;
import dev.ratchet.cli.operator.SecretCommand;
import dev.ratchet.cli.operator.SettingsCommand;
import dev.ratchet.cli.operator.StatusCommand;
import dev.ratchet.cli.operator.TokenCommand;
import dev.ratchet.cli.operator.VerifyCommand;
import dev.ratchet.cli.reconcile.DeletedCommand;
import dev.ratchet.cli.reconcile.FollowCommand;
import dev.ratchet.cli.reconcile.RecoverCommand;
import dev.ratchet.cli.reconcile.UndeleteCommand;
import dev.ratchet.lab.LabCommand;
import java.util.List;

/** The subcommands. A switch keeps every class but the chosen one unloaded. */
final class Commands {
  /** In the order of the help text. */
  static final List<String> NAMES =
      List.of(
          "demo",
          "init",
          "serve",
          "status",
          "dns",
          "settings",
          "verify",
          "show",
          "conflicts",
          "user",
          "group",
          "history",
          "undo",
          "deleted",
          "undelete",
          "recover",
          "remove",
          "readmit",
          "read-only",
          "reopen",
          "save-alone",
          "open-for-reads",
          "drain",
          "maintain",
          "fork",
          "secret",
          "certificate",
          "token",
          "backup",
          "backup-key",
          "archive",
          "restore",
          "export",
          "follow",
          "lab",
          "bench",
          "generate");

  private Commands() {}

  static Object create(String name) {
    return switch (name) {
      case "init" -> new InitCommand();
      case "serve" -> ServeCommand.spec();
      case "status" -> new StatusCommand();
      case "dns" -> new DnsCommand();
      case "settings" -> new SettingsCommand();
      case "verify" -> new VerifyCommand();
      case "show" -> new ShowCommand();
      case "conflicts" -> new ConflictsCommand();
      case "user" -> new UserCommand();
      case "group" -> new GroupCommand();
      case "history" -> new HistoryCommand();
      case "undo" -> new UndoCommand();
      case "deleted" -> new DeletedCommand();
      case "undelete" -> new UndeleteCommand();
      case "recover" -> new RecoverCommand();
      case "remove" -> new RemoveCommand();
      case "read-only" -> new ReadOnlyCommand();
      case "readmit" -> new ReadmitCommand();
      case "save-alone" -> new SaveAloneCommand();
      case "reopen" -> new ReopenCommand();
      case "open-for-reads" -> new OpenForReadsCommand();
      case "drain" -> new DrainCommand();
      case "maintain" -> new MaintainCommand();
      case "fork" -> new ForkCommand();
      case "secret" -> new SecretCommand();
      case "certificate" -> new CertificateCommand();
      case "token" -> new TokenCommand();
      case "backup" -> new BackupCommand();
      case "backup-key" -> new BackupKeyCommand();
      case "archive" -> new ArchiveCommand();
      case "restore" -> new RestoreCommand();
      case "export" -> new ExportCommand();
      case "follow" -> FollowCommand.spec();
      case "lab" -> new LabCommand();
      case "generate" -> new DerivedFilesCommand();
      case "bench" -> new BenchCommand();
      case "demo" -> new DemoCommand();
      default -> throw new IllegalArgumentException(name);
    };
  }
}
