package io.tidemark.cli.use;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.cluster.Settings;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class EventLinesTest {
  private static final String HEADER = "id,key,kind,amount,sent,note\n";

  private final List<String> lines = new ArrayList<>();

  @Test
  void aRowThatWasCutOffIsMalformed() throws IOException {
    read(new StringReader(HEADER + "a1,m,authorization,1200,5,\n\na2,m,authorization,12\n"));

    assertThat(lines).hasSize(2).startsWith("2: a1");
    assertThat(lines.get(1)).startsWith("4: The row has only 4 cells");
  }

  @Test
  void aLastRowWithoutALineEndMayHaveBeenCutInItsLastCell() throws IOException {
    read(
        new StringReader(
            "id,key,kind,sent,amount\r\na1,m,authorization,5,1200\r\na2,m,authorization,5,12"));

    assertThat(lines).hasSize(2).startsWith("2: a1");
    assertThat(lines.get(1)).startsWith("3: The row has no line end");
  }

  @Test
  void aRowIsTakenBeforeAnyMoreInputIsAwaited() {
    for (String end : List.of("\n", "\r\n", "\"two\nlines\"\n")) {
      lines.clear();
      Reader silentAfterARow =
          new StringReader(HEADER + "a1,m,authorization,1200,5," + end) {
            @Override
            public int read(char[] into, int offset, int length) throws IOException {
              int count = super.read(into, offset, length);
              if (count < 0) {
                throw new IOException("A pipe would block here.");
              }
              return count;
            }
          };

      assertThatThrownBy(() -> read(silentAfterARow)).hasMessageContaining("would block");
      assertThat(lines).containsExactly("2: a1");
    }
  }

  @Test
  void quotesKeepTheirMeaningAndABrokenRowHarmsNoOther() throws IOException {
    read(
        new StringReader(
            HEADER
                + "\"a,\"\"1\",m,signal,,5,\"x\"\"\ny\"\n"
                + "a\"2,m,signal,,5,\n"
                + "\"a\"3,m,signal,,5,\n"
                + "a4,m,signal,,5,\n"
                + "a5,m,signal,,5,\"cut\n"));

    assertThat(lines).hasSize(5).startsWith("2: a,\"1", "4: a\"2").contains("6: a4");
    assertThat(lines.get(2)).startsWith("5: The row is not valid CSV");
    assertThat(lines.get(4)).startsWith("7: A quote is never closed");
  }

  private void read(Reader in) throws IOException {
    new EventLines(
            Settings.DEFAULTS,
            Set.of("note"),
            line ->
                lines.add(line.number() + ": " + (line.event() != null ? line.id() : line.fault())))
        .read(new BufferedReader(in));
  }
}
