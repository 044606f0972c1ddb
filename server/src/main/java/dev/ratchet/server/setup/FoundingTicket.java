package dev.ratchet.server.setup;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;

import dev.ratchet.disk.DataDirectory;
import dev.ratchet.disk.FileDisk;
import dev.ratchet.model.ByteReader;
import dev.ratchet.model.ByteWriter;
import dev.ratchet.replication.port.Ticket;
import dev.ratchet.replication.record.Uuids;
import dev.ratchet.server.config.Config;
import dev.ratchet.server.config.Setting;
import dev.ratchet.server.token.Readings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The right to found a cluster, or to count as freshly restored, once. It lies on the disk, and
 * names the machine and its generation. Its use is noted outside the data directory, where a revert
 * of that does not undo it. A note holds the address that has taken the ticket, and is emptied when
 * the ticket is spent.
 *
 * @param address of the first server, or empty if the command did not know it
 */
public record FoundingTicket(UUID id, String address, Readings machine) {
  /** No revert of a disk reaches it. It is lost at a boot, which the readings then show. */
  private static final Path MEMORY = Path.of("/dev/shm");

  /** For a server on this machine, with those settings if they are known. */
  public static FoundingTicket issue(@Nullable Config server, Consumer<String> warnings) {
    List<String> sources =
        server == null ? List.of(Setting.TOKEN.defaultValue()) : server.tokenSources();
    return new FoundingTicket(
        UUID.randomUUID(),
        server == null ? "" : server.address(),
        Readings.take(sources, warnings));
  }

  void putOn(FileDisk disk) throws IOException {
    disk.saveTicket(encode());
  }

  /** For an unpacked backup. */
  public void putIn(Path state) throws IOException {
    DataDirectory.putTicket(state, encode());
  }

  private byte[] encode() {
    ByteWriter out = new ByteWriter();
    Uuids.write(id, out);
    machine.write(out.text(address));
    return out.toArray();
  }

  private static Optional<FoundingTicket> on(FileDisk disk) throws IOException {
    return disk.ticket()
        .map(ByteReader::new)
        .map(in -> new FoundingTicket(Uuids.read(in), in.text(), Readings.read(in)));
  }

  /** A first disk of 0.6.0 or earlier has no ticket, and counts as having a new one. */
  public static Ticket take(FileDisk disk, Config server) {
    try {
      return on(disk).orElse(null) instanceof FoundingTicket ticket
          ? ticket.takeFor(server)
          : Ticket.NEW;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Ticket takeFor(Config server) throws IOException {
    // Safety rule: found-once.
    String taker = server.address();
    if (!(address.isEmpty() || address.equals(taker))
        || !machine.ruleOutRevert(server.tokenSources())) {
      return Ticket.VOID;
    }
    boolean kept = Files.exists(noteIn(MEMORY));
    for (Path note : notes(server)) {
      if (!Files.exists(note) && Files.isWritable(note.resolveSibling(""))) {
        Files.writeString(note, taker, CREATE_NEW);
      } else if (Files.exists(note) && !Files.readString(note).equals(taker)) {
        return Ticket.VOID;
      }
    }
    return kept ? Ticket.KEPT : Ticket.NEW;
  }

  public static void spend(FileDisk disk, Config server) {
    try {
      for (Path note : on(disk).map(ticket -> ticket.notes(server)).orElse(List.of())) {
        if (Files.exists(note)) {
          Files.writeString(note, "", TRUNCATE_EXISTING);
        }
      }
      disk.deleteTicket();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A container gets new memory at each start, within one boot, but keeps its credentials. */
  private List<Path> notes(Config server) {
    return List.of(noteIn(MEMORY), noteIn(server.credentials()));
  }

  private Path noteIn(Path folder) {
    return folder.resolve("ratchet-founding-" + id);
  }
}
