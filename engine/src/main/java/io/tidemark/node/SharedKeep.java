package io.tidemark.node;

import io.tidemark.cluster.Layout;
import io.tidemark.cluster.MemberState;
import io.tidemark.host.Disk;
import io.tidemark.host.DiskUnavailableException;
import io.tidemark.host.Host;
import io.tidemark.host.StateFile;
import io.tidemark.host.StateSaver;
import io.tidemark.time.Micros;
import io.tidemark.wire.Format;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.io.IOException;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Whether the {@code keep} of this node's cluster file is the whole cluster's. Until it is, it
 * removes nothing, so that a few nodes with a short one can't end the history of all.
 *
 * <p>Nodes whose files differ don't talk. So the value is shared once every member has been heard
 * of in one run. That is saved and told to peers, and a member that dies later holds nothing up.
 */
final class SharedKeep {
  private static final Logger LOG = LoggerFactory.getLogger(SharedKeep.class);

  /** As a {@code keep}, it removes nothing, and so needs nobody's consent. */
  private static final long NONE = 0;

  private static final long WARNING_MICROS = 60 * Micros.SECOND;

  private static final StateFile<Long> FILE =
      new StateFile<>(
          "retention/shared-keep",
          Format.SHARED_KEEP_FILE,
          in -> in.int64(),
          (micros, out) -> out.int64(micros));

  private final Host host;
  private final IntPredicate isHeardOrGone;
  private final StateSaver<Long> saver;
  private final long ownMicros;
  private long sharedMicros;

  /** Blocks while it reads the disk. */
  SharedKeep(Host host, IntPredicate isHeardOrGone) {
    this.host = host;
    this.isHeardOrGone = isHeardOrGone;
    ownMicros = host.layout().founding().settings().keepMicros();
    saver = new StateSaver<>(host, FILE);
    sharedMicros = savedOn(host.disk());
    if (sharedMicros != ownMicros) {
      // An earlier value must be agreed again, should the file go back to it.
      set(NONE);
    }
    host.loop().schedule(WARNING_MICROS, this::warnIfUnshared);
  }

  /** Whether the layout's {@code keep} may remove history. */
  boolean isInForce() {
    if (sharedMicros != ownMicros && unheardMembers().findAny().isEmpty()) {
      set(ownMicros);
    }
    return sharedMicros == ownMicros || host.layout().isKeepConfigured();
  }

  WireWriter writeTo(WireWriter out) {
    return out.int64(sharedMicros);
  }

  /** Takes what a peer's {@link #writeTo} wrote. */
  void merge(WireReader in) {
    if (in.int64() == ownMicros) {
      set(ownMicros);
    }
  }

  private void set(long micros) {
    if (micros != sharedMicros) {
      sharedMicros = micros;
      saver.save(micros);
    }
  }

  /** A joining node has no history yet, and may have no machine. */
  private IntStream unheardMembers() {
    Layout layout = host.layout();
    return IntStream.of(layout.members())
        .filter(node -> node != host.self() && layout.state(node) != MemberState.JOINING)
        .filter(isHeardOrGone.negate());
  }

  private void warnIfUnshared() {
    if (!isInForce()) {
      LOG.warn(
          "keep removes nothing until {} has run with the same value in its cluster file, or `tidemark configure` has set it.",
          host.layout().cluster().name(unheardMembers().findFirst().orElseThrow()));
    }
  }

  private static long savedOn(Disk disk) {
    try {
      return FILE.read(disk).orElse(NONE);
    } catch (IOException | DiskUnavailableException e) {
      LOG.warn("Can't read {}: {}", FILE.path(), e.toString());
      return NONE;
    }
  }
}
