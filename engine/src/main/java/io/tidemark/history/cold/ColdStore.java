package io.tidemark.history.cold;

import io.tidemark.cluster.Settings;
import io.tidemark.history.ClusterTimes;
import io.tidemark.history.Epoch;
import io.tidemark.history.Hash;
import io.tidemark.history.SeriesId;
import io.tidemark.history.SeriesKind;
import io.tidemark.host.ColdStoreException;
import io.tidemark.host.Counter;
import io.tidemark.host.Counters;
import io.tidemark.host.ObjectStore;
import io.tidemark.time.Micros;
import io.tidemark.wire.Checksums;
import io.tidemark.wire.Format;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/**
 * One cluster's objects in an {@link ObjectStore}. Any thread may use it, and its calls block. They
 * throw {@link ColdStoreException} if the store fails, and {@link MalformedException} if what it
 * gives is damaged, or an object is missing.
 *
 * <pre>
 * IDENTITY/cluster/RANK.EPOCH.HASH                                   a {@link Description}
 * IDENTITY/ended                                                     its {@link #heir}
 * IDENTITY/given-up/RANK...                                          see {@link DescriptionChooser}
 * IDENTITY/given-up/keys.COUNTDOWN                                   see {@link KeyTableObjects#isGivenUp}
 * IDENTITY/keys/COUNTDOWN.HASH                                       one of the {@link KeyTableObjects}
 * IDENTITY/nodes/NUMBER.MOMENT                                       one of the {@link SharingNodes}
 * IDENTITY/lane-3/manifests/COUNTDOWN                                a {@link Manifest}
 * IDENTITY/lane-3/data/THOUSANDS/SEQUENCE-UPLOAD.part0.EPOCH.HASH    some of a {@link PieceIndex}
 * IDENTITY/lane-3/data/THOUSANDS/SEQUENCE-UPLOAD.page0.EPOCH.HASH    a page of the {@link ManifestTree}
 * </pre>
 *
 * A name is one within the cluster's own folder, unless it has a {@link SpanRef#of keeper}.
 */
public final class ColdStore {
  private static final String ENDED = "ended";

  /** A manifest or a description is written from one array, so none is larger. */
  private static final int MAX_DOCUMENT_BYTES = Integer.MAX_VALUE - 8;

  /**
   * Many series' manifests may be read at once, and each has all statements that there ever were.
   */
  private static final int LARGE_DOCUMENT_BYTES = 256 << 10;

  private static final int LARGE_DOCUMENTS_AT_ONCE = 8;

  /** However small the cache is, it has the way down the index to one block. */
  private static final int MIN_CACHED = 8;

  /** Below the pages, that way has a piece's index and a stretch of its blocks. */
  private static final int STEPS_BELOW_PAGES = 2;

  /** Bytes may be harmed on their way, so an object is damaged only if so many reads are alike. */
  private static final int READS = 3;

  private static final int MAX_READS = 4 * READS;

  /** What a reader must know of the cluster, beside the history itself. It never changes. */
  public interface Description {
    /** A later description has a higher one. */
    long rank();

    /** The cluster's epoch, as in its messages. */
    int epochNumber();

    Epoch epochOf(SeriesId series);

    /** The parent comes first. */
    List<Ancestor> ancestorsOf(SeriesId series);

    WireWriter writeTo(WireWriter out);
  }

  private record Cached(Object value, long bytes) {}

  private final ObjectStore objects;
  private final Counters counters;
  private final long cacheBytes;
  private final Semaphore largeDocuments = new Semaphore(LARGE_DOCUMENTS_AT_ONCE);

  /** The one that was used last comes last. */
  private final Map<String, Cached> cache = new LinkedHashMap<>(16, 0.75f, true);

  /** What is being read ahead into the cache. */
  private final Map<String, CompletableFuture<Void>> coming = new ConcurrentHashMap<>();

  private Executor ahead = Runnable::run;
  private ToIntFunction<SeriesKind> readers = kind -> Integer.MAX_VALUE;
  private long cachedBytes;
  private int minCached = MIN_CACHED;
  private volatile String root = "";
  private volatile Supplier<ClusterNews> news = () -> ClusterNews.withoutKeys(ClusterTimes.UNKNOWN);
  private volatile boolean honoursConditions;

