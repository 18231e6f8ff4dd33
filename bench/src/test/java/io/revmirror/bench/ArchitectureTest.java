package io.revmirror.bench;

import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.junit.jupiter.api.Test;

/** The system tests check the other modules, but do not depend on this one. */
final class ArchitectureTest {
  @Test
  void packagesAreAcyclic() {
    slices()
        .matching("io.revmirror.(**)")
        .should()
        .beFreeOfCycles()
        .check(
            new ClassFileImporter()
                .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
                .importPackages("io.revmirror.bench"));
  }
}
