package io.tidemark.server.runtime;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What a process has used so far, by the kernel's count. A size is 0 if the system does not say.
 */
public record ProcessReading(
    double cpuSeconds, double writtenBytes, double residentBytes, double peakResidentBytes) {

  /** Empty if the process has ended. */
  public static Optional<ProcessReading> of(long pid) {
    String status = procFile(pid, "status");
    String io = procFile(pid, "io");
    return ProcessHandle.of(pid)
        .flatMap(process -> process.info().totalCpuDuration())
        .map(
            time ->
                new ProcessReading(
                    time.toNanos() / 1e9,
                    field(io, "write_bytes"),
                    1024 * field(status, "VmRSS"),
                    1024 * field(status, "VmHWM")));
  }

  private static String procFile(long pid, String name) {
    try {
      return Files.readString(Path.of("/proc", String.valueOf(pid), name));
    } catch (IOException endedOrNotLinux) {
      return "";
    }
  }

  private static double field(String text, String name) {
    Matcher match = Pattern.compile("(?m)^" + name + ":\\s*(\\d+)").matcher(text);
    return match.find() ? Long.parseLong(match.group(1)) : 0;
  }
}
