package io.tidemark.history;

import static io.tidemark.history.SampleSeries.LANE;
import static io.tidemark.history.SampleSeries.boundary;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.history.cold.ColdSeries;
import io.tidemark.history.cold.ColdStore;
import io.tidemark.history.cold.ColdUpload;
import io.tidemark.history.cold.Manifest;
import io.tidemark.history.cold.ManifestTree;
import io.tidemark.history.cold.SpanRef;
import io.tidemark.host.Counters;
import io.tidemark.host.ObjectStore;
import io.tidemark.host.SizeLimit;
import io.tidemark.host.Tuning;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.SimulatedStore;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The steps of uploads, in the orders that do harm if a rule is missing. */
class ColdUploadTest {
  private static final SampleCluster CLUSTER = new SampleCluster(Epoch.FIRST);
  private static final Boundary ORIGIN = SeriesKind.LANE.origin();

  private final SimulatedStore objects = new SimulatedStore(1);
  private final Catalog lane = new Catalog(new SimulatedDisk(1), LANE);
  private long uploads;

  @BeforeEach
  void fillLane() throws IOException {
    SampleSeries.appendEntries(lane, 100);
  }

  private static ColdSeries series(ObjectStore objects) {
    ColdStore store = new ColdStore(objects, new Counters(), 1 << 20);
    return ColdSeries.withoutAncestors(store.enter(SampleCluster.IDENTITY), LANE, Epoch.FIRST);
  }

  /** An upload by a process of its own, which has only its manifest left to write. */
  private ColdUpload begin(ObjectStore store, long from, long until) throws IOException {
    ColdSeries series = series(store);
    ColdUpload upload = new ColdUpload(series, CLUSTER, Tuning.USUAL, series.refresh(), ++uploads);
    upload.sweep(Ranges.NONE);
    upload.copy(lane, new Range(from, until), record -> true);
    return upload;
  }

  private List<String> parts() {
    return objects.objects().keySet().stream().filter(name -> name.contains(SpanRef.PART)).toList();
  }

  private void assertStored(long until) throws IOException {
    Catalog stored = Catalog.forReader(Optional.empty(), LANE, Optional.of(series(objects)));
    assertThat(stored.coverage().present()).isEqualTo(Ranges.of(0, until));
    for (long position = 0; position < until; position++) {
      assertThat(stored.reader().block(position).boundaryAt(position))
          .isEqualTo(boundary(position));
    }
  }

  @Test
  void ofTwoUploadersOfTheSameBytesOneWinsAndTheOtherTakesItsOwnBack() throws IOException {
    ColdUpload first = begin(objects, 0, 50);
    ColdUpload second = begin(objects, 0, 50);

    assertThat(first.hasWritten(first.commit(ORIGIN).stored())).isTrue();
    assertThat(second.hasWritten(second.commit(ORIGIN).stored())).isFalse();
    assertThat(parts())
        .singleElement()
        .asString()
        .matches("00000007/lane-0/.*\\.00000000\\.[0-9a-f]{64}");
    assertStored(50);
  }

  @Test
  void whatADeadUploaderLeftGoesOnceItsNumberIsTaken() throws IOException {
    begin(objects, 0, 30);
    begin(objects, 0, 42).commit(ORIGIN);
    begin(objects, 42, 60).commit(ORIGIN);

    assertThat(parts()).hasSize(2);
    assertStored(60);
  }

  @Test
  void anUploaderThatWakesAfterItsNumberWasDeletedDoesNotWin() throws IOException {
    ColdUpload paused = begin(objects, 0, 100);
    for (long from = 0; from < 60; from += 10) {
      begin(objects, from, from + 10).commit(ORIGIN);
    }

    assertThat(paused.hasWritten(paused.commit(ORIGIN).stored())).isFalse();
    assertStored(60);
  }

  @Test
  void aPieceThatReadsBackDamagedIsInNoManifest() throws IOException {
    ObjectStore spoiling =
        new Harmed(
            (name, content) ->
                content[content.length / 2] ^= (byte) (name.contains(SpanRef.PART) ? 1 : 0));

    assertThatThrownBy(() -> begin(spoiling, 0, 50))
        .hasMessageContaining("reads back with other bytes");
    assertThat(series(objects).refresh().stored().sequence()).isZero();
  }

  @Test
  void aStoreThatOverwritesGetsNoManifest() throws IOException {
    ColdUpload upload = begin(new Harmed((name, content) -> objects.delete(name)), 0, 50);

    assertThatThrownBy(() -> upload.commit(ORIGIN)).hasMessageContaining("If-None-Match");
    assertThat(series(objects).refresh().stored().sequence()).isZero();
  }

