package io.tidemark.testkit.world;

import io.tidemark.host.ColdStoreException;
import io.tidemark.host.ObjectStore;
import io.tidemark.time.Micros;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;

/** A world's object store. It can be slow, down or full, lose answers, and give damaged bytes. */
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

  private final NavigableMap<String, byte[]> objects = new TreeMap<>();
  private final SplittableRandom random;
  private Trouble trouble = Trouble.NONE;
  private long owedMicros;
  private long requests;

  public SimulatedStore(long seed) {
    random = new SplittableRandom(seed);
  }

  public void suffer(Trouble newTrouble) {
    trouble = newTrouble;
  }

  /** A view, through which a test may harm them. */
  public NavigableMap<String, byte[]> objects() {
    return objects;
  }

  public long requests() {
    return requests;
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
        () -> {
          if (trouble == Trouble.FULL) {
            throw new ColdStoreException("The simulated store is full.");
          }
          boolean isNew = objects.putIfAbsent(name, Arrays.copyOf(content, length)) == null;
          // A client that has lost the first answer asks again, and finds its own object.
          return isNew && !strikes(Trouble.FLAKY);
        });
  }

  @Override
  public Optional<byte[]> read(String name, long offset, int maxBytes) {
    return call(
        () -> Optional.ofNullable(objects.get(name)).map(all -> part(all, offset, maxBytes)));
  }

  private byte[] part(byte[] all, long offset, int maxBytes) {
    int from = (int) Math.min(offset, all.length);
    byte[] bytes = Arrays.copyOfRange(all, from, (int) Math.min(all.length, offset + maxBytes));
    if (bytes.length > 0 && strikes(Trouble.GARBLING)) {
      int at = random.nextInt(bytes.length);
      bytes[at] ^= (byte) (1 << random.nextInt(8));
      return random.nextBoolean() ? bytes : Arrays.copyOf(bytes, at);
    }
    return bytes;
  }

  @Override
  public List<String> list(String prefix, int limit) {
    return call(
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
    call(() -> Optional.ofNullable(objects.remove(name)));
  }

  private <T> T call(Supplier<T> effect) {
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
