package io.tidemark.fuzz;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Map;
import java.util.zip.CRC32C;

/** Forges every checksum of a data folder, in place. */
final class ChecksumForger {
  private static final int HEADER_BYTES = 46;
  private static final int LENGTH_AT = 34;
  private static final int SEAL_BYTES = 84;
  private static final int FINALS_AT = 48;
  private static final int PAGES_AT = 64;
  private static final int EXTENT_BYTES = 16;

  private ChecksumForger() {}

  static void repair(Map<String, byte[]> files) {
    files.forEach(
        (path, bytes) -> {
          ByteBuffer file = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
          if (path.equals("lanes/cluster") && bytes.length >= 4) {
            file.putInt(0, crc(bytes, 4, bytes.length - 4));
          } else if (path.endsWith(".log")) {
            repairHeaders(file, numberOf(path));
          } else if (path.endsWith(".index")) {
            repairIndex(file, files.getOrDefault(path.replace(".index", ".data"), new byte[0]));
          }
        });
  }

  private static void repairHeaders(ByteBuffer file, long segment) {
    for (long next = 0; next + HEADER_BYTES <= file.limit() && file.get((int) next) != 0; ) {
      int at = (int) next;
      long length = Integer.toUnsignedLong(file.getInt(at + LENGTH_AT));
      if (at + HEADER_BYTES + length <= file.limit()) {
        file.putInt(at + LENGTH_AT + 4, crc(file.array(), at + HEADER_BYTES, (int) length));
      }
      seal(file, at, segment, at);
      next += HEADER_BYTES + length;
    }
  }

  private static void seal(ByteBuffer file, int at, long segment, long offset) {
    int place = Long.hashCode((segment << 32 ^ offset) * 0x9E3779B97F4A7C15L);
    file.putInt(at + HEADER_BYTES - 4, crc(file.array(), at, HEADER_BYTES - 4) ^ place);
  }

  private static void repairIndex(ByteBuffer index, byte[] data) {
    for (int at = 0; at + SEAL_BYTES <= index.limit(); at += SEAL_BYTES) {
      if (isExtent(index, at + PAGES_AT, data)) {
        // Whatever in the list of pages looks like an extent is taken for one.
        ByteBuffer list =
            ByteBuffer.wrap(
                    data, (int) index.getLong(at + PAGES_AT), index.getInt(at + PAGES_AT + 8))
                .order(ByteOrder.LITTLE_ENDIAN);
        for (int inner = list.position(); inner + EXTENT_BYTES <= list.limit(); inner++) {
          inner += repairExtent(list, inner, data) ? EXTENT_BYTES - 1 : 0;
        }
      }
      repairExtent(index, at + FINALS_AT, data);
      repairExtent(index, at + PAGES_AT, data);
      index.putInt(at + SEAL_BYTES - 4, crc(index.array(), at, SEAL_BYTES - 4));
    }
  }

  private static boolean repairExtent(ByteBuffer in, int at, byte[] data) {
    boolean found = isExtent(in, at, data);
    if (found) {
      in.putInt(at + 12, crc(data, (int) in.getLong(at), in.getInt(at + 8)));
    }
    return found;
  }

  private static boolean isExtent(ByteBuffer in, int at, byte[] data) {
    int length = in.getInt(at + 8);
    return length > 0 && in.getLong(at) >= 0 && in.getLong(at) <= data.length - length;
  }

  private static long numberOf(String path) {
    return Long.parseLong(path.replaceAll("\\D", ""));
  }

  private static int crc(byte[] bytes, int offset, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, offset, length);
    return (int) crc.getValue();
  }
}
