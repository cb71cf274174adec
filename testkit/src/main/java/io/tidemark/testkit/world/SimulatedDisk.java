package io.tidemark.testkit.world;

import static java.util.Objects.requireNonNull;

import io.tidemark.host.Disk;
import io.tidemark.host.DiskUnavailableException;
import io.tidemark.time.Micros;
import java.io.File;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A data folder in memory, with the ways in which a disk goes wrong. */
public final class SimulatedDisk implements Disk {
  /** Unwinds the job during which the power failed. Nothing in the node may catch it. */
  public static final class PowerCut extends Error {}

  /** A failure that was asked for. */
  public static class Failure extends IOException {
    Failure(String message) {
      super(message);
    }
  }

  public static final class NoSpace extends Failure {
    NoSpace() {
      super("No space left on device");
    }
  }

  /** How a disk that has stopped answering treats a worker's jobs. */
  public enum Hang {
    /** No job starts, as when every thread is stuck in the kernel. */
    BEFORE_JOBS,
    /** A job that calls the disk has its effect, and does not return. */
    INSIDE_JOBS
  }

  /** Two are equal only if they are of one file, whose synced bytes did not change in between. */
  public record FileVersion(String path, Object identity, long version) {}

  private record Trigger(String partOfPath, Runnable action) {}

  public static final long USUAL_DELAY_MICROS = Micros.MILLI;

  private static final int RECENT_LOGS = 5;

  private final SplittableRandom random;
  private final LongConsumer trace;
  private final NavigableMap<String, SimulatedFile> files = new TreeMap<>();
  private long capacity = Long.MAX_VALUE;
  private long delayMicros = USUAL_DELAY_MICROS;
  private int changesUntilPowerCut;
  private int callsUntilRefusal;
  private boolean failNextSync;
  private boolean namesNeedRoom;
  private double readErrorRate;
  private long calls;
  private long namesListed;
  private @Nullable Hang hang;
  private long hangs;
  private @Nullable SimulatedCpu user;
  private final List<Runnable> hungJobs = new ArrayList<>();
  private final Map<String, List<Runnable>> stalledJobs = new TreeMap<>();
  private final List<Runnable> beforeNextSync = new ArrayList<>();
  private final List<Trigger> triggers = new ArrayList<>();
  private Predicate<String> unreadable = path -> false;
  private @Nullable SimulatedDisk markDevice;
  private @Nullable SimulatedDisk noteDevice;
  private @Nullable SimulatedDisk notesInMemory;
  private Set<String> drives = Set.of();

  /** The file system's clock. It moves a second with each change, and never goes back. */
  private long fileTimeNanos;

  /** An empty disk that belongs to no machine. */
  public SimulatedDisk(long seed) {
    this(new SplittableRandom(seed), fact -> {});
  }

  SimulatedDisk(SplittableRandom random, LongConsumer trace) {
    this.random = random;
    this.trace = trace;
  }

  @Override
  public File open(String path) {
    touch(path);
    beforeOpening(path);
    beforeNaming(path);
    return files.computeIfAbsent(
        path, unused -> new SimulatedFile(this, new FileImage(), timesOfWrite()));
  }

  @Override
  public Optional<File> openExisting(String path) {
    beforeOpening(path);
    return Optional.ofNullable(files.get(path));
  }

  @Override
  public List<String> list(String folder) {
    beforeRead();
    String prefix = folder.isEmpty() || folder.equals(".") ? "" : folder + "/";
    List<String> names =
        files.subMap(prefix, prefix + Character.MAX_VALUE).keySet().stream()
            .map(path -> path.substring(prefix.length()).split("/", 2)[0])
            .distinct()
            .sorted()
            .toList();
    namesListed += names.size();
    return names;
  }

  /** How many names all listings so far have given. */
  public long namesListed() {
    return namesListed;
  }

  @Override
  public boolean exists(String path) {
    beforeRead();
    return files.containsKey(path);
  }

  /** It needs no descriptor, and the kernel answers from memory. */
  @Override
  public Optional<Object> identity(String path) {
    return Optional.ofNullable(files.get(path));
  }

  @Override
  public Optional<FileTimes> times(String path) {
    return Optional.ofNullable(files.get(path)).map(SimulatedFile::times);
  }

