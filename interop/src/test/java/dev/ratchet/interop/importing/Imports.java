package dev.ratchet.interop.importing;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.directory.Directory;
import dev.ratchet.interop.exporting.Exporter;
import dev.ratchet.interop.importing.ImportSettings.Strictness;
import dev.ratchet.store.StoreSettings;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Imports into new stores under one folder, and keeps what the imports reported. */
final class Imports {
  static final String BASE = "dn: dc=x\nobjectClass: domain\ndc: x\n\n";

  final List<String> report = new ArrayList<>();
  List<Path> schemaFiles = List.of();
  Strictness strictness = Strictness.NONE;
  private final Path dir;
  private int count;

  Imports(Path dir) {
    this.dir = dir;
  }

  /** The export of what the file makes. */
  String of(Path file) throws IOException {
    Path store = dir.resolve("store" + count++);
    Importer.run(
        new ImportSettings(
            store, file, schemaFiles, null, "{ARGON2}new".getBytes(UTF_8), strictness, 3),
        report::add);
    try (Directory directory = Directory.open(store, StoreSettings.forMemory(32 << 20))) {
      ByteArrayOutputStream out = new ByteArrayOutputStream();
      Exporter.write(directory, dir, out, true, 0);
      return out.toString(UTF_8);
    }
  }

  String of(String ldif) throws IOException {
    return of(Files.writeString(dir.resolve("in.ldif"), ldif));
  }

  /** Each entry's lines, in an order that does not depend on the store. */
  static List<List<String>> entries(String ldif) {
    return Stream.of(ldif.split("\n\n", 0))
        .filter(paragraph -> !paragraph.startsWith("#"))
        .sorted()
        .map(entry -> entry.lines().sorted().toList())
        .toList();
  }

  static List<String> entry(String ldif, String dn) {
    return entries(ldif).stream()
        .filter(lines -> lines.contains("dn: " + dn))
        .findAny()
        .orElseThrow();
  }

  static String devices(int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> "dn: cn=d" + i + ",dc=x\nobjectClass: device\ncn: d" + i + "\n\n")
        .collect(Collectors.joining());
  }
}
