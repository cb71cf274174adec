package io.tidemark.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Comparator.comparing;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.batch.EventColumns;
import io.tidemark.batch.Identities;
import io.tidemark.batch.SavedBatch;
import io.tidemark.bench.workload.Workload;
import io.tidemark.bench.workload.WorkloadFile;
import io.tidemark.binary.ClusterDirectory;
import io.tidemark.binary.Confirmation;
import io.tidemark.binary.ReceiptCodec;
import io.tidemark.cluster.ChangeHistory;
import io.tidemark.cluster.ChangeLists;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Proposal;
import io.tidemark.event.Event;
import io.tidemark.join.PairCursor;
import io.tidemark.query.Answer;
import io.tidemark.query.AnswerCodec;
import io.tidemark.query.QueryCodec;
import io.tidemark.result.KeyFilter;
import io.tidemark.time.Stamp;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The decoders that are pure functions, each with the one error that it may throw. */
final class Codecs {
  private record Codec(
      Class<? extends RuntimeException> declared, Consumer<byte[]> decoder, List<byte[]> seeds)
      implements FuzzTarget {
    @Override
    public void read(byte[] input) {
      try {
        decoder.accept(input);
      } catch (RuntimeException e) {
        if (e.getClass() != declared) {
          throw e;
        }
      }
    }
  }

  private Codecs() {}

  static FuzzTarget query() {
    return wire(
        QueryCodec::read,
        QueryCodec::write,
        SeedSamples.queries(new Layout(SeedSamples.directory().founding())));
  }

  static FuzzTarget answer() {
    return wire(
        in -> {
          if (AnswerCodec.read(in) instanceof Answer.Blocks finals) {
            finals
                .blocks()
                .forEach(
                    block -> block.filter(new KeyFilter(0, 2, List.of(SeedSamples.KEY))).toList());
          }
        },
        AnswerCodec::write,
        SeedSamples.answers());
  }

  static FuzzTarget receipts() {
    return wire(ReceiptCodec::read, ReceiptCodec::write, List.of(SeedSamples.receipts()));
  }

  /** Whatever can be read must also be hashed, and be the same after it is written again. */
  static FuzzTarget savedBatch() {
    EventColumns sample = new EventColumns();
    Stamp stamp = new Stamp(SeedSamples.WINDOW, SeedSamples.WINDOW + 9);
    sample.add(
        Event.authorization("evt_1", "shop 1", -5).withStamp(stamp).withFields(List.of("EUR", 7L)));
    sample.add(Event.authorization("00ff", "shop 22", 900).withDevice("d").withStamp(stamp));
    sample.add(Event.signal("s:1", "shop 1").withStamp(new Stamp(1, 2)));
    return wire(
        in -> {
          SavedBatch batch = SavedBatch.read(in, in.remaining());
          EventColumns read = batch.toColumns();
          new Identities().fill(read, 0, read.count(), new long[read.count()]);
          IntStream.range(0, read.count()).forEach(read::fieldsOf);
          assertThat(SavedBatch.of(read).toEvents())
              .isEqualTo(batch.toEvents().stream().sorted(comparing(Event::kind)).toList());
        },
        (out, batch) -> batch.writeTo(out),
        List.of(SavedBatch.of(sample)));
  }

  /** A client lays out whatever cluster it is told of. */
  static FuzzTarget directory() {
    return wire(
        in -> ClusterDirectory.read(in).layout(),
        (out, directory) -> directory.write(out),
        List.of(SeedSamples.directory()));
  }

  /** Its list of changes is also what a frozen node is sent while a loss is recorded. */
  static FuzzTarget confirmation() {
    ClusterDirectory founded = SeedSamples.directory();
    List<Proposal> changes =
        List.of(new Proposal(1, 1, SeedSamples.view()), new Proposal(2, 2, SeedSamples.join()));
    var changed =
        new ClusterDirectory(founded.founding(), changes, List.of("a:1", "b:2", "c:3", "d:4"));
    return wire(
        in ->
            Optional.ofNullable(Confirmation.read(in, new ChangeLists()).newer())
                .ifPresent(ClusterDirectory::layout),
        (out, confirmation) -> confirmation.writeFor(ChangeHistory.Prefix.NONE, out),
        List.of(new Confirmation(false, null), new Confirmation(true, changed)));
  }

  static FuzzTarget pairCursor() {
    return new Codec(
        MalformedException.class,
        input -> PairCursor.decode(SeedSamples.KEY, SeedSamples.WINDOW, new String(input, UTF_8)),
        List.of(SeedSamples.CURSOR.getBytes(UTF_8)));
  }

  static FuzzTarget workload() {
    return new Codec(
        IllegalArgumentException.class,
        input -> parseWorkload(new String(input, UTF_8)),
        Stream.of("steady", "failures", "hot-merchant").map(Codecs::workloadFile).toList());
  }

  /**
   * Each node that a workload asks for rightly takes some kilobytes, so thousands are scaled down.
   */
  private static void parseWorkload(String text) {
    boolean isHuge = Pattern.compile("\"nodes\"\\s*:\\s*([\\d.]+[eE]|\\d{4})").matcher(text).find();
    WorkloadFile.parse(text, new Workload.Flags(isHuge ? 400 : null, null, null, null));
  }

  private static byte[] workloadFile(String name) {
    try {
      return Files.readAllBytes(Path.of("../workloads", name + ".json"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static <T> FuzzTarget wire(
      Consumer<WireReader> decoder,
      BiFunction<WireWriter, T, WireWriter> encoder,
      List<T> samples) {
    return new Codec(
        MalformedException.class,
        input -> decoder.accept(new WireReader(input)),
        samples.stream().map(sample -> encoder.apply(new WireWriter(), sample).toBytes()).toList());
  }
}