  FileTimes timesOfWrite() {
    fileTimeNanos += 1_000_000_000;
    return new FileTimes(fileTimeNanos, fileTimeNanos);
  }

  @Override
  public Optional<Disk> markFolder() {
    return Optional.ofNullable(markDevice);
  }

  /**
   * Sets {@code mark_dir}, from the node's next start on, and returns that device. It loses power
   * with this disk, but is not wiped, restored or rolled back with it.
   */
  public SimulatedDisk addMarkDevice() {
    if (markDevice == null) {
      markDevice = new SimulatedDisk(random.split(), trace);
    }
    return markDevice;
  }

  @Override
  public Optional<Disk> noteFolder() {
    return Optional.ofNullable(noteDevice);
  }

  /**
   * Gives the machine a place for notes, and returns it. It is not wiped, restored or rolled back
   * with this disk. Without it, {@link #rollBackTo} is the hardest case: the whole machine goes
   * back.
   */
  public SimulatedDisk addNoteDevice() {
    if (noteDevice == null) {
      noteDevice = new SimulatedDisk(0);
    }
    return noteDevice;
  }

  @Override
  public Optional<Disk> noteFolderInMemory(boolean mayCreate) {
    return Optional.ofNullable(notesInMemory);
  }

  /** Gives the notes a twin, which only a power cut empties. */
  public void addMemoryForNotes() {
    notesInMemory = new SimulatedDisk(0);
  }

  @Override
  public Set<String> drives(String folder) {
    return drives;
  }

  /** Puts it on those drives, block for block. By default they show no ids. */
  public void setDrives(String... ids) {
    drives = Set.of(ids);
  }

  @Override
  public void delete(String path) {
    touch(path);
    beforeChange();
    files.remove(path);
  }

  @Override
  public void rename(String from, String to) throws IOException {
    touch(to);
    beforeChange();
    if (!files.containsKey(from)) {
      throw new NoSuchFileException(from);
    }
    beforeNaming(to);
    files.put(to, files.remove(from));
  }

  private void beforeNaming(String path) {
    if (namesNeedRoom && !files.containsKey(path) && usedBytes() >= capacity) {
      throw new DiskUnavailableException(new NoSpace());
    }
  }

  @Override
  public long freeBytes() {
    calls++;
    return capacity == Long.MAX_VALUE ? 1L << 40 : Math.max(0, capacity - usedBytes());
  }

  /** Every file's path, sorted. */
  public List<String> paths() {
    return List.copyOf(files.keySet());
  }

  /** Whether these bytes lie together somewhere that no crash can take them from. */
  public boolean hasSynced(byte[] bytes) {
    for (SimulatedFile file : files.descendingMap().values()) {
      if (file.durable().contains(bytes, Integer.MAX_VALUE)) {
        return true;
      }
    }
    return false;
  }

  /** A quick form of {@link #hasSynced} that looks only so far back in the newest logs. */
  public boolean hasSyncedLately(byte[] bytes, int backBytes) {
    int left = RECENT_LOGS;
    for (Map.Entry<String, SimulatedFile> file : files.descendingMap().entrySet()) {
      if (file.getKey().endsWith(".log")) {
        if (file.getValue().durable().contains(bytes, backBytes)) {
          return true;
        } else if (--left == 0) {
          break;
        }
      }
    }
    return false;
  }

  public long size(String path) {
    return requireNonNull(files.get(path), path).sizeBytes();
  }

  public long usedBytes() {
    return files.values().stream().mapToLong(SimulatedFile::sizeBytes).sum();
  }

  /** Each of a worker's jobs takes up to this long. */
  public void setDelay(long micros) {
    delayMicros = micros;
  }

  /** Shrinks the disk until only this much is free. Writes that need more fail. */
  public void fill(long freeBytes) {
    capacity = usedBytes() + freeBytes;
  }

  /** As on XFS, no file can be made or get a new name while no byte is free. */
  public void makeNamesNeedRoom() {
    namesNeedRoom = true;
  }

  /** As after a copy on the same XFS, the next write over each of a file's blocks needs room. */
  public void shareBlocks(String path) {
    requireNonNull(files.get(path), path).shareBlocks();
  }

  /** Makes this share of all opens, listings and reads fail, as when descriptors run out. */
  public void failReads(double rate) {
    readErrorRate = rate;
  }

