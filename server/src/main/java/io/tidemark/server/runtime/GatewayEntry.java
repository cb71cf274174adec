package io.tidemark.server.runtime;

import io.tidemark.cluster.Member;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One gateway, as {@link GatewaysFile} or its command line describes it.
 *
 * @param client where clients reach it
 * @param listen the host that it binds to; null for that of {@code client}
 * @param aliases further names on its certificate, such as a load balancer's
 * @param simulatedClock null for the real clock
 */
public record GatewayEntry(
    String name,
    String region,
    HostPort client,
    @Nullable String listen,
    List<String> aliases,
    @Nullable ClockSpec simulatedClock) {
  public GatewayEntry {
    if (!Member.isValidName(name)) {
      throw new IllegalArgumentException(
          "The gateway's name '" + name + "' " + Member.NAME_RULE + ".");
    }
  }

  /** The name of a region's first gateway, for {@code place} 0, and so on. */
  public static String usualName(String region, long place) {
    return region + "-g" + place;
  }
}
