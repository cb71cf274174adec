package io.tidemark.server.transport;

import static java.util.Objects.requireNonNull;

import io.tidemark.cluster.ChangeHistory;
import io.tidemark.cluster.ChangeLists;
import io.tidemark.cluster.Cluster;
import io.tidemark.cluster.KeyHash;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Proposal;
import io.tidemark.cluster.Schema;
import io.tidemark.cluster.Settings;
import io.tidemark.host.SavedIdentity;
import io.tidemark.recovery.identity.Descent;
import io.tidemark.server.runtime.HostPort;
import io.tidemark.wire.Format;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What each end of a connection says first.
 *
 * @param identity the one with which the sender's cluster was founded, or {@link
 *     SavedIdentity#NONE}
 * @param losses how many accepted losses the sender knows of
 * @param terms all that nodes must agree on
 * @param settled whether the sender has found that its peers share its terms
 * @param duplicateRuns whether the sender turns the receiver away, since it hears another process
 *     of that name. Only the engine's notices follow
 * @param layoutVersion that of the sender's layout, or {@link #NO_LAYOUT}. The end with the higher
 *     one sends the changes that the other lacks next, if both have the same identity
 * @param yourAddress where the sender believed the receiver to be
 * @param connection a random number by which the sender knows this connection
 * @param spareFor the receiver's number for the connection whose {@linkplain Spares spare} this is,
 *     or {@link #NO_CONNECTION}
 * @param process a random number by which peers know the sender until it restarts
 * @param metProcesses some that the sender has met. It is given only by a caller whose cluster file
 *     lacks the receiver
 * @param current whether the sender has a current copy of some lane, and has not given the receiver
 *     up
 * @param lastLoss the id of the record of the last loss that the sender has accepted, or {@link
 *     #NO_LOSS}
 * @param layoutDigest that of the changes in the sender's layout
 */
public record PeerHello(
    String clusterId,
    int identity,
    int losses,
    String from,
    String to,
    Map<String, String> terms,
    boolean settled,
    boolean duplicateRuns,
    int layoutVersion,
    HostPort peer,
    HostPort client,
    HostPort yourAddress,
    long connection,
    long spareFor,
    long process,
    Optional<List<Long>> metProcesses,
    boolean current,
    long lastLoss,
    Descent descent,
    int layoutDigest) {
  static final int MAX_BYTES = 8 << 10;
  static final int MAX_HISTORY_BYTES = Schema.MAX_SAVED_BYTES + (16 << 20);

  /** From a process that only asks for the layout, and then hangs up. */
  static final int NO_LAYOUT = -1;

  static final long NO_CONNECTION = 0;
  static final long NO_PROCESS = 0;
  static final long NO_LOSS = 0;

  /** "TMP1". The digit is the version of this greeting and of the frames. */
  private static final int MAGIC = 0x31504D54;

  /** The term that gives the version of the messages that follow. */
  private static final String VERSION_TERM = "wire format";

  /** A term on which two nodes differ, and what their operator can do, in words. */
  record Difference(String what, String remedy) {}

  /** For the sender of this greeting. The changes that it has named are only referred to. */
  byte[] historyOf(Layout layout) {
    var known = new ChangeHistory.Prefix(Math.max(0, layoutVersion), layoutDigest);
    return ChangeLists.after(layout.history(), known)
        .write(new WireWriter(), layout.history())
        .toBytes();
  }

  /**
   * The layout with a peer's newer changes too. It keeps its own settings. A peer whose changes
   * differ is heard all the same, since only then can both engines find that out, and stop.
   *
   * @param named the changes that this end's greeting has named
   */
  static Layout withHistory(Layout layout, List<Proposal> named, byte[] history) {
    List<Proposal> theirs = ChangeLists.after(named).read(new WireReader(history));
    return layout.fits(theirs) ? layout.upTo(theirs) : layout;
  }

  /** They cover the founders only, so they stay the same as nodes come and go. */
  static Map<String, String> termsOf(Cluster cluster) {
    Map<String, String> terms = new LinkedHashMap<>();
    terms.put(VERSION_TERM, String.valueOf(Format.PEER_MESSAGES.version()));
    terms.putAll(cluster.settings().shared());
    terms.put(
        "the list of nodes",
        digest(
            cluster.members().stream()
                .map(member -> member.name() + "@" + member.region() + "@" + member.zone())
                .toList()));
    terms.put("the table of regions", digest(cluster.regions().roundTripMs()));
    return terms;
  }

  public static PeerHello decode(byte[] bytes) {
    var in = new WireReader(bytes);
    if (in.int32() != MAGIC) {
      throw new MalformedException("It is not a Tidemark node of this version.");
    }
    String clusterId = in.string();
    String from = in.string();
    String to = in.string();
    Map<String, String> terms = readTerms(in);
    boolean settled = in.bool();
    boolean duplicateRuns = in.bool();
    int layoutVersion = in.int32();
    HostPort peer = address(in);
    HostPort client = address(in);
    HostPort yourAddress = address(in);
    // A greeting grows only at its end, so that any two releases can say why they don't talk.
    int identity = in.remaining() > 0 ? in.int32() : SavedIdentity.NONE;
    int losses = in.remaining() > 0 ? in.int32() : 0;
    long connection = in.remaining() > 0 ? in.int64() : NO_CONNECTION;
    long spareFor = in.remaining() > 0 ? in.int64() : NO_CONNECTION;
    long process = in.remaining() > 0 ? in.int64() : NO_PROCESS;
    Optional<List<Long>> metProcesses =
        in.remaining() > 0 && in.bool()
            ? Optional.of(in.list(WireReader::int64))
            : Optional.empty();
    boolean current = in.remaining() > 0 && in.bool();
    long lastLoss = in.remaining() > 0 ? in.int64() : NO_LOSS;
    Descent descent = in.remaining() > 0 ? readDescent(in, identity) : Descent.UNKNOWN;
    int layoutDigest = in.remaining() > 0 ? in.int32() : 0;
    return new PeerHello(
        clusterId,
        identity,
        losses,
        from,
        to,
        terms,
        settled,
        duplicateRuns,
        layoutVersion,
        peer,
        client,
        yourAddress,
        connection,
        spareFor,
        process,
        metProcesses,
        current,
        lastLoss,
        descent,
        layoutDigest);
  }

  private static Descent readDescent(WireReader in, int founding) {
    int present = in.int32();
    return new Descent(present, in.int64(), present != SavedIdentity.NONE && present != founding);
  }

  public byte[] encode() {
    var out =
        new WireWriter()
            .int32(MAGIC)
            .string(clusterId)
            .string(from)
            .string(to)
            .varint(terms.size());
    terms.forEach((name, value) -> out.string(name).string(value));
    out.bool(settled)
        .bool(duplicateRuns)
        .int32(layoutVersion)
        .string(peer.toString())
        .string(client.toString())
        .string(yourAddress.toString())
        .int32(identity)
        .int32(losses)
        .int64(connection)
        .int64(spareFor)
        .int64(process)
        .bool(metProcesses.isPresent());
    metProcesses.ifPresent(met -> out.list(met, WireWriter::int64));
    out.bool(current).int64(lastLoss);
    return out.int32(descent.identity())
        .int64(descent.joinsBeforeMicros())
        .int32(layoutDigest)
        .toBytes();
  }

  /** Whether both ends belong to a cluster, and not to the same one. */
  boolean isForeignTo(PeerHello other) {
    return identity != other.identity
        && identity != SavedIdentity.NONE
        && other.identity != SavedIdentity.NONE;
  }

  /** The first term on which the sender differs from {@code ours}, or null. */
  @Nullable Difference differenceFrom(Map<String, String> ours) {
    return ours.keySet().stream()
        .filter(name -> !requireNonNull(ours.get(name)).equals(terms.get(name)))
        .map(
            name ->
                new Difference(
                    "%s is %s here, but %s on %s"
                        .formatted(name, ours.get(name), terms.get(name), from),
                    name.equals(VERSION_TERM)
                        ? "The two run releases that can't talk to each other. Run the same release as the others, or stop all nodes to upgrade them: see docs/reference/upgrading.md."
                        : "Give this node the same cluster file as the others."
                            + Settings.adviceOn(name)))
        .findFirst()
        .orElse(null);
  }

  private static String digest(List<?> items) {
    return "%d long (hash %016x)".formatted(items.size(), KeyHash.hash(items.toString()));
  }

  private static Map<String, String> readTerms(WireReader in) {
    Map<String, String> terms = new LinkedHashMap<>();
    for (int left = in.count(); left > 0; left--) {
      terms.put(in.string(), in.string());
    }
    return terms;
  }

  private static HostPort address(WireReader in) {
    try {
      return HostPort.parse(in.string());
    } catch (IllegalArgumentException e) {
      throw new MalformedException(String.valueOf(e.getMessage()));
    }
  }
}