  /** Makes every opening of the files with these paths fail, until it is given other paths. */
  public void failToOpen(Predicate<String> paths) {
    unreadable = paths;
  }

  /**
   * Makes every read of some of a file's bytes fail, under whatever name, as on a bad sector.
   * Returns what makes them readable again.
   */
  public Runnable spoilSectors(String path, long from, long until) {
    return requireNonNull(files.get(path), path).refuseReads(from, until);
  }

  private void beforeOpening(String path) {
    beforeRead();
    if (unreadable.test(path)) {
      throw new DiskUnavailableException(new IOException("Input/output error"));
    }
  }

  public void hang(Hang how) {
    hangs += isHung() ? 0 : 1;
    hang = how;
  }

  /** How many times the disk has gone from answering to hanging. */
  public long hangs() {
    return hangs;
  }

  public boolean isHung() {
    return hang != null;
  }

  /** Whether nothing is delaying its jobs or failing its reads. */
  public boolean isPrompt() {
    return !isHung()
        && stalledJobs.isEmpty()
        && delayMicros <= USUAL_DELAY_MICROS
        && readErrorRate == 0;
  }

  /** Ends a hang. The jobs that it held go on. */
  public void respond() {
    hang = null;
    List<Runnable> held = List.copyOf(hungJobs);
    hungJobs.clear();
    held.forEach(Runnable::run);
  }

  /**
   * Starts no job of the workers with that name, while all others go on, as when one file's sync is
   * stuck. Returns what ends that.
   */
  public Runnable stall(String worker) {
    List<Runnable> held = new ArrayList<>();
    if (stalledJobs.putIfAbsent(worker, held) != null) {
      return () -> {};
    }
    return () -> {
      if (stalledJobs.remove(worker, held)) {
        held.forEach(start -> beforeJob(worker, start));
      }
    };
  }

  /** The next sync fails as on Linux: its writes stay readable, but no later sync saves them. */
  public void failNextSync() {
    failNextSync = true;
  }

  /** Crashes the machine in the midst of a job, at the nth write, sync or rename from now. */
  public void cutPowerAtChange(int n) {
    changesUntilPowerCut = n;
  }

  /**
   * Runs an action just before a file with that in its path is next opened for writing, named or
   * deleted. So a failure can be aimed at steps that are rare among all of a node's writes. It
   * waits for any failure that is already due.
   */
  public void onceTouched(String partOfPath, Runnable action) {
    triggers.add(new Trigger(partOfPath, action));
  }

  /** Runs an action just before the next sync of any file. */
  public void onceSyncing(Runnable action) {
    beforeNextSync.add(action);
  }

  private void touch(String path) {
    for (Trigger trigger : List.copyOf(triggers)) {
      if (path.contains(trigger.partOfPath()) && changesUntilPowerCut == 0 && !failNextSync) {
        triggers.remove(trigger);
        trigger.action().run();
      }
    }
  }

  /** Makes the nth call from now fail in a way that allows another try. */
  public void refuseCall(int n) {
    callsUntilRefusal = n;
  }

  /** Makes room again, and calls off the failures that have not struck yet. */
  public void repair() {
    capacity = Long.MAX_VALUE;
    changesUntilPowerCut = 0;
    failNextSync = false;
    triggers.clear();
  }

  /** Drops, tears or keeps each write that was not synced. */
  public void losePower() {
    files.values().forEach(file -> file.losePower(random));
    if (markDevice != null) {
      markDevice.losePower();
    }
    if (notesInMemory != null) {
      notesInMemory.wipe();
    }
  }

  public void wipe() {
    files.clear();
  }

  /** Loses the files whose paths start like this, as by an operator's slip. */
  public void lose(String prefix) {
    files.keySet().removeIf(path -> path.startsWith(prefix));
  }

  /** A separate disk with just what has been synced: a backup, or evidence for a check. */
  public SimulatedDisk snapshot() {
    return snapshot(any -> true);
  }

  /** A {@link #snapshot()} of only the files with these paths. */
  public SimulatedDisk snapshot(Predicate<String> paths) {
    SimulatedDisk copy = new SimulatedDisk(0);
    copy.copySynced(this, paths, times -> times);
    return copy;
  }

