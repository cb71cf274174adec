package io.tidemark.bench.meter;

import io.tidemark.server.runtime.ProcessReading;
import java.util.ArrayList;
import java.util.List;

/**
 * The CPU time, writes and resident memory of node processes, however they were read. Thread-safe.
 */
final class ProcessUsage {
  private static final double MEGABYTE = 1 << 20;

  private final CounterIncrease cpu = new CounterIncrease();
  private final CounterIncrease written = new CounterIncrease();
  private final List<Double> rssMbByMinute = new ArrayList<>();
  private double peakRssMb;

  synchronized void read(long process, ProcessReading reading, int minute) {
    cpu.read(process, reading.cpuSeconds());
    written.read(process, reading.writtenBytes());
    peakRssMb = Math.max(peakRssMb, reading.peakResidentBytes() / MEGABYTE);
    while (rssMbByMinute.size() <= minute) {
      rssMbByMinute.add(0.0);
    }
    rssMbByMinute.set(
        minute, Math.max(rssMbByMinute.get(minute), reading.residentBytes() / MEGABYTE));
  }

  /** A process that has just ended keeps what was last read of it. */
  void readProc(long pid, int minute) {
    ProcessReading.of(pid).ifPresent(reading -> read(pid, reading, minute));
  }

  synchronized void zeroCounts() {
    cpu.zero();
    written.zero();
  }

  synchronized double writtenBytes() {
    return written.total();
  }

  synchronized double cpuSeconds() {
    return cpu.total();
  }

  synchronized double peakRssMb() {
    return peakRssMb;
  }

  synchronized List<Double> rssMbByMinute() {
    return List.copyOf(rssMbByMinute);
  }
}
