package io.tidemark.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Schema;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Field;
import io.tidemark.event.Receipt;
import io.tidemark.event.Receipts;
import io.tidemark.server.http.call.Problem;
import io.tidemark.server.http.ingest.PostedEvents;
import io.tidemark.time.Stamp;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The two parsers of posted events must give the same rows, receipts and errors. */
final class JsonBodies implements FuzzTarget {
  private static final Receipts SAVED = new Receipts(new Receipt.Saved(new Stamp(1, 2)), Map.of());

  private static final Schema SCHEMA =
      new Schema(
          1,
          List.of(
              new Field("card", Field.Type.STRING),
              new Field("i", Field.Type.BIGINT),
              new Field("vpn", Field.Type.BOOLEAN),
              new Field("earliest_known_country", Field.Type.STRING)),
          List.of(),
          0,
          0);

  /** A body's array may be longer than it is. This must not complete a body that broke off. */
  private static final byte[] BEYOND = "1\"}]".getBytes(UTF_8);

  @Override
  public void read(byte[] input) {
    byte[] longer = Arrays.copyOf(input, input.length + BEYOND.length);
    System.arraycopy(BEYOND, 0, longer, input.length, BEYOND.length);
    String expected = outcome(() -> of(input.clone(), input.length).readWithJackson());
    for (byte[] body : List.of(input.clone(), longer)) {
      assertThat(outcome(() -> of(body, input.length).read())).isEqualTo(expected);
    }
  }

  private static PostedEvents of(byte[] body, int length) {
    return new PostedEvents(body, length, Settings.DEFAULTS, SCHEMA, bytes -> {});
  }

  private static String outcome(Supplier<PostedEvents> parser) {
    try {
      PostedEvents events = parser.get();
      byte[] reply = events.reply(Collections.nCopies(events.runs().size(), SAVED)).body();
      return events.runs().stream().map(run -> HexFormat.of().formatHex(run.toBytes())).toList()
          + new String(reply, UTF_8);
    } catch (Problem refused) {
      return refused.getMessage();
    }
  }

  @Override
  public List<byte[]> seeds() {
    return Stream.of(
            "[{'i':-7,'vpn':true,'id':'a','key':'m','kind':'signal','card':'c\\u00e9','sent':1},{'id':'b','key':'m','kind':'signal','earliest_known_country':'','card':null,'vpn':false},{'id':'c','key':'m','kind':'signal'}]",
            "[{'id':'a','key':'m','kind':'signal','card':'a\\nb'},{'id':'b','key':'m','kind':'signal','i':100000000000},{'id':'c','key':'m','kind':'signal','i':null,'i':1},{'id':'d','key':'m','kind':'signal','card':5}]",
            "[{'id':'a1','key':'m','kind':'authorization','amount':-1250,'sent':1800000000000000}]",
            "[{'id': '00ff', 'key': 'Caf\\u00e9 \\ud83d\\ude00\\/', 'kind': 'signal', 'device': null,"
                + " 'sent': 0}, {'kind': 'signal', 'key': 'Caf\u00e9', 'id': 'b', 'device': 'd\\\\\\''}]",
            "["
                + "{'id': 'x', 'key': 'm', 'sent': 5, 'kind': 'signal'}, ".repeat(3)
                + "{'id': 'y', 'key': 'm', 'sent': 5, 'kind': 'authorization', 'amount': 1}]",
            "[\n\t{'id':'s','key':'m','kind':'signal','earliest':999999999999999998,\r\n"
                + "'latest':999999999999999999}\n]\n",
            "[{'id':'a\\'','key':'m','kind':'signal','note':[{'a':'}'}]},"
                + "{'id':'c','key':'m','kind':'authorization','amount':1.5e3},"
                + "{'id':'d','key':'m','kind':'signal','sent':7}]")
        .map(body -> body.replace('\'', '"').getBytes(UTF_8))
        .toList();
  }
}
