package io.tidemark.server.runtime;

import static io.tidemark.time.Micros.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.host.MessageTopic;
import io.tidemark.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PatientMessagesTest {
  private static final int ASK = 0;
  private static final int ANSWER = 1;

  private final World world = new World(1, Cluster.standard(1, Settings.DEFAULTS));
  private final List<byte[]> read = new ArrayList<>();
  private final PatientMessages messages =
      new PatientMessages(world.loop(), (from, message) -> read.add(message));

  @Test
  void entriesAndAnswersOvertakeAsksAndViewsWhichKeepTheirOrder() {
    List<byte[]> flood =
        IntStream.range(0, 10_000)
            .mapToObj(n -> message(n % 2 == 0 ? MessageTopic.QUERY : MessageTopic.VIEWS, ASK, 40))
            .toList();
    byte[] entry = message(MessageTopic.LANE, 0, 40);
    byte[] answer = message(MessageTopic.QUERY, ANSWER, 40);

    flood.forEach(one -> messages.receive(1, one));
    messages.receive(1, entry);
    messages.receive(1, answer);
    world.runFor(SECOND);

    assertThat(read).startsWith(entry, answer);
    assertThat(read.subList(2, read.size())).isEqualTo(flood);
  }

  @Test
  void onePeersFloodHoldsUpAnothersAskForOneTurn() {
    IntStream.range(0, 1_000).forEach(n -> messages.receive(1, message(MessageTopic.VIEWS, 0, 40)));
    byte[] ask = message(MessageTopic.QUERY, ASK, 40);

    messages.receive(2, ask);
    world.runFor(SECOND);

    assertThat(read.indexOf(ask)).isEqualTo(1);
  }

  @Test
  void whatWaitsIsBounded() {
    int bytes = PatientMessages.MOST_WAITING_BYTES / 3;
    List<byte[]> large =
        IntStream.range(0, 10).mapToObj(n -> message(MessageTopic.VIEWS, n, bytes)).toList();

    large.forEach(one -> messages.receive(1, one));
    assertThat(read).hasSize(8);

    world.runFor(SECOND);
    assertThat(read).isEqualTo(large);
  }

  private static byte[] message(MessageTopic topic, int type, int bytes) {
    byte[] message = new byte[bytes];
    message[0] = (byte) topic.code();
    message[1] = (byte) type;
    return message;
  }
}