  /** It is of no use before {@link #enter}. */
  public ColdStore(ObjectStore objects, Counters counters, long cacheBytes) {
    this.objects = objects;
    this.counters = counters;
    this.cacheBytes = cacheBytes;
  }

  /**
   * How long history waits, so that more can be stored with it. With the turns of five holders, the
   * longest is still within five minutes.
   */
  public static long periodMicros(Settings settings) {
    return Math.max(3 * Micros.SECOND, Math.min(180 * Micros.SECOND, 6 * settings.horizonMicros()));
  }

  /** The identities of the clusters that have objects in a store. */
  public static List<Integer> identitiesIn(ObjectStore objects) {
    return objects.list("", Integer.MAX_VALUE).stream()
        .filter(name -> name.matches("[0-9a-f]{8}/"))
        .map(name -> Integer.parseUnsignedInt(name.substring(0, 8), 16))
        .toList();
  }

  /** The start of the names of all of a cluster's objects. */
  public static String folderOf(int identity) {
    return hex(identity) + "/";
  }

  /** As {@link #identitiesIn}. */
  public List<Integer> identities() {
    return call(() -> identitiesIn(objects));
  }

  /** The objects of another identity in the same store. */
  public ColdStore of(int identity) {
    return new ColdStore(objects, counters, 0).enter(identity);
  }

  /** If an operator has declared this identity ended: the one whose {@code keep} deletes here. */
  public OptionalInt heir() {
    return list(ENDED, 1).isEmpty()
        ? OptionalInt.empty()
        : OptionalInt.of(document(ENDED, WireReader::int32));
  }

  /** Declares that, for good. Returns the heir, which is another if that was declared first. */
  public int end(int heir) {
    byte[] bytes = sealed(new WireWriter().int32(heir).toBytes());
    create(ENDED, bytes, bytes.length);
    return heir().orElseThrow(() -> damage(ENDED, "is missing"));
  }

  /** All later calls are about the cluster with this identity. */
  public ColdStore enter(int identity) {
    root = folderOf(identity);
    return this;
  }

  /**
   * Before its first use, by a process that reads whole series in order. A node does not.
   *
   * @param seriesAtOnce how many of a kind are read side by side, and so share the cache
   */
  public ColdStore readingAhead(Executor threads, ToIntFunction<SeriesKind> seriesAtOnce) {
    ahead = threads;
    readers = seriesAtOnce;
    return this;
  }

  /** The same store, with nothing of what has been read so far. */
  ColdStore afresh() {
    ColdStore fresh = new ColdStore(objects, counters, 0);
    fresh.root = root;
    return fresh;
  }

  /**
   * Empty if a few tries find an object missing, or with the very same wrong bytes.
   *
   * @throws ColdStoreException if they keep differing, since that says nothing of what is stored
   */
  static <T> Optional<T> unlessDamaged(Supplier<T> reading) {
    List<String> findings = new ArrayList<>();
    while (true) {
      try {
        return Optional.of(reading.get());
      } catch (MalformedException damaged) {
        String finding = damaged.getMessage() + " " + damaged.getCause();
        findings.add(finding);
        if (Collections.frequency(findings, finding) == READS) {
          return Optional.empty();
        } else if (findings.size() == MAX_READS) {
          throw new ColdStoreException(
              damaged.getMessage() + " Each read gives other bytes, so check the way to it.");
        }
      }
    }
  }

  /** How much of the cache one series may fill with what its reader needs now and next. */
  long aheadBytes(SeriesKind kind) {
    return cacheBytes / 2 / readers.applyAsInt(kind);
  }

  /** If this fails, the reader that needs those bytes asks again. */
  void readAhead(String key, long bytes, Supplier<byte[]> reading) {
    CompletableFuture<Void> done = new CompletableFuture<>();
    synchronized (cache) {
      if (cache.get(key) != null || coming.putIfAbsent(key, done) != null) {
        return;
      }
    }
    CompletableFuture.runAsync(() -> remember(key, reading.get(), bytes), ahead)
        .whenComplete(
            (read, failure) -> {
              coming.remove(key);
              done.complete(null);
            });
  }

  /** Each upload asks it as it begins, and on a node that is on the loop. */
  public void takeNewsFrom(Supplier<ClusterNews> source) {
    news = source;
  }

  ClusterNews news() {
    return news.get();
  }

  boolean isEntered() {
    return !root.isEmpty();
  }

