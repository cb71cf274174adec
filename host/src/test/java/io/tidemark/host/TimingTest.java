package io.tidemark.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.time.Micros;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class TimingTest {
  private static final Pattern ROW = Pattern.compile("(?m)^\\| `([A-Z_]+)` \\| (\\w+) \\|");

  @Test
  void theDocumentListsEveryBaseTimeWithItsValue() throws Exception {
    Map<String, Long> inCode = new TreeMap<>();
    for (Field field : Timing.class.getFields()) {
      inCode.put(field.getName(), field.getLong(null));
    }
    Map<String, Long> documented = new TreeMap<>();
    ROW.matcher(Files.readString(Path.of("../docs/internals/timing.md")))
        .results()
        .forEach(row -> documented.put(row.group(1) + "_MICROS", Micros.parse(row.group(2))));

    assertThat(documented).isEqualTo(inCode);
  }
}