  @Test
  void everyDamagedByteOfAPieceIsNoticedOrUnused() throws IOException {
    begin(objects, 0, 5).commit(ORIGIN);
    byte[] part = objects.objects().get(parts().get(0));
    int noticed = 0;
    for (int at = 0; at < part.length; at++) {
      part[at] ^= 4;
      try {
        assertThat(series(objects).block(0).decode().boundaryAt(4)).isEqualTo(boundary(4));
      } catch (MissingHistoryException e) {
        noticed++;
      }
      part[at] ^= 4;
    }
    assertThat(noticed).isGreaterThan(part.length - BlockHeader.MAX_FRAME_BYTES);
  }

  /** A piece every three minutes. Only the references are real, and the pages that they make. */
  @Test
  @Tag("slow")
  void thirteenMonthsTakeASmallManifestAndThreePages() {
    int pieces = 396 * 480;
    long step = 180 * Micros.SECOND;
    SeriesId id = SampleSeries.ARCHIVE;
    ColdStore store = new ColdStore(objects, new Counters(), 0).enter(SampleCluster.IDENTITY);
    Manifest manifest = Manifest.none(id, Epoch.FIRST);
    int mostRefs = 0;
    Set<String> deleted = new HashSet<>();
    for (long piece = 0; piece < 2L * pieces; piece++) {
      Span span = new Span(Boundary.ofTime(piece * step), Boundary.ofTime((piece + 1) * step));
      deleted.addAll(manifest.garbage());
      manifest =
          manifest
              .next(piece, manifest.garbage().size())
              .with(new SpanRef(0, span, piece + SpanRef.PART, 0, 0, Hash.ORIGIN));
      manifest =
          new ManifestTree(store, manifest)
              .removeBefore(Boundary.ofTime((piece + 1 - pieces) * step), Micros.NEVER);
      manifest =
          new ManifestTree(store, manifest)
              .packed(
                  SizeLimit.COLD_PAGE_REFS.usual(),
                  page -> {
                    String name = ++uploads + SpanRef.PAGE;
                    store.put(id + "/" + name, page, page.length);
                    return name;
                  });
      mostRefs = Math.max(mostRefs, manifest.refs().size());
    }

    assertThat(mostRefs).isLessThan(300);
    assertThat(uploads).as("pages written").isLessThan(2L * pieces / 20);
    deleted.addAll(manifest.garbage());
    assertThat(deleted.stream().filter(name -> name.endsWith(SpanRef.PART))).hasSize(pieces);
    for (long piece = pieces; piece < 2L * pieces; piece += 997) {
      long before = objects.requests();
      assertThat(new ManifestTree(store, manifest).pieceAt(piece * step + 1).orElseThrow().name())
          .isEqualTo(piece + SpanRef.PART);
      assertThat(objects.requests() - before).isLessThanOrEqualTo(3);
    }
  }

  @Test
  void theSmallestCacheHasTheWayDownADeepTree() {
    SeriesId id = SampleSeries.ARCHIVE;
    ColdStore store = new ColdStore(objects, new Counters(), 0).enter(SampleCluster.IDENTITY);
    Manifest manifest = Manifest.none(id, Epoch.FIRST);
    for (long piece = 0; piece < 1_100; piece++) {
      Span span = new Span(Boundary.ofTime(piece), Boundary.ofTime(piece + 1));
      manifest = manifest.with(new SpanRef(0, span, piece + SpanRef.PART, 0, 0, Hash.ORIGIN));
    }
    manifest = packedInPairs(store, manifest);
    SpanRef top =
        manifest.refs().stream().max(Comparator.comparingInt(SpanRef::level)).orElseThrow();
    assertThat(top.level()).isGreaterThan(8);
    var tree = new ManifestTree(store, manifest);
    tree.pieceAt(top.span().start().position());

    long before = objects.requests();
    assertThat(tree.pieceAt(top.span().start().position())).isPresent();

    assertThat(objects.requests()).isEqualTo(before);
  }

  private Manifest packedInPairs(ColdStore store, Manifest manifest) {
    return new ManifestTree(store, manifest)
        .packed(
            2,
            page -> {
              String name = ++uploads + SpanRef.PAGE;
              store.put(manifest.series() + "/" + name, page, page.length);
              return name;
            });
  }

  /** The test's store, with something done before each write. */
  private final class Harmed implements ObjectStore {
    private final BiConsumer<String, byte[]> harm;

    Harmed(BiConsumer<String, byte[]> harm) {
      this.harm = harm;
    }

    @Override
    public boolean create(String name, byte[] content, int length) {
      byte[] copy = Arrays.copyOf(content, length);
      harm.accept(name, copy);
      return objects.create(name, copy, length);
    }

    @Override
    public Optional<byte[]> read(String name, long offset, int maxBytes) {
      return objects.read(name, offset, maxBytes);
    }

    @Override
    public List<String> list(String prefix, int limit) {
      return objects.list(prefix, limit);
    }

    @Override
    public void delete(String name) {
      objects.delete(name);
    }
  }
}
