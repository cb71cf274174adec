package io.tidemark.cli.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.event.Event;
import io.tidemark.lane.EntryContent;
import io.tidemark.lane.LaneEntry;
import io.tidemark.time.Stamp;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class EntryDecoderTest {
  private static final List<String> ALPHABETS = List.of("09af", "-_0Az", "a :~");

  private final Random random = new Random(1);

  @Test
  void itReadsWhatNodesWriteInSharedSectionsAndInTheirOwn() {
    for (int count = 1; count < 5_000; count *= 3) {
      EntryContent content = new EntryContent(40);
      Map<Integer, List<Event>> written = new TreeMap<>();
      for (int i = 0; i < count; i++) {
        int partition = random.nextBoolean() ? 7 : random.nextInt(40);
        Event event =
            anyEvent(partition == 7 ? 2 : 125).withFields(i % 50 == 9 ? List.of("EUR") : List.of());
        content.events().add(partition, event);
        written.computeIfAbsent(partition, first -> new ArrayList<>()).add(event);
      }
      written.values().forEach(events -> events.sort(Comparator.comparing(Event::kind)));
      LaneEntry entry = new LaneEntry(content.writeTo(LaneEntry.header(0, 0, 0)).toBytes());

      EntryDecoder decoder = new EntryDecoder(partition -> partition != 3);
      Map<Integer, List<Event>> read = new TreeMap<>();
      CopyRow copy = decoder.decode(entry);
      for (int index = 0; copy.next(); index++) {
        read.computeIfAbsent(decoder.partition(index), first -> new ArrayList<>())
            .add(copy.toEvent());
      }
      written.remove(3);
      assertThat(read).isEqualTo(written);
    }
  }

  /** Short keys repeat, so their blocks list them. */
  private Event anyEvent(int longestKey) {
    String id =
        random.nextInt(4) == 0
            ? new UUID(random.nextLong(), random.nextLong()).toString()
            : text(ALPHABETS.get(random.nextInt(ALPHABETS.size())), 64);
    String key = "shop " + text("a\u00e9", longestKey);
    Event event =
        random.nextBoolean()
            ? Event.signal(id, key)
            : Event.authorization(id, key, random.nextInt());
    long earliest = 1_800_000_000_000_000L + random.nextInt(300);
    event = event.withStamp(new Stamp(earliest, earliest + random.nextInt(2)));
    return random.nextInt(9) == 0 ? event.withDevice(text("dD", 256)) : event;
  }

  private String text(String alphabet, int longest) {
    StringBuilder text = new StringBuilder();
    random
        .ints(1L + random.nextInt(longest), 0, alphabet.length())
        .forEach(i -> text.append(alphabet.charAt(i)));
    return text.toString();
  }
}
