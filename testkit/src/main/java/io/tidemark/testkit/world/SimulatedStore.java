package io.tidemark.testkit.world;

import static java.util.Objects.requireNonNull;

import io.tidemark.host.ColdStoreException;
import io.tidemark.host.ObjectStore;
import io.tidemark.time.Micros;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * A world's object store. It can be slow, down or full, lose answers, give damaged bytes, and
 * garble what it has.
 */
public final class SimulatedStore implements ObjectStore {
  /** What is wrong with it. */
  public enum Trouble {
    NONE,
    /** Each call takes seconds. */
    SLOW,
    /** Each call fails, some only after a long wait. */
    DOWN,
    /** It takes no more objects. */
    FULL,
    /** Some calls fail, be it before or after they have taken effect. */
    FLAKY,
    /** Some reads give other bytes than are stored, or too few. */
    GARBLING
  }

  /** A job makes all its calls at one instant. A long one must not pay for trouble that is over. */
  private static final long MAX_OWED_MICROS = 10 * Micros.SECOND;

  private final NavigableMap<String, byte[]> objects;
  private final SplittableRandom random;
  private Trouble trouble = Trouble.NONE;
  private Consumer<String> afterWrite = name -> {};
  private Predicate<String> isAlwaysMisread = name -> false;

  /** What was written under the names that have been garbled since. */
  private final Map<String, byte[]> ungarbled = new TreeMap<>();

  private long owedMicros;
  private final Map<String, Long> requestsByName = new TreeMap<>();
  private long requests;

  public SimulatedStore(long seed) {
    this(seed, new TreeMap<>());
  }

  private SimulatedStore(long seed, NavigableMap<String, byte[]> objects) {
    this.objects = objects;
    random = new SplittableRandom(seed);
  }

  public void suffer(Trouble newTrouble) {
    trouble = newTrouble;
  }

  /** Whether its calls now fail or take seconds, all of them. */
  public boolean isSlowOrDown() {
    return trouble == Trouble.SLOW || trouble == Trouble.DOWN;
  }

  /** Each read of these objects gives other wrong bytes, whatever the trouble is. */
  public void garbleReadsOf(Predicate<String> names) {
    isAlwaysMisread = names;
  }

  /** A view, through which a test may harm them. */
  public NavigableMap<String, byte[]> objects() {
    return objects;
  }

  /** The listener gets the name of each new object, before its writer has the answer. */
  public void afterEachWrite(Consumer<String> listener) {
    afterWrite = listener;
  }

  /** Flips a bit of an object for good. */
  public void garble(String name) {
    byte[] bytes = requireNonNull(objects.get(name)).clone();
    bytes[bytes.length / 2] ^= 1;
    ungarbled.putIfAbsent(name, requireNonNull(objects.put(name, bytes)));
  }

  /** Another store with the same objects, but none of them garbled, and no trouble. */
  public SimulatedStore asWritten() {
    SimulatedStore copy = new SimulatedStore(0);
    copy.objects.putAll(objects);
    ungarbled.forEach(copy.objects::replace);
    return copy;
  }

  /** The very same objects, for a caller whom no trouble reaches, and whose calls don't count. */
  public SimulatedStore withoutTroubles() {
    return new SimulatedStore(0, objects);
  }

  public long requests() {
    return requests;
  }

  /** Those for the names, or the listings, that begin with a prefix. */
  public long requestsUnder(String prefix) {
    return requestsByName.entrySet().stream()
        .filter(one -> one.getKey().startsWith(prefix))
        .mapToLong(Map.Entry::getValue)
        .sum();
  }

  /** How long the calls since the last question have taken. Their job ends so much later. */
  long takeOwedMicros() {
    long owed = Math.min(owedMicros, MAX_OWED_MICROS);
    owedMicros = 0;
    return owed;
  }

  @Override
  public boolean create(String name, byte[] content, int length) {
    return call(
        name,
        () -> {
          if (trouble == Trouble.FULL) {
            throw new ColdStoreException("The simulated store is full.");
          }
          boolean isNew = objects.putIfAbsent(name, Arrays.copyOf(content, length)) == null;
          if (isNew) {
            ungarbled.remove(name);
            afterWrite.accept(name);
          }
          // A client that has lost the first answer asks again, and finds its own object.
          return isNew && !strikes(Trouble.FLAKY);
        });
  }

  @Override
  public Optional<byte[]> read(String name, long offset, int maxBytes) {
    return call(
        name,
        () -> Optional.ofNullable(objects.get(name)).map(all -> part(name, all, offset, maxBytes)));
  }

  private byte[] part(String name, byte[] all, long offset, int maxBytes) {
    int from = (int) Math.min(offset, all.length);
    byte[] bytes = Arrays.copyOfRange(all, from, (int) Math.min(all.length, offset + maxBytes));
    if (bytes.length > 0 && (isAlwaysMisread.test(name) || strikes(Trouble.GARBLING))) {
      int at = random.nextInt(bytes.length);
      bytes[at] ^= (byte) (1 << random.nextInt(8));
      return random.nextBoolean() ? bytes : Arrays.copyOf(bytes, at);
    }
    return bytes;
  }

  @Override
  public List<String> list(String prefix, int limit) {
    return call(
        prefix,
        () ->
            objects.tailMap(prefix).keySet().stream()
                .takeWhile(name -> name.startsWith(prefix))
                .map(
                    name ->
                        name.indexOf('/', prefix.length()) < 0
                            ? name
                            : name.substring(0, name.indexOf('/', prefix.length()) + 1))
                .distinct()
                .limit(limit)
                .toList());
  }

  @Override
  public void delete(String name) {
    call(name, () -> Optional.ofNullable(objects.remove(name)));
  }

  private <T> T call(String name, Supplier<T> effect) {
    requestsByName.merge(name, 1L, Long::sum);
    requests++;
    boolean isSlow = trouble == Trouble.SLOW || strikes(Trouble.DOWN);
    owedMicros += random.nextLong(isSlow ? 2 * Micros.SECOND : 10 * Micros.MILLI);
    if (trouble == Trouble.DOWN || strikes(Trouble.FLAKY)) {
      throw new ColdStoreException("The simulated store does not answer.");
    }
    T result = effect.get();
    if (strikes(Trouble.FLAKY)) {
      throw new ColdStoreException("The simulated store's answer was lost.");
    }
    return result;
  }

  private boolean strikes(Trouble kind) {
    return trouble == kind && random.nextInt(kind == Trouble.FLAKY ? 16 : 4) == 0;
  }
}
