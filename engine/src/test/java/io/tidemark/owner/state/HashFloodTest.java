package io.tidemark.owner.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.KeyHash;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.host.TableHash;
import io.tidemark.owner.pairs.WindowJoin;
import io.tidemark.result.KeyFilter;
import io.tidemark.time.Stamp;
import io.tidemark.window.WindowTotals;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A producer knows the public hash, and chooses ids and keys that collide under it. */
class HashFloodTest {
  private static final Stamp STAMP = new Stamp(1_000, 2_000);
  private static final TableHash SECRET = new TableHash(0x5EC2E7_0F_0123_4567L);

  @Test
  void idsWithOnePublicHashDoNotMeetInTheTable() {
    List<Event> flood = collidingIds(500);

    assertThat(flood.stream().map(KnownCopies::identityOf).distinct()).as("the attack").hasSize(1);
    assertThat(copiesUnderOneHash(SECRET, flood)).isEqualTo(1);
  }

  @Test
  void keysForOnePublicSlotAreSpread() {
    List<String> keys =
        IntStream.iterate(0, n -> n + 1)
            .mapToObj(n -> "m" + n)
            .filter(key -> (KeyHash.hash(key) & 1023) == 0)
            .limit(200)
            .toList();

    assertThat(keys.stream().map(key -> SECRET.of(key) & 1023).distinct()).hasSizeGreaterThan(150);
  }

  @Test
  void resultsAndDigestsDoNotDependOnTheSeed() throws IOException {
    List<Event> events =
        IntStream.range(0, 400)
            .mapToObj(
                n ->
                    (n % 2 == 0
                            ? Event.authorization("a" + n % 300, "m" + n % 7, n)
                            : Event.signal("%04x".formatted(n), "m" + n % 7))
                        .withDevice("d" + n % 3)
                        .withStamp(STAMP))
            .toList();

    assertThat(block(SECRET, events)).isNotEmpty().isEqualTo(block(new TableHash(1), events));
  }

  private static int copiesUnderOneHash(TableHash hash, List<Event> events) {
    return partitionOf(hash, events).state.copiesOf(events.get(0)).size();
  }

  private static byte[] block(TableHash hash, List<Event> events) throws IOException {
    TestPartition partition = partitionOf(hash, events);
    WindowTotals totals = partition.totals(0);
    return totals.encode(
        KeyFilter.ALL,
        new WindowJoin(partition.state.settings, hash)
            .count(totals, partition.pages(0), partition.archive, 1 << 20));
  }

  private static TestPartition partitionOf(TableHash hash, List<Event> events) {
    return new TestPartition(Settings.of(Map.of("match_device", "true")), hash).take(events);
  }

  /**
   * Komihash multiplies two words of its input, each XORed with its state. If one word equals the
   * state, the product is zero and the other word is lost. A hexadecimal id can hold any bytes.
   */
  static List<Event> collidingIds(int count) {
    ByteBuffer body = ByteBuffer.allocate(35).order(ByteOrder.LITTLE_ENDIAN);
    body.put((byte) 1).put((byte) 'k').put((byte) 32);
    long[] state = {0x243F6A8885A308D3L, 0x452821E638D01377L};
    absorb(state, 0, 0);
    absorb(state, body.getLong(0), body.getLong(8));
    body.putLong(16, state[0]);
    return IntStream.range(0, count)
        .mapToObj(n -> HexFormat.of().formatHex(body.putLong(24, n).array(), 3, 35))
        .map(id -> Event.signal(id, "k").withStamp(STAMP))
        .toList();
  }

  private static void absorb(long[] state, long first, long second) {
    BigInteger product = unsigned(state[0] ^ first).multiply(unsigned(state[1] ^ second));
    state[1] += product.shiftRight(Long.SIZE).longValue();
    state[0] = state[1] ^ product.longValue();
  }

  private static BigInteger unsigned(long word) {
    return new BigInteger(Long.toUnsignedString(word));
  }
}
