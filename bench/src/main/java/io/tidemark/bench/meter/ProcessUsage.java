package io.tidemark.bench.meter;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The CPU time and resident memory of node processes, however they were read. Thread-safe. */
final class ProcessUsage {
  private static final double MEGABYTE = 1 << 20;

  private final CounterIncrease cpu = new CounterIncrease();
  private final List<Double> rssMbByMinute = new ArrayList<>();
  private double peakRssMb;

  synchronized void read(
      long process, double cpuSeconds, double rssBytes, double peakRssBytes, int minute) {

    cpu.read(process, cpuSeconds);
    peakRssMb = Math.max(peakRssMb, peakRssBytes / MEGABYTE);
    while (rssMbByMinute.size() <= minute) {
      rssMbByMinute.add(0.0);
    }
    rssMbByMinute.set(minute, Math.max(rssMbByMinute.get(minute), rssBytes / MEGABYTE));
  }

  /** A process that has just ended keeps what was last read of it. */
  void readProc(long pid, int minute) {
    try {
      String status = Files.readString(Path.of("/proc/" + pid + "/status"));
      ProcessHandle.of(pid)
          .flatMap(process -> process.info().totalCpuDuration())
          .ifPresent(
              time ->
                  read(
                      pid,
                      time.toNanos() / 1e9,
                      bytes(status, "VmRSS"),
                      bytes(status, "VmHWM"),
                      minute));
    } catch (IOException gone) {
      return;
    }
  }

  private static double bytes(String status, String field) {
    Matcher match = Pattern.compile(field + ":\\s*(\\d+) kB").matcher(status);
    return match.find() ? Long.parseLong(match.group(1)) * 1024.0 : 0;
  }

  synchronized void zeroCpu() {
    cpu.zero();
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
