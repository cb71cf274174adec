package io.tidemark.owner.ledger;

import io.tidemark.cluster.Keys;
import io.tidemark.host.Counter;
import io.tidemark.host.Host;
import io.tidemark.host.Topic;
import io.tidemark.result.ResultBlock;
import io.tidemark.result.ResultCursor;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.Reader;
import io.tidemark.wire.Writer;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds this owner's finals against the other owners', on the node's loop. It is only an alarm:
 * owners never vote, and a difference means a bug or a damaged lane.
 */
public final class Digests {
  private static final Logger LOG = LoggerFactory.getLogger(Digests.class);
  private static final int VERSION = 1;
  private static final int KEPT_WINDOWS = 256;

  /** One partition's digests of the windows from {@code from} up to {@code until}; 0 if empty. */
  private static final class Recent {
    final TreeMap<Long, Long> digests = new TreeMap<>();
    long from;
    long until;
    long toldBefore;

    long sum(long first, long end) {
      return digests.subMap(first, end).values().stream().mapToLong(digest -> digest).sum();
    }
  }

  private final Host host;
  private final Map<Integer, Recent> partitions = new TreeMap<>();

  public Digests(Host host) {
    this.host = host;
  }

  /** The same for equal results, in whatever order a block has them. */
  static long of(ResultBlock block) {
    long digest = 0;
    ResultCursor result = block.cursor();
    for (int start = 0; result.next(); start = result.end()) {
      digest += Keys.hash(block.bytes(), start, result.end() - start);
    }
    return digest;
  }

  public void start(int partition, long from) {
    Recent recent = new Recent();
    recent.from = from;
    recent.until = from;
    recent.toldBefore = from;
    partitions.put(partition, recent);
  }

  public void counted(int partition, long window, long digest) {
    Recent recent = partitions.get(partition);
    recent.digests.put(window, digest);
    recent.until = Math.max(recent.until, window + host.layout().settings().window());
    if (recent.digests.size() > KEPT_WINDOWS) {
      recent.from = Math.max(recent.from, recent.digests.pollFirstEntry().getKey() + 1);
    }
  }

  /** The windows from {@code oldest} up to {@code finalBefore} are right, and have been told of. */
  public void cover(int partition, long oldest, long finalBefore) {
    Recent recent = partitions.get(partition);
    if (recent != null) {
      recent.from = Math.max(recent.from, oldest);
      recent.until = Math.max(recent.until, finalBefore);
    }
  }

  /** Sends the other owners a digest for each partition's new windows, unless all were empty. */
  public void tell() {
    Writer out = Topic.DIGEST.message().int8(VERSION);
    int empty = out.size();
    partitions.forEach(
        (partition, recent) -> {
          long from = Math.max(recent.from, recent.toldBefore);
          long sum = from < recent.until ? recent.sum(from, recent.until) : 0;
          if (sum != 0) {
            out.varint(partition).int64(from).int64(recent.until).int64(sum);
          }
          recent.toldBefore = recent.until;
        });
    if (out.size() > empty) {
      for (int owner : host.layout().owners(host.layout().ownedBy(host.self()).first())) {
        if (owner != host.self()) {
          host.network().send(owner, out);
        }
      }
    }
  }

  /** Whichever of two owners is ahead does the comparing. */
  public void receive(int owner, Reader in) {
    if (in.int8() != VERSION) {
      throw new MalformedException("A digest message is not of version " + VERSION + ".");
    }
    while (in.remaining() > 0) {
      int partition = in.below(host.layout().partitions());
      long from = in.int64();
      long until = in.int64();
      long sum = in.int64();
      Recent recent = partitions.get(partition);
      if (recent != null
          && recent.from <= from
          && from < until
          && until <= recent.until
          && recent.sum(from, until) != sum) {
        host.counters().add(Counter.DIGEST_MISMATCHES, 1);
        LOG.error(
            "The finals of partition {} from {} up to {} differ from those on {}. Run 'tidemark audit'.",
            partition,
            from,
            until,
            host.layout().cluster().name(owner));
      }
    }
  }
}
