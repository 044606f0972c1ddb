package dev.ratchet.reference.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ratchet.interop.importing.ImportSettings;
import dev.ratchet.interop.importing.Importer;
import dev.ratchet.reference.model.Model;
import dev.ratchet.reference.model.Texts;
import dev.ratchet.reference.model.Tree;
import dev.ratchet.schema.Dn;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The imported store that all servers of all histories begin with. */
public final class Founding {
  static final String ADMIN_PASSWORD = "the administrator's";

  static final String DRIFT_TYPE =
      "( 1.3.6.1.4.1.32473.2 NAME 'oathTOTPTimeStepDrift' EQUALITY integerMatch"
          + " SYNTAX 1.3.6.1.4.1.1466.115.121.1.27 SINGLE-VALUE )";

  static final String HOURS_TYPE =
      "( 1.3.6.1.4.1.32473.3 NAME 'logonHours' EQUALITY octetStringMatch"
          + " SYNTAX 1.3.6.1.4.1.1466.115.121.1.40 SINGLE-VALUE )";

  /** The general policy sets nothing until a history gives it a keytab. */
  private static final String PREAMBLE =
      """
      dn: cn=schema
      attributeTypes: %s
      attributeTypes: %s

      dn: cn=password-policy,cn=config
      objectClass: ratchetPolicy
      cn: password-policy

      """
          .formatted(DRIFT_TYPE, HOURS_TYPE);

  private final Path store;

  public Founding(Path folder) throws IOException {
    Requests requests = new Requests(new Model().view("a").tree, new Uuids());
    String ldif =
        Model.FOUNDING.stream()
            .map(step -> requests.entry(step).toLDIFString())
            .collect(Collectors.joining("\n", PREAMBLE, ""));
    store = folder.resolve("founding");
    importInto(store, Files.writeString(folder.resolve("founding.ldif"), ldif));
  }

  public static void importInto(Path store, Path ldif) throws IOException {
    Importer.run(
        new ImportSettings(
            store,
            ldif,
            List.of(),
            Dn.of(Tree.BASE_DN),
            Texts.hash(ADMIN_PASSWORD).getBytes(UTF_8),
            ImportSettings.Strictness.NONE,
            1),
        _ -> {});
  }

  public Path copyTo(Path copy) throws IOException {
    try (Stream<Path> files = Files.walk(store)) {
      for (Path file : files.toList()) {
        Files.copy(file, copy.resolve(store.relativize(file)));
      }
    }
    return copy;
  }
}
