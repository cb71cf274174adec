package io.tidemark.server.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.unix.RawUnixChannelOption;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The size to which Linux lets a socket's send buffer grow. Bytes stay there until they are
 * acknowledged, so one connection carries no more than this in a round trip.
 */
record SendBuffer(long limitBytes) {
  private static final Path SETTING = Path.of("/proc/sys/net/ipv4/tcp_wmem");
  static final long USUAL_LIMIT_BYTES = 4 << 20;

  private static final RawUnixChannelOption SO_MEMINFO =
      new RawUnixChannelOption("so_meminfo", /* level= */ 1, /* optname= */ 55, /* length= */ 36);
  private static final int WMEM_QUEUED = 20;

  static SendBuffer ofThisMachine() {
    try {
      String[] sizes = String.join(" ", Files.readAllLines(SETTING)).trim().split("\\s+", -1);
      return new SendBuffer(Long.parseLong(sizes[sizes.length - 1]));
    } catch (IOException | NumberFormatException notTold) {
      return new SendBuffer(USUAL_LIMIT_BYTES);
    }
  }

  /** How much more fits. The kernel charges its own records too, so a quarter is left for those. */
  long roomBytes(Channel channel) {
    return Math.max(0, limitBytes - usedBytes(channel)) * 3 / 4;
  }

  private static long usedBytes(Channel channel) {
    try {
      ByteBuffer info = channel.isActive() ? channel.config().getOption(SO_MEMINFO) : null;
      return info == null ? 0 : info.clear().order(ByteOrder.nativeOrder()).getInt(WMEM_QUEUED);
    } catch (ChannelException notTold) {
      return 0;
    }
  }
}