  static String hex(int number) {
    return HexFormat.of().toHexDigits(number);
  }

  /** A name that comes first in a listing if its number is the highest. */
  static String countdown(long number) {
    return HexFormat.of().toHexDigits(Long.MAX_VALUE - number);
  }

  /** As {@link DescriptionChooser#newest}, with one manifest read after another. */
  public <T> Optional<T> description(Function<WireReader, T> decoder) {
    var descriptions = new DescriptionChooser(this);
    descriptions.series().forEach(descriptions::note);
    return descriptions.newest(decoder);
  }

  /** The name in the {@link ObjectStore}. Only reads and listings may leave the own folder. */
  String fullName(String name) {
    int folderEnd = name.indexOf('/') + 1;
    String keeper = SpanRef.keeperOf(name.substring(folderEnd));
    return keeper.isEmpty()
        ? root + name
        : keeper.replace(SpanRef.KEEPER_END, '/')
            + name.substring(0, folderEnd)
            + name.substring(folderEnd + keeper.length());
  }

  /**
   * Sees to it that the store has a sound copy of a description. It comes before each manifest, for
   * readers that follow a running cluster, and for those of 0.2.0.
   */
  void describe(Description description) {
    byte[] bytes = sealed(description.writeTo(new WireWriter()).toBytes());
    String name =
        DescriptionChooser.FOLDER
            + String.join(
                ".",
                countdown(description.rank()),
                hex(description.epochNumber()),
                Hash.of(bytes, 0, bytes.length).toString());
    Optional<byte[]> found = find(name, 0, bytes.length + 1);
    if (found.isPresent()
        && !Arrays.equals(found.get(), bytes)
        && alwaysReadsAs(name, found.get())) {
      delete(name);
    }
    if (found.filter(stored -> Arrays.equals(stored, bytes)).isEmpty()) {
      put(name, bytes, bytes.length);
    }
    // Some servers pass over the condition. Two uploaders would then replace each other's
    // manifests.
    if (!honoursConditions && create(name, bytes, bytes.length)) {
      throw failed("The cold store overwrites objects: it does not honour If-None-Match.");
    }
    honoursConditions = true;
  }

  /** Whether a {@link #sealed} object is damaged in the store, and not just on its way. */
  boolean isDamagedForGood(String name) {
    byte[] bytes = read(name, 0, MAX_DOCUMENT_BYTES);
    try {
      Checksums.verified(bytes);
      return false;
    } catch (MalformedException damaged) {
      return alwaysReadsAs(name, bytes);
    }
  }

  private boolean alwaysReadsAs(String name, byte[] bytes) {
    return IntStream.range(0, READS)
        .allMatch(unused -> Arrays.equals(read(name, 0, bytes.length + 1), bytes));
  }

  /** Stores an object whose name no other content has, and reads it back. */
  public void put(String name, byte[] content, int length) {
    create(name, content, length);
    if (!holds(name, content, length)) {
      throw damage(name, "reads back with other bytes than were written");
    }
  }

  /** As {@link ObjectStore#create}. */
  boolean create(String name, byte[] content, int length) {
    boolean isNew = call(() -> objects.create(root + name, content, length));
    counters.add(Counter.COLD_BYTES_UPLOADED, isNew ? length : 0);
    return isNew;
  }

  private boolean holds(String name, byte[] content, int length) {
    byte[] found = read(name, 0, length + 1);
    return Arrays.equals(found, 0, found.length, content, 0, length);
  }

  /** Fewer bytes if the object ends first. */
  byte[] read(String name, long offset, int maxBytes) {
    return find(name, offset, maxBytes).orElseThrow(() -> damage(name, "is missing"));
  }

  private Optional<byte[]> find(String name, long offset, int maxBytes) {
    Optional<byte[]> bytes = call(() -> objects.read(fullName(name), offset, maxBytes));
    counters.add(Counter.COLD_BYTES_READ, bytes.map(found -> found.length).orElse(0));
    return bytes;
  }

  /** The bytes to which a reference leads, checked by its hash. */
  WireReader read(String folder, SpanRef ref) {
    byte[] bytes = read(folder + ref.name(), ref.offset(), ref.lengthBytes());
    if (!Hash.of(bytes, 0, bytes.length).equals(ref.hash())) {
      throw damage(folder + ref.name(), "does not have the hash that its manifest gives", bytes);
    }
    return new WireReader(bytes);
  }

