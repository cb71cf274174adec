package io.tidemark.cli.audit;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

/** The audit can find a mistake in the owners only if it computes results by itself. */
class AuditImportsTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("io.tidemark.cli.audit");

  @Test
  void itDoesNotUseTheOwnersArithmetic() {
    noClasses()
        .that()
        .resideInAnyPackage(packages("cli.audit"))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(packages("window join owner.pairs owner.state"))
        .check(CLASSES);
  }

  private static String[] packages(String names) {
    return Arrays.stream(names.split(" "))
        .map(name -> "io.tidemark." + name + "..")
        .toArray(String[]::new);
  }
}
