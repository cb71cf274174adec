package io.tidemark.server.http;

import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.junit.jupiter.api.Test;

/** ARCHITECTURE.md's rule for the HTTP packages. */
class HttpImportsTest {
  private static final String HTTP = "io.tidemark.server.http";
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages(HTTP);

  @Test
  void httpImportsFollowACallsPath() {
    layeredArchitecture()
        .consideringOnlyDependenciesInLayers()
        .layer("api")
        .definedBy(HTTP)
        .layer("connection")
        .definedBy(HTTP + ".connection")
        .layer("endpoints")
        .definedBy(HTTP + ".ingest", HTTP + ".read", HTTP + ".operate")
        .layer("call")
        .definedBy(HTTP + ".call")
        .whereLayer("connection")
        .mayOnlyAccessLayers("call")
        .whereLayer("endpoints")
        .mayOnlyAccessLayers("call")
        .whereLayer("call")
        .mayNotAccessAnyLayer()
        .check(CLASSES);
    slices().matching(HTTP + ".(*)").should().beFreeOfCycles().check(CLASSES);
  }
}
