package dev.ratchet.lab;

import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ratchet lab}: the command line over {@link Lab}. */
@Command(
    name = "lab",
    synopsisSubcommandLabel = "VERB",
    description = "Run a cluster on this machine, and revert, clone and partition its servers.")
public final class LabCommand {
  private static final String SERVER = "A server's name, such as s1.";
  private static final String NEW = "Names for the new servers.";

  /** The first argument of every verb. */
  static class Dir {
    @Parameters(index = "0", paramLabel = "DIR", description = "The lab's directory.")
    Path path = Path.of("");

    Lab open() throws IOException {
      return Lab.open(path);
    }
  }

  /** The arguments of a verb that acts on several servers. */
  static final class Names extends Dir {
    @Parameters(index = "1..*", arity = "1..*", paramLabel = "SERVER", description = SERVER)
    List<String> list = List.of();
  }

  static final class UpOptions {
    @Option(names = "--servers", paramLabel = "N", description = "At least 2. Default: 3.")
    int servers = 3;

    @Option(
        names = "--sites",
        paramLabel = "K",
        description = "Server sN is in site N mod K. Default: 1.")
    int sites = 1;

    @Option(names = "--ldif", paramLabel = "FILE", description = "Entries to import.")
    @Nullable Path ldif;

    @Option(
        names = "--schema",
        paramLabel = "FILE",
        description = "An OpenLDAP .schema file or schema LDIF.")
    List<Path> schemas = List.of();

    @Option(
        names = "--base-port",
        paramLabel = "P",
        description = "Ports lie from P to P+999. Default: a free range.")
    int basePort;

    @Option(
        names = "--cpus",
        paramLabel = "LIST",
        split = "/",
        description = "CPU lists to pin the servers to in turn, such as 0-3/4-7/8-11.")
    List<String> cpus = List.of();

    @Option(
        names = "--set",
        paramLabel = "KEY=VALUE",
        description = "A setting for every server's configuration file.")
    Map<String, String> settings = new LinkedHashMap<>();

    @Option(
        names = "--own-credentials",
        description =
            "Give each server a copy of the credentials, so that a rotation leaves out those that it would on separate hosts.")
    boolean ownCredentials;
  }

  /**
   * Runs the plain forms of the verbs that count towards a server's time away, and says whether the
   * arguments were one of them. Building the full parser would take four times as long as the verb.
   */
  public static boolean runIfUrgent(List<String> arguments) throws IOException {
    if (arguments.size() < 2 || String.join(" ", arguments).contains(" -")) {
      return false;
    }
    Dir dir = new Dir();
    dir.path = Path.of(arguments.get(1));
    String verb = arguments.getFirst();
    List<String> rest = arguments.subList(2, arguments.size());
    if (verb.equals("revert") && rest.size() == 2) {
      dir.open().revert(rest.get(0), rest.get(1), false);
    } else if (verb.equals("clone") && rest.size() > 1) {
      new LabCommand().cloneImage(dir, rest.getFirst(), rest.subList(1, rest.size()));
    } else if (verb.equals("start") && !rest.isEmpty()) {
      dir.open().start(rest);
    } else if (verb.equals("up") && rest.isEmpty()) {
      new LabCommand().up(dir, new UpOptions());
    } else {
      return false;
    }
    return true;
  }

  @Command(description = "Make the lab, or start it again. Returns when all servers serve.")
  void up(@Mixin Dir dir, @Mixin UpOptions o) throws IOException {
    LabSpec spec =
        new LabSpec(
            o.servers,
            o.sites,
            o.ldif,
            o.schemas,
            o.basePort,
            o.cpus,
            o.settings,
            o.ownCredentials);
    if (Lab.exists(dir.path)) {
      System.err.println("Starting the lab in " + dir.path + " with the options that made it.");
    }
    Lab lab = Lab.up(dir.path, spec);
    print(lab.servers());
    System.err.println("Administrator: " + lab.adminDn());
    System.err.println("Password in:   " + dir.path.resolve("admin-password"));
    System.err.println("Console:       " + lab.servers().getFirst().consoleUrl());
  }

