package io.tidemark.bench;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.tidemark.views.Partial;
import io.tidemark.views.SlidingWindow;
import io.tidemark.views.ViewTotals;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

/** The benchmark's check can find a mistake in the owners only if it computes results by itself. */
class BenchImportsTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("io.tidemark.bench");

  @Test
  void itDoesNotUseTheOwnersArithmetic() {
    noClasses()
        .that()
        .resideInAnyPackage(packages("bench"))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(packages("window join owner.pairs owner.state liveview"))
        .orShould()
        .dependOnClassesThat()
        .belongToAnyOf(SlidingWindow.class, Partial.class, ViewTotals.class)
        .check(CLASSES);
  }

  private static String[] packages(String names) {
    return Arrays.stream(names.split(" "))
        .map(name -> "io.tidemark." + name + "..")
        .toArray(String[]::new);
  }
}