  /** A snapshot whose root is that folder. */
  public SimulatedDisk snapshotOf(String folder) throws IOException {
    SimulatedDisk copy = snapshot(path -> path.startsWith(folder + "/"));
    for (String path : copy.paths()) {
      copy.rename(path, path.substring(folder.length() + 1));
    }
    return copy;
  }

  /** While this list stays equal, so does a snapshot of these paths. */
  public List<FileVersion> syncedVersions(Predicate<String> paths) {
    List<FileVersion> versions = new ArrayList<>();
    files.forEach(
        (path, file) -> {
          if (paths.test(path)) {
            versions.add(new FileVersion(path, file, file.durable().version()));
          }
        });
    return versions;
  }

  /** Reverts to a block snapshot. The files have their old times too, so none looks copied. */
  public void rollBackTo(SimulatedDisk snapshot) {
    files.clear();
    copySynced(snapshot, any -> true, times -> times);
  }

  /** Empties the folder and copies a backup's files into it, as {@code cp -a} does. */
  public void restoreFiles(SimulatedDisk backup) {
    files.clear();
    copySynced(
        backup,
        any -> true,
        times -> new FileTimes(timesOfWrite().changedNanos(), times.writtenNanos()));
  }

  /** The same, but the kernel has written none of the copied bytes to the disk yet. */
  public void restoreFilesUnsynced(SimulatedDisk backup) {
    restoreFiles(backup);
    files.values().forEach(SimulatedFile::forgetDurableBytes);
  }

  @Override
  public void syncAll() throws IOException {
    for (SimulatedFile file : List.copyOf(files.values())) {
      if (file.hasUnsyncedChanges()) {
        file.sync();
      }
    }
  }

  private void copySynced(
      SimulatedDisk from, Predicate<String> paths, UnaryOperator<FileTimes> timesOfCopy) {
    fileTimeNanos = Math.max(fileTimeNanos, from.fileTimeNanos);
    from.files.forEach(
        (path, file) -> {
          if (paths.test(path)) {
            files.put(
                path,
                new SimulatedFile(this, file.durable().copy(), timesOfCopy.apply(file.times())));
          }
        });
  }

  /** Flips some bits of one byte. */
  public void corrupt(String path, long position) {
    requireNonNull(files.get(path), path).flip(Math.toIntExact(position), random.nextInt(1, 256));
  }

  /** The calls that follow are that process's work. */
  void billTo(SimulatedCpu process) {
    user = process;
  }

  void bill(MachineUsage usage, byte[] bytes, int offset, int length) {
    if (user != null) {
      user.billDisk(usage, bytes, offset, length);
    }
  }

  /** Half of a job's time. */
  long drawDelay() {
    return random.nextLong(delayMicros / 2 + 1);
  }

  /** How many calls have been made so far. */
  long calls() {
    return calls;
  }

  void beforeJob(String worker, Runnable start) {
    List<Runnable> stalled = stalledJobs.get(worker);
    if (stalled != null) {
      stalled.add(start);
    } else if (hang == Hang.BEFORE_JOBS) {
      hungJobs.add(start);
    } else {
      start.run();
    }
  }

  void onceResponsive(Runnable step) {
    if (hang != null) {
      hungJobs.add(step);
    } else {
      step.run();
    }
  }

  private void countCall() {
    calls++;
    if (callsUntilRefusal > 0 && --callsUntilRefusal == 0) {
      throw new DiskUnavailableException(new Failure("Input/output error"));
    }
  }

  void beforeRead() {
    countCall();
    if (readErrorRate > 0 && random.nextDouble() < readErrorRate) {
      throw new DiskUnavailableException(new Failure("Too many open files"));
    }
  }

  void beforeChange() {
    countCall();
    if (changesUntilPowerCut > 0 && --changesUntilPowerCut == 0) {
      throw new PowerCut();
    }
  }

  void beforeWrite(long growth, long hash) {
    beforeChange();
    if (growth > freeBytes()) {
      throw new DiskUnavailableException(new NoSpace());
    }
    trace.accept(hash);
  }

  void beforeSync(SimulatedFile file) throws Failure {
    beforeChange();
    while (!beforeNextSync.isEmpty()) {
      beforeNextSync.remove(0).run();
    }
    if (user != null) {
      user.bill(CostModel.SYNC_NANOS);
    }
    if (failNextSync) {
      failNextSync = false;
      file.abandonUnsynced(random);
      throw new Failure("Input/output error");
    }
  }
}
