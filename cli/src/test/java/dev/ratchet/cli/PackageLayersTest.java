package dev.ratchet.cli;

import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.Dependency;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Which packages may use which. It is here because this module has all of the product in view. */
class PackageLayersTest {
  private static final JavaClasses PRODUCT =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("dev.ratchet");

  @Test
  void noPackagesFormACycle() {
    slices().matching("dev.ratchet.(**)").should().beFreeOfCycles().check(PRODUCT);
  }

  @Test
  void theDirectoryIsLayered() {
    assertEachUsesOnlyEarlierOnes("state.change state");
    assertEachUsesOnlyEarlierOnes("store.layer store");
    assertEachUsesOnlyEarlierOnes(
        "directory.index directory.tree",
        "directory.published directory.entry directory.search",
        "directory.apply directory.upkeep directory.load directory.migrate directory",
        "directory.verify directory.dynamic directory.recycle directory.sync");
    assertEachUsesOnlyEarlierOnes("write.request write");
  }

  @Test
  void theLdapFrontEndIsLayered() {
    assertEachUsesOnlyEarlierOnes(
        "ldap.wire ldap.settings ldap.tls ldap.capacity ldap.message ldap.results",
        "ldap.serving ldap.changelog ldap.feed ldap.operation ldap.connection ldap");
  }

  /** The rows name all the packages of one module, the lowest first. */
  private static void assertEachUsesOnlyEarlierOnes(String... rows) {
    List<String> layers =
        Stream.of(rows)
            .flatMap(row -> Stream.of(row.split(" ")))
            .map(name -> "dev.ratchet." + name)
            .toList();
    String module = layers.getFirst().substring(0, layers.getFirst().lastIndexOf('.') + 1);
    List<JavaClass> classes =
        PRODUCT.stream().filter(type -> type.getName().startsWith(module)).toList();
    assertThat(classes.stream().map(JavaClass::getPackageName).distinct())
        .containsExactlyInAnyOrderElementsOf(layers);

    Stream<String> upward =
        classes.stream()
            .flatMap(type -> type.getDirectDependenciesFromSelf().stream())
            .filter(use ->
                layers.indexOf(use.getTargetClass().getPackageName())
                    > layers.indexOf(use.getOriginClass().getPackageName()))
            .map(Dependency::getDescription);
    assertThat(upward).isEmpty();
  }
}
