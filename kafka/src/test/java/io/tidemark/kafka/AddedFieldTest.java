package io.tidemark.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.query.Answer;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Map;
import org.apache.kafka.connect.errors.RetriableException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A record is refused for an unknown member only on the cluster's word, given after it came. */
@Tag("slow")
class AddedFieldTest extends TaskFixture {
  @Test
  void anEarlierConfirmationRefusesNoLaterRecord() throws Exception {
    startCluster(1);
    Task sink = sink(Map.of(), 0);
    put(sink, plain(0, now()));
    put(sink, withTill());
    cluster.kill(0);

    var later = withTill();
    assertThatThrownBy(() -> sink.put(List.of(later)))
        .isInstanceOf(RetriableException.class)
        .hasMessageContaining("unknown member");

    cluster.startNode(0);
    cluster.awaitReady();
    run("ALTER TABLE events ADD till BIGINT");
    put(sink, later);

    assertThat(deadLettersOnceCommitted(sink)).hasSize(1);
    assertThat(((Answer.Found) answerFor(eventOf(later, List.of()))).event().fields())
        .containsExactly(7L);
  }

  private void run(String sql) throws Exception {
    var request =
        HttpRequest.newBuilder(URI.create(cluster.address(0) + "/v1/sql"))
            .POST(HttpRequest.BodyPublishers.ofString(sql))
            .header("Authorization", "Bearer " + cluster.token())
            .header("Idempotency-Key", "once")
            .build();
    var http = HttpClient.newBuilder().sslContext(cluster.sslContext()).build();
    HttpResponse<String> answer;
    do {
      answer = http.send(request, HttpResponse.BodyHandlers.ofString());
    } while (answer.statusCode() == 503);
    assertThat(answer.statusCode()).as(answer.body()).isEqualTo(200);
  }
}
