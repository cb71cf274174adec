package io.tidemark;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** ARCHITECTURE.md's rules for the engine and the modules below it. */
class EngineImportsTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .withImportOption(location -> !location.contains("io/tidemark/testkit/"))
          .importPackages("io.tidemark");
  private static final List<String> ENGINE_LAYERS =
      List.of(
          "host",
          "history",
          "clock lane membership window join",
          "ingest gossip survey",
          "route gateway",
          "owner",
          "recovery read liveview",
          "node",
          "diagnosis");

  @Test
  void noPackagesImportEachOther() {
    slices().matching("io.tidemark.(*)..").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void answersReadAPartitionOnlyThroughItsView() {
    noClasses()
        .that()
        .resideInAPackage("io.tidemark.owner.answers")
        .should()
        .dependOnClassesThat()
        .haveNameMatching(".*[.](PartitionState|Intake|Deduplicator|MemoryEvictor)")
        .check(CLASSES);
  }

  @Test
  void theOwnersPartsImportOneWay() {
    slices().matching("io.tidemark.owner.(*)").should().beFreeOfCycles().check(CLASSES);
    noClasses()
        .that()
        .resideInAPackage("io.tidemark.owner.*")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("io.tidemark.owner")
        .check(CLASSES);
  }

  @Test
  void theEngineImportsOnlyLowerLayers() {
    for (int layer = 0; layer < ENGINE_LAYERS.size() - 1; layer++) {
      noClasses()
          .that()
          .resideInAnyPackage(packages(ENGINE_LAYERS.get(layer)))
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage(
              packages(String.join(" ", ENGINE_LAYERS.subList(layer + 1, ENGINE_LAYERS.size()))))
          .check(CLASSES);
    }
  }

  @Test
  void theEngineGetsTheWorldOnlyFromItsHost() {
    noClasses()
        .that()
        .resideInAnyPackage(packages(String.join(" ", ENGINE_LAYERS) + " query"))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("java.net..", "java.nio.file..", "java.nio.channels..", "io.netty..")
        .orShould()
        .dependOnClassesThat()
        .haveNameMatching("java.lang.Thread|java.util.concurrent.(ThreadLocalRandom|Executors)")
        .orShould()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .check(CLASSES);
  }

  private static String[] packages(String names) {
    return Arrays.stream(names.split(" "))
        .map(name -> "io.tidemark." + name + "..")
        .toArray(String[]::new);
  }
}