  @Command(description = "Print each server's name and LDAP URL.")
  void urls(@Mixin Dir dir) throws IOException {
    print(dir.open().servers());
  }

  @Command(description = "Copy a server's disk as of one instant. The server may be running.")
  void snapshot(
      @Mixin Dir dir,
      @Parameters(index = "1", paramLabel = "SERVER", description = SERVER) String server,
      @Parameters(index = "2", paramLabel = "NAME", description = "Replaces one of this name.")
          String name)
      throws IOException {
    dir.open().snapshot(server, name);
  }

  @Command(description = "Kill a server, put a snapshot back, give it a new token and start it.")
  void revert(
      @Mixin Dir dir,
      @Parameters(index = "1", paramLabel = "SERVER", description = SERVER) String server,
      @Parameters(index = "2", paramLabel = "NAME", description = "The snapshot.") String name,
      @Option(names = "--keep-token", description = "Act as a host that gives no new token.")
          boolean keepToken)
      throws IOException {
    dir.open().revert(server, name, keepToken);
  }

  @Command(name = "clone", description = "Start new servers from one snapshot, all together.")
  void cloneImage(
      @Mixin Dir dir,
      @Parameters(index = "1", paramLabel = "SERVER@NAME", description = "The snapshot.")
          String image,
      @Parameters(index = "2..*", arity = "1..*", paramLabel = "NEW", description = NEW)
          List<String> names)
      throws IOException {
    String[] parts = image.split("@", -1);
    if (parts.length != 2) {
      throw new IllegalArgumentException("write the snapshot as SERVER@NAME, not '" + image + "'");
    }
    print(dir.open().clone(parts[0], parts[1], names));
  }

  @Command(description = "Add servers with empty disks.")
  void join(
      @Mixin Dir dir,
      @Parameters(index = "1..*", arity = "1..*", paramLabel = "NEW", description = NEW)
          List<String> names,
      @Option(names = "--read-only", description = "Add read-only servers.") boolean readOnly,
      @Option(
              names = "--group",
              paramLabel = "GROUP",
              description = "With --read-only: a group whose passwords they hold.")
          @Nullable List<String> groups)
      throws IOException {
    if (groups != null && !readOnly) {
      throw new IllegalArgumentException("--group needs --read-only");
    }
    Lab lab = dir.open();
    print(
        readOnly ? lab.joinReadOnly(names, groups == null ? List.of() : groups) : lab.join(names));
  }

  @Command(description = "Kill servers, as a crash does.")
  void kill(@Mixin Names names) throws IOException {
    names.open().kill(names.list);
  }

  @Command(description = "Stop servers cleanly.")
  void stop(@Mixin Names names) throws IOException {
    names.open().stop(names.list);
  }

  @Command(description = "Start servers that are not running.")
  void start(@Mixin Names names) throws IOException {
    names.open().start(names.list);
  }

  @Command(description = "Freeze servers.")
  void pause(@Mixin Names names) throws IOException {
    names.open().pause(names.list);
  }

  @Command(description = "Wake frozen servers.")
  void resume(@Mixin Names names) throws IOException {
    names.open().resume(names.list);
  }

  @Command(description = "Cut the links between groups of servers. Clients still reach all.")
  void partition(
      @Mixin Dir dir,
      @Parameters(
              index = "1..*",
              arity = "1..*",
              paramLabel = "SIDE",
              description = "Servers such as s0,s1. A single side is cut off from the rest.")
          List<String> sides)
      throws IOException {
    dir.open().partition(sides.stream().map(side -> List.of(side.split(",", -1))).toList());
  }

  @Command(description = "End the partition.")
  void heal(@Mixin Dir dir) throws IOException {
    dir.open().heal();
  }

  @Command(description = "Stop all servers and keep the files.")
  void down(@Mixin Dir dir) throws IOException {
    dir.open().down();
  }

  private static void print(List<LabServer> servers) {
    servers.forEach(server -> System.out.println(server.name() + " " + server.ldapUrl()));
  }
}
