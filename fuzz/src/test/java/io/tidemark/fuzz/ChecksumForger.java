package io.tidemark.fuzz;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HexFormat;
import java.util.Map;
import java.util.zip.CRC32C;

/** Forges every checksum of a data folder, in place. */
final class ChecksumForger {
  private static final int HEADER_BYTES = 46;
  private static final int LENGTH_AT = 34;
  private static final String SALT_PREFIX = "lanes/salt-";

  /** A block of history has a magic number, the length of its header, the header and a checksum. */
  private static final int BLOCK_HEADER_AT = 5;

  private static final int BLOCK_MAGIC = 0xB10C_7D3A;

  private ChecksumForger() {}

  static void repair(Map<String, byte[]> files) {
    int salt =
        files.keySet().stream()
            .filter(path -> path.matches(SALT_PREFIX + "[0-9a-f]{8}"))
            .mapToInt(path -> HexFormat.fromHexDigits(path.substring(SALT_PREFIX.length())))
            .findFirst()
            .orElse(0);
    files.forEach(
        (path, bytes) -> {
          ByteBuffer file = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
          if (path.equals("lanes/cluster") && bytes.length >= 4) {
            file.putInt(0, crc(bytes, 4, bytes.length - 4));
          } else if (path.endsWith(".log")) {
            repairHeaders(file, numberOf(path), salt);
          } else if (path.endsWith(".open") || path.endsWith(".history")) {
            repairBlocks(file);
          }
        });
  }

  private static void repairHeaders(ByteBuffer file, long segment, int salt) {
    for (long next = 0; next + HEADER_BYTES <= file.limit() && file.get((int) next) != 0; ) {
      int at = (int) next;
      long length = Integer.toUnsignedLong(file.getInt(at + LENGTH_AT));
      if (at + HEADER_BYTES + length <= file.limit()) {
        file.putInt(at + LENGTH_AT + 4, crc(file.array(), at + HEADER_BYTES, (int) length));
      }
      seal(file, at, segment, at, salt);
      next += HEADER_BYTES + length;
    }
  }

  private static void seal(ByteBuffer file, int at, long segment, long offset, int salt) {
    int place = Long.hashCode((segment << 32 ^ offset) * 0x9E3779B97F4A7C15L);
    file.putInt(at + HEADER_BYTES - 4, crc(file.array(), at, HEADER_BYTES - 4) ^ place ^ salt);
  }

  /** A block's header ends with the block's length, as a varint, and its checksum. */
  private static void repairBlocks(ByteBuffer file) {
    for (int at = 0; at + BLOCK_HEADER_AT <= file.limit() && file.getInt(at) == BLOCK_MAGIC; ) {
      int header = at + BLOCK_HEADER_AT;
      int headerEnd = header + Byte.toUnsignedInt(file.get(header - 1));
      int block = headerEnd + 4;
      if (headerEnd < header + 8 || block > file.limit()) {
        return;
      }
      long length = file.get(headerEnd - 5) & 0x7F;
      for (int i = headerEnd - 6; i >= headerEnd - 8 && file.get(i) < 0; i--) {
        length = length << 7 | file.get(i) & 0x7F;
      }
      if (length > file.limit() - block) {
        return;
      }
      at = block + (int) length;
      // The checksum of a page of events is also in its window's list of pages, which follows it.
      int old = file.getInt(headerEnd - 4);
      int checksum = crc(file.array(), block, (int) length);
      for (int i = at; old != checksum && i + 4 <= file.limit(); i++) {
        file.putInt(i, file.getInt(i) == old ? checksum : file.getInt(i));
      }
      file.putInt(headerEnd - 4, checksum);
      file.putInt(headerEnd, crc(file.array(), header, headerEnd - header));
    }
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