  /** A small object to which no hash leads. It has a checksum, and its format's version. */
  static byte[] sealed(byte[] body) {
    return sealed(Format.COLD_STORE, body);
  }

  static byte[] sealed(Format format, byte[] body) {
    byte[] versioned = new byte[body.length + 1];
    versioned[0] = (byte) format.version();
    System.arraycopy(body, 0, versioned, 1, body.length);
    return Checksums.prefixed(versioned).toBytes();
  }

  /** Reads what {@link #sealed} made. */
  <T> T document(String name, Function<WireReader, T> decoder) {
    return document(name, Format.COLD_STORE, decoder);
  }

  <T> T document(String name, Format format, Function<WireReader, T> decoder) {
    byte[] start = read(name, 0, LARGE_DOCUMENT_BYTES);
    if (start.length < LARGE_DOCUMENT_BYTES) {
      return decode(name, start, format, decoder);
    }
    largeDocuments.acquireUninterruptibly();
    try {
      return decode(name, read(name, 0, MAX_DOCUMENT_BYTES), format, decoder);
    } finally {
      largeDocuments.release();
    }
  }

  private <T> T decode(String name, byte[] bytes, Format format, Function<WireReader, T> decoder) {
    try {
      WireReader in = Checksums.verified(bytes);
      int version = in.int8();
      if (!format.reads(version)) {
        throw failed(
            "The object %s has format %d, and this program reads only format %s. Run the release that wrote it."
                .formatted(root + name, version, format.readableVersions()));
      }
      return decoder.apply(in);
    } catch (MalformedException | IllegalArgumentException e) {
      throw damage(name, "is damaged", bytes);
    }
  }

  List<String> list(String prefix, int limit) {
    String full = fullName(prefix);
    return call(() -> objects.list(full, limit)).stream()
        .map(name -> prefix + name.substring(full.length()))
        .toList();
  }

  void delete(String name) {
    call(
        () -> {
          objects.delete(root + name);
          return name;
        });
  }

  /** Counts damage, and returns what its finder throws. */
  MalformedException damage(String name, String what) {
    counters.add(Counter.COLD_DAMAGED_READS, 1);
    return new MalformedException("The cold store's object %s %s.".formatted(fullName(name), what));
  }

  /** The same for wrong bytes. Its cause tells them from those of another read. */
  MalformedException damage(String name, String what, byte[] found) {
    MalformedException damage = damage(name, what);
    damage.initCause(
        new MalformedException(
            "It gave %d bytes with the hash %s."
                .formatted(found.length, Hash.of(found, 0, found.length))));
    return damage;
  }

  private ColdStoreException failed(String reason) {
    counters.add(Counter.COLD_ERRORS, 1);
    return new ColdStoreException(reason);
  }

  private <T> T call(Supplier<T> request) {
    if (!isEntered()) {
      throw new ColdStoreException("This node's cluster has not been confirmed yet.");
    }
    counters.add(Counter.COLD_REQUESTS, 1);
    try {
      return request.get();
    } catch (ColdStoreException e) {
      counters.add(Counter.COLD_ERRORS, 1);
      throw e;
    }
  }

  /** What was read under that key a short while ago, or else what is read now. */
  <T> T cached(String key, Class<T> type, long bytes, Supplier<T> reading) {
    Optional.ofNullable(coming.get(key)).ifPresent(CompletableFuture::join);
    synchronized (cache) {
      Cached known = cache.get(key);
      if (known != null) {
        return type.cast(known.value);
      }
    }
    T value = reading.get();
    remember(key, value, bytes);
    return value;
  }

  /** With one place too few, a reader would fetch all of the way again for each block. */
  void keepWayDownFrom(int level) {
    synchronized (cache) {
      minCached = Math.max(minCached, level + STEPS_BELOW_PAGES);
    }
  }

  private void remember(String key, Object value, long bytes) {
    synchronized (cache) {
      cachedBytes += cache.put(key, new Cached(value, bytes)) == null ? bytes : 0;
      while (cachedBytes > cacheBytes && cache.size() > minCached) {
        forget(cache.keySet().iterator().next());
      }
    }
  }

  void forget(String key) {
    synchronized (cache) {
      Cached dropped = cache.remove(key);
      cachedBytes -= dropped == null ? 0 : dropped.bytes;
    }
  }
}
