package io.tidemark.cluster;

import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A {@link Cluster} as bytes. */
public final class ClusterCodec {
  private ClusterCodec() {}

  /** {@code settings} are those of the cluster's that the reader needs. */
  public static WireWriter write(WireWriter out, Cluster cluster, Map<String, String> settings) {
    out.list(cluster.regions().names(), WireWriter::string);
    out.list(
        cluster.regions().roundTripMs(), (to, row) -> to.list(row, (cell, ms) -> cell.varint(ms)));
    out.list(cluster.members(), (to, member) -> to.string(member.name()).varint(member.region()));
    return writeMap(out, settings);
  }

  public static Cluster read(WireReader in) {
    try {
      Regions regions =
          new Regions(in.list(WireReader::string), in.list(row -> row.list(WireReader::natural)));
      List<Member> members = in.list(member -> new Member(member.string(), member.natural()));
      Map<String, String> settings = readMap(in);
      // A newer node may have settings that this program has never heard of.
      settings.keySet().retainAll(Settings.DEFAULTS.toMap().keySet());
      return new Cluster(members, regions, Settings.of(settings));
    } catch (IllegalArgumentException e) {
      throw new MalformedException("The description of the cluster is wrong: " + e.getMessage());
    }
  }

  static WireWriter writeMap(WireWriter out, Map<String, String> map) {
    return out.list(
        map.entrySet(), (to, entry) -> to.string(entry.getKey()).string(entry.getValue()));
  }

  static Map<String, String> readMap(WireReader in) {
    Map<String, String> map = new LinkedHashMap<>();
    for (int left = in.count(); left > 0; left--) {
      map.put(in.string(), in.string());
    }
    return map;
  }
}
