package io.tidemark.server.launch;

import com.sun.jna.Function;
import com.sun.jna.Native;
import com.sun.jna.NativeLibrary;
import com.sun.jna.Pointer;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;

/** The memory beneath this process's heap, on Linux 5.14 or later. */
final class HeapPages implements EarlyTouch.Pages {
  /** Gives a range its memory as a write would, and changes none of its bytes. */
  private static final int MADV_POPULATE_WRITE = 23;

  record Range(long start, long bytes) {}

  private final Range heap;
  private final Function madvise;

  private HeapPages(Range heap) {
    this.heap = heap;
    // Or JNA would unpack itself into the home folder, and start a process to look for libraries.
    System.getProperties().putIfAbsent("jna.tmpdir", System.getProperty("java.io.tmpdir"));
    System.getProperties().putIfAbsent("jna.platform.library.path", "");
    madvise = NativeLibrary.getProcess().getFunction("madvise");
  }

  static HeapPages ofThisProcess() throws IOException {
    return new HeapPages(
        largestWritable(
            Files.readAllLines(Path.of("/proc/self/maps"), StandardCharsets.ISO_8859_1)));
  }

  /** Nothing else in a node comes near a heap that has had its full size from the start. */
  static Range largestWritable(List<String> mappings) {
    return mappings.stream()
        .map(line -> line.split("[- ]", 3))
        .filter(fields -> fields[2].startsWith("rw-p"))
        .map(
            fields -> {
              long start = Long.parseUnsignedLong(fields[0], 16);
              return new Range(start, Long.parseUnsignedLong(fields[1], 16) - start);
            })
        .max(Comparator.comparingLong(Range::bytes))
        .orElseThrow();
  }

  @Override
  public long bytes() {
    return heap.bytes();
  }

  @Override
  public void touch(long offset, long bytes) throws IOException {
    Object[] arguments = {new Pointer(heap.start() + offset), bytes, MADV_POPULATE_WRITE};
    if (madvise.invokeInt(arguments) != 0) {
      throw new IOException("madvise failed with errno " + Native.getLastError());
    }
  }
}
