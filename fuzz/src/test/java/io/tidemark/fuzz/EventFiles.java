package io.tidemark.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Field;
import io.tidemark.input.EventReader;
import io.tidemark.input.InputMapping;
import io.tidemark.input.InputRow;
import io.tidemark.time.Micros;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** What {@code send} and {@code replay} read, as a file and as a pipe. */
final class EventFiles implements FuzzTarget {
  private static final InputMapping MAPPING =
      new InputMapping("t", null, 10, Map.of(), Map.of(), null, 2, Set.of());
  private static final List<Field> FIELDS = List.of(new Field("n", Field.Type.BIGINT));

  @Override
  public void read(byte[] input) throws IOException {
    read(input, Set.of());
    read(input, Set.of(EventReader.Mode.values()));
  }

  private static void read(byte[] input, Set<EventReader.Mode> modes) throws IOException {
    EventReader reader;
    try {
      reader =
          new EventReader(
              new ByteArrayInputStream(input), MAPPING, Settings.DEFAULTS, FIELDS, modes);
    } catch (IllegalArgumentException badHeader) {
      return;
    }
    long line = 1;
    for (InputRow row; (row = reader.next()) != null; line = row.line()) {
      if (row.line() < line) {
        throw new AssertionError("Line " + row.line() + " came after line " + line + ".");
      } else if (row instanceof InputRow.Sound sound
          && (Math.abs(sound.event().amount()) >= Event.AMOUNT_LIMIT
              || !Micros.isTime(sound.event().savedStamp().latest()))) {
        throw new AssertionError("Out of range: " + sound.event());
      }
    }
  }

  @Override
  public List<byte[]> seeds() {
    String object =
        "{\"id\":1,\"key\":\"é\",\"kind\":\"authorization\",\"amount\":1.5,\"t\":5,\"n\":null}";
    return Stream.of(
            "id,key,kind,amount,t,n\r\na,\"m\"\"\n\",authorization,-12.50,2027-01-04T13:40:00.5+01:00,3\r\n",
            "Title\n;ID;Key;kind;t\n0;s;m;signal;1799000000000000\n",
            object + "\n" + object,
            "[" + object + ",\n" + object + "]")
        .map(text -> text.getBytes(UTF_8))
        .toList();
  }
}
