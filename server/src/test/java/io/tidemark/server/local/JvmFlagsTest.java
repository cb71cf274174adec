package io.tidemark.server.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JvmFlagsTest {
  @ParameterizedTest
  @CsvSource({
    "TIDEMARK_JAVA_OPTS, -Xmx300m, 300, 300",
    "TIDEMARK_JAVA_OPTS, -Xmx307m, 308, 308",
    "TIDEMARK_JAVA_OPTS, -Xmx536870912, 512, 512",
    "TIDEMARK_JAVA_OPTS, -XX:MaxHeapSize=512m -Xms64m, 512, 64",
    "TIDEMARK_JAVA_OPTS, -XX:MaxRAM=2g -XX:MaxRAMPercentage=25, 512, 512",
    "JAVA_TOOL_OPTIONS, -Xmx200m, 200, 200",
    "JDK_JAVA_OPTIONS, -Xmx1g -Xms1g, 1024, 1024",
  })
  void theUsersHeapIsObeyed(String variable, String flags, long maxMib, long startMib) {
    ChosenHeap heap = ChosenHeap.of(JvmFlags.forNodes(1, 1, Map.of(variable, flags)));

    assertThat(heap.maxMib()).hasValue(maxMib);
    assertThat(heap.startMib()).hasValue(startMib);
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aHeapStartsSmallUnderALimitOnData() throws IOException {
    var launcher =
        new ProcessBuilder(
                "/bin/sh",
                "-c",
                "ulimit -d 4000000 && exec \"$0\" -Xmx64m -cp \"$1\" \"$2\"",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                System.getProperty("java.class.path"),
                JvmFlags.class.getName())
            .redirectErrorStream(true);
    launcher.environment().put("TIDEMARK_JAVA_OPTS", "-Xmx6g");

    try (var said = launcher.start().getInputStream()) {
      assertThat(new String(said.readAllBytes(), UTF_8)).contains("-Xmx6144m", "-Xms1024m");
    }
  }

  @Test
  void aHeapThatIsLargerThanTheMachineStartsSmall() {
    var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    String max = "-Xmx" + 2 * (system.getTotalMemorySize() >> 20) + "m";

    assertThat(JvmFlags.forNodes(1, 1, Map.of("TIDEMARK_JAVA_OPTS", max)))
        .filteredOn(flag -> flag.startsWith("-Xms"))
        .singleElement()
        .matches(flag -> Long.parseLong(flag.replaceAll("\\D", "")) <= 1024);
  }

  @ParameterizedTest
  @CsvSource({"96, 1", "1000, 4", "4808, 16", "30720, 32"})
  void aRegionHoldsTwoOfAHotPartitionsTablesOfIds(int heapMib, int regionMib) {
    assertThat(JvmFlags.forNodes(1, 1, Map.of("TIDEMARK_JAVA_OPTS", "-Xmx" + heapMib + "m")))
        .contains("-XX:G1HeapRegionSize=" + regionMib + "m");
  }

  @ParameterizedTest
  @CsvSource({"TIDEMARK_JAVA_OPTS", "JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS"})
  void theUsersCollectorIsTheOnlyOne(String variable) {
    assertThat(JvmFlags.forNodes(1, 1, Map.of(variable, "-XX:+UseZGC")))
        .doesNotContain("-XX:+UseG1GC", "-Dtidemark.touch=true");
  }

  @Test
  void theUsersLimitForNewObjectsIsNotRaised() {
    assertThat(JvmFlags.forNodes(1, 1, Map.of("TIDEMARK_JAVA_OPTS", "-XX:MaxNewSize=64m")))
        .noneMatch(flag -> flag.matches("-Xmn.*|-XX:NewSize=.*"));
  }

  @Test
  void aHeapThatJavaRefusesIsNamed() {
    assertThatThrownBy(() -> JvmFlags.forNodes(1, 1, Map.of("TIDEMARK_JAVA_OPTS", "-Xmx2gb")))
        .hasMessageContaining("Java refuses the heap flags [-Xmx2gb]");
  }
}
