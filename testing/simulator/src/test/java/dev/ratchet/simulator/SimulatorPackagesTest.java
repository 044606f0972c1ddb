package dev.ratchet.simulator;

import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.junit.jupiter.api.Test;

/** The product's own check of its packages does not see the simulator, which no release carries. */
class SimulatorPackagesTest {
  @Test
  void noPackagesFormACycle() {
    JavaClasses simulator =
        new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("dev.ratchet.simulator");
    slices().matching("dev.ratchet.(**)").should().beFreeOfCycles().check(simulator);
  }
}
