package io.tidemark.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.binary.ClusterDirectory;
import io.tidemark.binary.ReceiptCodec;
import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.Proposal;
import io.tidemark.cluster.Settings;
import io.tidemark.event.Event;
import io.tidemark.event.Kind;
import io.tidemark.event.Receipt;
import io.tidemark.event.Receipts;
import io.tidemark.event.Refusal;
import io.tidemark.result.AlertGrade;
import io.tidemark.result.Bounds;
import io.tidemark.result.FreshResult;
import io.tidemark.result.Grade;
import io.tidemark.result.KeyFilter;
import io.tidemark.result.Pair;
import io.tidemark.result.PairCounts;
import io.tidemark.result.Result;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.Stage;
import io.tidemark.result.Status;
import io.tidemark.result.Totals;
import io.tidemark.result.ViewKey;
import io.tidemark.result.ViewResult;
import io.tidemark.time.Stamp;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class CodecsTest {
  private static final long WINDOW = 1_799_070_000_000_000L;
  private static final PairCounts COUNTS = new PairCounts(1, 2, 19_000_000_000L, -7);
  private static final Event EVENT =
      Event.authorization("a1", "m42", -5).withDevice("d").withStamp(new Stamp(WINDOW, WINDOW + 9));
  private static final ResultBlock BLOCK =
      new ResultBlock(3, WINDOW, Stage.TOTALS_FINAL, false, new byte[] {1, 2, 3});

  private static final ViewKey VIEW_KEY = ViewKey.of(List.of("c81", 7L));

  private static final List<Query> QUERIES =
      List.of(
          new Query.Finals(1, WINDOW, Stage.FINAL, new KeyFilter(2, 6, List.of("m1", "m2"))),
          new Query.Changes(2, -3, KeyFilter.ALL, true),
          new Query.Window(3, WINDOW),
          new Query.Locate(9),
          new Query.FreshKeys(2, List.of(new FreshKey(8, VIEW_KEY, null)), true),
          new Query.FreshKeys(
              2, List.of(new FreshKey(7, VIEW_KEY, EVENT), new FreshKey(8, VIEW_KEY, null))),
          new Query.Pairs(5, "m42", WINDOW, Grade.LIKELY, null, null, 9, true, false),
          new Query.RecentTotals(3, List.of("m1", "m2"), Query.RecentTotals.OPEN, 30),
          new Query.Page(3, WINDOW, KeyFilter.only(List.of("m2")), "m1"),
          new Query.KeyResult(4, "m42", -1_000_000),
          new Query.Pairs(5, "m42", WINDOW, Grade.LIKELY, null, "cursor", 100),
          new Query.FindEvent(6, "m42", Kind.SIGNAL, "s1", WINDOW),
          new Query.FindEvent(6, "m42", Kind.SIGNAL, "s1", null),
          new Query.Events(7, "m42", WINDOW, 10),
          new Query.Events(7, "m42", WINDOW, 10, "cursor"),
          new Query.Digest(8, WINDOW, WINDOW + 1),
          new Query.Raised(2, 7, new AlertPosition(WINDOW, ViewKey.of(List.of("k"))), 10),
          new Query.Vanished(3, WINDOW, WINDOW + 1, KeyFilter.ALL, "m1"),
          new Query.Busiest(300, 20, WINDOW),
          new Query.Busiest(300, 20));

  private static final List<Answer> ANSWERS =
      List.of(
          new Answer.Blocks(399, List.of(BLOCK, BLOCK), WINDOW),
          new Answer.Changes(1, List.of(BLOCK), -9),
          new Answer.OneResult(
              2, new Result("m42", WINDOW, Stage.FINAL, new Totals(3, -4, -5, 6, 7), COUNTS)),
          new Answer.PairPage(true, List.of(new Pair("a", "s", Grade.CERTAIN)), null),
          new Answer.Found(EVENT, false, COUNTS),
          new Answer.Found(EVENT, true, null),
          new Answer.NotFound(WINDOW, WINDOW + 1, true),
          new Answer.NotFound(WINDOW, WINDOW + 1, false),
          new Answer.Large(WINDOW),
          new Answer.FreshResults(
              List.of(
                  Optional.empty(),
                  Optional.of(
                      new FreshResult(
                          new ViewResult(
                              VIEW_KEY,
                              WINDOW,
                              Status.PROVISIONAL,
                              AlertGrade.LIKELY,
                              List.of(Bounds.of(4, 3, 5)),
                              new ViewResult.Origin(2, List.of("n"), false)),
                          WINDOW - 1)))),
          new Answer.Page(4, BLOCK, "m1"),
          new Answer.Page(4, BLOCK, null),
          new Answer.Digest(WINDOW, -1),
          new Answer.BeforeStart(WINDOW),
          new Answer.Events(true, List.of(EVENT, Event.signal("s", "m42"))),
          new Answer.Events(false, List.of()),
          new Answer.Events(Status.PROVISIONAL, List.of(EVENT), "next", WINDOW),
          new Answer.PairPage(Status.PROVISIONAL, List.of(), null, WINDOW),
          new Answer.Found(EVENT, Status.PROVISIONAL, COUNTS, WINDOW),
          new Answer.Changes(
              1,
              List.of(
                  new ResultBlock(3, WINDOW, Stage.PROVISIONAL, false, new byte[1])
                      .completeBefore(WINDOW + 1)),
              1),
          new Answer.OneResult(
              2,
              new Result("m42", WINDOW, Stage.TOTALS_FINAL, Totals.ZERO, COUNTS)
                  .completeBefore(WINDOW + 2)),
          new Answer.Unavailable("catching up"),
          new Answer.Removed(WINDOW),
          new Answer.Lost(WINDOW, 2 * WINDOW),
          new Answer.Missing("a gap", WINDOW, WINDOW + 1, List.of(399, 0)),
          new Answer.Owners(List.of(3, 400)),
          new Answer.Invalid("forged"));

  private static final List<Receipts> RECEIPTS =
      List.of(
          new Receipts(
              new Receipt.Saved(EVENT.stamp()),
              Map.of(
                  0,
                  new Receipt.Unknown("late"),
                  700,
                  new Receipt.Refused(Refusal.DISK_FULL, "full"))));

  private static final ClusterDirectory DIRECTORY =
      new ClusterDirectory(
          Cluster.standard(3, Settings.of(Map.of("grace", "3s"))),
          List.of(
              new Proposal(
                  7,
                  8,
                  new MemberChange.Join(
                      List.of(new MemberChange.Joiner("c", 1, Map.of("peer", "c:4")))))),
          List.of("http://a:1", "http://b:2", "http://c:3", "http://d:5"));

  @Test
  void aQueryNamesOnlySoManyKeys() {
    assertThat(((Query.Finals) QueryCodec.read(naming(16_384))).keys().keys()).hasSize(16_384);
    assertThatThrownBy(() -> QueryCodec.read(naming(16_385)))
        .isInstanceOf(MalformedException.class)
        .hasMessageContaining("Name fewer keys");
  }

  @Test
  void queries() {
    check(QUERIES, QueryCodec::write, QueryCodec::read);
  }

  @Test
  void answers() {
    check(ANSWERS, AnswerCodec::write, AnswerCodec::read);
  }

  @Test
  void receipts() {
    check(RECEIPTS, ReceiptCodec::write, ReceiptCodec::read);
  }

  @Test
  @Tag("slow")
  void directories() {
    check(List.of(DIRECTORY), (out, directory) -> directory.write(out), ClusterDirectory::read);
  }

  /** Each value comes back as it was, and no damaged byte brings any other kind of exception. */
  private static <T> void check(
      List<T> values, BiConsumer<WireWriter, T> write, Function<WireReader, T> read) {
    for (T value : values) {
      WireWriter out = new WireWriter();
      write.accept(out, value);
      WireReader in = new WireReader(out.toBytes());
      assertThat(read.apply(in)).hasSameClassAs(value).usingRecursiveComparison().isEqualTo(value);
      assertThat(in.remaining()).isZero();
      for (int position = 0; position < out.size(); position++) {
        for (int damage = 0; damage < 256; damage++) {
          byte[] bytes = out.toBytes();
          bytes[position] = (byte) damage;
          try {
            assertThat((Object) read.apply(new WireReader(bytes))).isNotNull();
          } catch (MalformedException expected) {
            assertThat(expected).hasMessageEndingWith(".");
          }
        }
      }
    }
  }

  private static WireReader naming(int keys) {
    KeyFilter filter = KeyFilter.only(Collections.nCopies(keys, "k"));
    Query query = new Query.Finals(0, 0, Stage.FINAL, filter);
    return new WireReader(QueryCodec.write(new WireWriter(), query).toBytes());
  }
}
