package io.tidemark.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.bench.workload.Workload;
import io.tidemark.bench.workload.WorkloadFile;
import io.tidemark.binary.Directory;
import io.tidemark.binary.ReceiptCodec;
import io.tidemark.cluster.Layout;
import io.tidemark.join.PairCursor;
import io.tidemark.query.Answer;
import io.tidemark.query.AnswerCodec;
import io.tidemark.query.QueryCodec;
import io.tidemark.result.KeyFilter;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.Reader;
import io.tidemark.wire.Writer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The decoders that are pure functions, each with the one error that it may throw. */
final class Codecs {
  private record Codec(
      Class<? extends RuntimeException> declared, Consumer<byte[]> decoder, List<byte[]> seeds)
      implements Target {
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

  static Target query() {
    return wire(
        QueryCodec::read,
        QueryCodec::write,
        Samples.queries(new Layout(Samples.directory().founding())));
  }

  static Target answer() {
    return wire(
        in -> {
          if (AnswerCodec.read(in) instanceof Answer.Blocks finals) {
            finals
                .blocks()
                .forEach(block -> block.filter(new KeyFilter(0, 2, List.of(Samples.KEY))).toList());
          }
        },
        AnswerCodec::write,
        Samples.answers());
  }

  static Target receipts() {
    return wire(ReceiptCodec::read, ReceiptCodec::write, List.of(Samples.receipts()));
  }

  /** A client lays out whatever cluster it is told of. */
  static Target directory() {
    return wire(
        in -> Directory.read(in).layout(),
        (out, directory) -> directory.write(out),
        List.of(Samples.directory()));
  }

  static Target pairCursor() {
    return new Codec(
        MalformedException.class,
        input -> PairCursor.decode(Samples.KEY, Samples.WINDOW, new String(input, UTF_8)),
        List.of(Samples.CURSOR.getBytes(UTF_8)));
  }

  static Target workload() {
    return new Codec(
        IllegalArgumentException.class,
        input -> WorkloadFile.parse(new String(input, UTF_8), Workload.Flags.NONE),
        Stream.of("steady", "failures", "hot-merchant").map(Codecs::workloadFile).toList());
  }

  private static byte[] workloadFile(String name) {
    try {
      return Files.readAllBytes(Path.of("../workloads", name + ".json"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static <T> Target wire(
      Consumer<Reader> decoder, BiFunction<Writer, T, Writer> encoder, List<T> samples) {
    return new Codec(
        MalformedException.class,
        input -> decoder.accept(new Reader(input)),
        samples.stream().map(sample -> encoder.apply(new Writer(), sample).toBytes()).toList());
  }
}
