package io.tidemark.server.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tidemark.cluster.Layout;
import io.tidemark.fuzz.FuzzTarget;
import java.nio.file.Path;
import java.util.List;

/** A cluster file, and the layout of whatever cluster it describes. */
public final class ClusterFiles implements FuzzTarget {
  public static final String SOUND =
      """
      format = 1
      id = "c"
      simulated = true
      wan = false
      clock_bound = "5ms"
      [settings]
      window = "1s"
      replicas = 3
      [regions]
      names = ["x", "y"]
      round_trip_ms = [[1, 20], [20, 1]]
      [security]
      certificates = "tls"
      token = [{name = "t", sha256 = "%s", rights = ["send", "read"]}]
      [[node]]
      name = "a"
      region = "x"
      peer = "127.0.0.1:1"
      client = "127.0.0.1:2"
      data = "a"
      clock = {offset_us = 1, bound_us = 2, drift_ppm = 0, max_offset_us = 2, drift_from_us = 1}
      [[node]]
      name = "b"
      region = "y"
      peer = "[::1]:3"
      client = "localhost:4"
      listen = "0.0.0.0"
      data = "b"
      clock = {offset_us = 1, bound_us = 2, drift_ppm = 0, max_offset_us = 2, drift_from_us = 1}
      [[node]]
      name = "c"
      region = "y"
      peer = "127.0.0.1:5"
      client = "127.0.0.1:6"
      data = "c"
      clock = {offset_us = 1, bound_us = 2, drift_ppm = 0, max_offset_us = 2, drift_from_us = 1}
      """
          .formatted("0".repeat(64));

  public static ClusterFile parse(String text) {
    return ClusterFileReader.parse(text, Path.of("target", "nowhere"));
  }

  @Override
  public void read(byte[] input) {
    ClusterFile file;
    try {
      file = parse(new String(input, UTF_8));
    } catch (IllegalArgumentException declared) {
      return;
    }
    new Layout(file.cluster());
  }

  @Override
  public List<byte[]> seeds() {
    return List.of(SOUND.getBytes(UTF_8));
  }
}
