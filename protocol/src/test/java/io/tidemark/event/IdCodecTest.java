package io.tidemark.event;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireWriter;
import java.util.UUID;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

class IdCodecTest {
  @Provide
  Arbitrary<String> ids() {
    Arbitrary<String> packable =
        Arbitraries.oneOf(
            Arbitraries.strings().withChars("0189abef").ofMinLength(1).ofMaxLength(64),
            Arbitraries.longs().map(bits -> new UUID(bits, ~bits * 31).toString()));
    Arbitrary<String> nearly =
        packable.flatMap(
            id ->
                Arbitraries.integers()
                    .between(0, id.length() - 1)
                    .flatMap(
                        at ->
                            Arbitraries.of("-", "A", "g", "/", "0")
                                .map(odd -> id.substring(0, at) + odd + id.substring(at + 1))));
    return Arbitraries.oneOf(packable, nearly);
  }

  @Property
  void anIdComesBackWhetherOrNotItCanBePacked(@ForAll("ids") String id) {
    Event event = new Event(id, "m", Kind.AUTHORIZATION, 7, "d", null, null);
    EventWriter rows = new EventWriter(64);
    rows.add(event);

    assertThat(first(rows.toBytes()).toEvent()).isEqualTo(event);
    assertThat(first(rows.toBytes()).isIdPacked())
        .isEqualTo(id.matches("([0-9a-f]{2})+|[0-9a-f]{8}(-[0-9a-f]{4}){4}[0-9a-f]{8}"));
  }

  @Example
  void hexadecimalIdsAndUuidsTakeHalfTheRoomOrLess() {
    assertThat(spelledLength("00ff00ff00ff00ff")).isEqualTo(8);
    assertThat(spelledLength("123e4567-e89b-12d3-a456-426614174000")).isEqualTo(16);
    assertThat(spelledLength("00FF")).isEqualTo(4);
  }

  @Example
  void packedBytesThatSpellNoIdAreMalformed() {
    for (int[] formAndLength : new int[][] {{64, 0}, {64, 33}, {128, 15}, {192, 16}}) {
      WireWriter out = new WireWriter().int8(EventFlags.SIGNAL | formAndLength[0]).string("m");
      EventCursor event = first(out.bytes(new byte[formAndLength[1]]).toBytes());
      assertThatThrownBy(event::toEvent).isInstanceOf(MalformedException.class);
    }
  }

  private static int spelledLength(String id) {
    EventWriter out = new EventWriter(64);
    out.add(Event.signal(id, "m"));
    return first(out.toBytes()).idLength();
  }

  private static EventCursor first(byte[] run) {
    EventCursor event = new EventCursor(run);
    assertThat(event.next()).isTrue();
    return event;
  }
}
