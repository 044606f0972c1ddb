package dev.ratchet.cli.operator;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.platform.CommandProcesses;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * A file with a maintenance's command, then a line for each start of it, and the address of each
 * server for which it has succeeded. A run holds the file's lock, which Linux drops if the process
 * closes any other descriptor of the file.
 */
final class MaintenanceProgress implements AutoCloseable {
  private static final String STARTED = "started";

  private final Path file;
  private final RandomAccessFile locked;
  private final List<String> done = new ArrayList<>();

  private MaintenanceProgress(Path file) throws IOException {
    this.file = file;
    locked = new RandomAccessFile(file.toFile(), "rws");
  }

  /** Once this returns, no earlier run with this file is left, nor any command of one. */
  static MaintenanceProgress open(Path file, String command, boolean resume) throws IOException {
    String head = command.lines().collect(Collectors.joining("\n# ", "# ", "\n\n"));
    if (!resume) {
      Files.createFile(file);
    } else if (!Files.exists(file)) {
      throw new IOException("there is nothing to resume, because " + file + " does not exist");
    }
    MaintenanceProgress progress = new MaintenanceProgress(file);
    try {
      progress.lock();
      if (resume) {
        progress.resume(head);
      } else {
        progress.append(head);
      }
      return progress;
    } catch (IOException e) {
      progress.close();
      throw e;
    }
  }

  static void requireNone(Path file) throws IOException {
    if (Files.exists(file)) {
      try (MaintenanceProgress earlier = new MaintenanceProgress(file)) {
        earlier.lock();
      }
      throw new IOException(
          file + " is from a run that has not ended. Give --resume, or delete it to begin again");
    }
  }

  private void lock() throws IOException {
    if (locked.getChannel().tryLock() == null) {
      throw new IOException(file + " belongs to a run that is still going. Wait for it, or end it");
    }
  }

  private void resume(String head) throws IOException {
    byte[] bytes = new byte[Math.toIntExact(locked.length())];
    locked.readFully(bytes);
    String text = new String(bytes, UTF_8);
    if (!text.startsWith(head)) {
      throw new IOException(file + " is from a run of another command");
    }
    List<String[]> lines =
        text.substring(head.length()).lines().map(line -> line.split(" ", 3)).toList();
    lines.stream().filter(words -> words.length == 1).forEach(words -> done.add(words[0]));
    for (String[] words : lines) {
      if (words.length == 3 && !done.contains(words[1])) {
        new CommandProcesses(words[2]).end();
      }
    }
  }

  synchronized List<String> done() {
    return List.copyOf(done);
  }

  /** Notes that the command is about to run for that server. */
  synchronized CommandProcesses start(String address) throws IOException {
    String id = UUID.randomUUID().toString();
    append(String.join(" ", STARTED, address, id) + "\n");
    return new CommandProcesses(id);
  }

  synchronized void add(String address) throws IOException {
    append(address + "\n");
    done.add(address);
  }

  private void append(String text) throws IOException {
    locked.write(text.getBytes(UTF_8));
  }

  void end() throws IOException {
    Files.delete(file);
  }

  @Override
  public void close() throws IOException {
    locked.close();
  }
}
