package io.tidemark.lane.store;

import static io.tidemark.time.Micros.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.Settings;
import io.tidemark.host.Disk;
import io.tidemark.host.Host;
import io.tidemark.lane.LaneEntry;
import io.tidemark.testkit.world.SimulatedDisk;
import io.tidemark.testkit.world.SimulatedMachine;
import io.tidemark.testkit.world.World;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** It watches which of the entries that a start has read are still in the heap. */
@Tag("slow")
class OldDamagedJournalsTest {
  private static final int FILES = 6;
  private static final int ENTRIES = 3;
  private static final LaneEntry ENTRY =
      new LaneEntry(LaneEntry.header(0, 0, 0).raw(new byte[12_345]).toBytes());

  private final World world = new World(1, Cluster.standard(3, Settings.DEFAULTS));
  private final SimulatedMachine machine = world.machine(0);
  private final SimulatedDisk disk = machine.disk();
  private final List<Journal> journals = new ArrayList<>();
  private final List<WeakReference<byte[]>> entriesRead = new ArrayList<>();
  private long mostInHeap;

  @Test
  void aStartHasTheEntriesOfOnlyOneOfThemInMemory() throws IOException {
    start(host -> host);
    for (int entry = 0; entry < ENTRIES; entry++) {
      journals.get(0).log(0).append(0, ENTRY);
    }
    journals.get(0).log(0).committed(ENTRIES);
    world.runFor(2 * SECOND);
    machine.kill();
    byte[] bytes = new byte[(int) disk.size(JournalSegment.path(1))];
    disk.open(JournalSegment.path(1)).read(0, bytes, 0, bytes.length);
    bytes[10] ^= 1;
    for (int file = 0; file < FILES; file++) {
      String path = JournalSegment.path(1) + "." + file + QuarantinedSegments.SUFFIX;
      disk.open(path).write(0, bytes, 0, bytes.length);
    }

    start(this::watched);

    assertThat(entriesRead).hasSizeGreaterThan(FILES * (ENTRIES - 1));
    assertThat(mostInHeap).isLessThanOrEqualTo(ENTRIES);
  }

  private void start(UnaryOperator<Host> view) {
    machine.install(
        host -> {
          JournalFixture fixture = JournalFixture.open(view.apply(host), Journal.SEGMENT_BYTES);
          journals.add(fixture.journal());
          return fixture::receive;
        });
    machine.start();
  }

  private Host watched(Host host) {
    Disk watched =
        proxy(
            Disk.class,
            (self, call, args) ->
                call.getName().equals("open")
                        && args[0].toString().endsWith(QuarantinedSegments.SUFFIX)
                    ? watched(disk.open(args[0].toString()))
                    : call.invoke(disk, args));
    return proxy(
        Host.class,
        (self, call, args) -> call.getName().equals("disk") ? watched : call.invoke(host, args));
  }

  private Disk.File watched(Disk.File file) {
    mostInHeap = Math.max(mostInHeap, reachableEntries());
    return proxy(
        Disk.File.class,
        (self, call, args) -> {
          if (call.getName().equals("read")
              && args[1] instanceof byte[] into
              && into.length == ENTRY.bytes().length) {
            entriesRead.add(new WeakReference<>(into));
          }
          try {
            return call.invoke(file, args);
          } catch (InvocationTargetException e) {
            throw requireNonNull(e.getCause());
          }
        });
  }

  /**
   * The JVM may skip a collection while another thread is in native code, as other tests' may be.
   */
  private long reachableEntries() {
    for (int tries = 0; tries < 50 && entriesLeft() > ENTRIES; tries++) {
      System.gc();
      LockSupport.parkNanos(tries * 1_000_000L);
    }
    return entriesLeft();
  }

  private long entriesLeft() {
    return entriesRead.stream().filter(one -> one.get() != null).count();
  }

  private static <T> T proxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
