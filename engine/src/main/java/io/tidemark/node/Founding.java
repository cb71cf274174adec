package io.tidemark.node;

import io.tidemark.host.Disk;
import io.tidemark.host.Host;
import io.tidemark.host.MessageTopic;
import io.tidemark.host.Network;
import io.tidemark.host.Timing;
import io.tidemark.host.Worker;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A random number that tells this cluster from another that was started with the same file. Every
 * message ends with the sender's, and two nodes whose numbers differ take nothing from each other.
 * A node that has none hears everyone, and takes the first that a member shows.
 *
 * <p>The first member draws it once all members have said that they have no offer. Each saves the
 * first offer that it gets, and never another. The number is agreed when all have saved the same.
 * So a second one is agreed only if all members that it knows of have lost their disks. No clock
 * has a say, and nothing waits for the agreement.
 *
 * <p>Both are saved as the names of empty files, so that damage can't change them.
 */
public final class Founding {
  public static final int TRAILER_BYTES = Integer.BYTES;

  private static final Logger LOG = LoggerFactory.getLogger(Founding.class);
  private static final int NONE = 0;
  private static final String FOLDER = "founding";
  private static final String OFFERED = "offered-";
  private static final String AGREED = "agreed-";

  private final Host host;
  private final Worker worker;

  /** The offer that each member has said that it has saved. */
  private final Map<Integer, Integer> answers = new HashMap<>();

  /** The nodes whose last message had another number. */
  private final SortedSet<Integer> strangers = new TreeSet<>();

  private int offer;
  private boolean savingOffer;
  private int agreed;

  /** Blocks while it reads the disk. */
  Founding(Host host) throws IOException {
    this.host = host;
    worker = host.worker("founding", host.loop());
    List<String> names = host.disk().list(FOLDER);
    offer = numberIn(names, OFFERED);
    agreed = numberIn(names, AGREED);
  }

  /** If one cluster's folder was copied over another's, the sum is the number of neither. */
  private static int numberIn(List<String> names, String prefix) {
    return names.stream()
        .filter(name -> name.matches(prefix + "[0-9a-f]{1,8}"))
        .mapToInt(name -> Integer.parseUnsignedInt(name.substring(prefix.length()), 16))
        .sum();
  }

  void start() {
    host.loop().every(host.layout().settings().paced(Timing.RETRY_MICROS), this::ask);
  }

  /** The network through which all parts of the node must send. */
  Network network() {
    Network real = host.network();
    return new Network() {
      @Override
      public void send(int to, byte[] message, int payloadBytes) {
        real.send(to, withTrailer(message), payloadBytes);
      }

      @Override
      public long backlogBytes(int to) {
        return real.backlogBytes(to);
      }

      @Override
      public long detourMicros(int to) {
        return real.detourMicros(to);
      }
    };
  }

  byte[] withTrailer(byte[] message) {
    byte[] longer = Arrays.copyOf(message, message.length + TRAILER_BYTES);
    ByteBuffer.wrap(longer).putInt(message.length, agreed);
    return longer;
  }

  /** Returns false if the message is from another cluster, and must be dropped. */
  boolean admits(int from, byte[] message) {
    if (message.length <= TRAILER_BYTES) {
      throw new MalformedException("The message is too short.");
    }
    int theirs = ByteBuffer.wrap(message).getInt(message.length - TRAILER_BYTES);
    if (agreed == NONE && theirs != NONE && host.layout().isMember(from)) {
      agreeOn(theirs);
    }
    if (theirs == agreed || theirs == NONE || agreed == NONE) {
      if (!strangers.isEmpty()) {
        strangers.remove(from);
      }
      return true;
    }
    if (host.layout().isMember(from) && strangers.add(from)) {
      LOG.error("{}", describe(from));
    }
    return false;
  }

  /** Names a member that has another cluster's folder, in words for an operator. */
  Optional<String> conflict() {
    return strangers.stream().filter(host.layout()::isMember).findFirst().map(this::describe);
  }

  private String describe(int stranger) {
    return "The data folders of this node and of %s are from two clusters with the same id, so they ignore each other. Stop the node whose folder is from the cluster that was given up, move that folder away, and start it empty."
        .formatted(host.layout().cluster().name(stranger));
  }

  void receive(int from, WireReader in) {
    boolean isAnswer = in.bool();
    int theirs = in.int32();
    if (theirs != NONE) {
      takeOffer(theirs);
    }
    if (isAnswer) {
      answers.put(from, theirs);
      review();
    } else {
      send(from, true);
    }
  }

  private void ask() {
    if (agreed == NONE && !savingOffer && host.layout().members()[0] == host.self()) {
      awaited().forEach(node -> send(node, false));
      review();
    }
  }

  private void review() {
    if (agreed != NONE || savingOffer || awaited().findAny().isPresent()) {
      return;
    }
    if (offer == NONE) {
      takeOffer(host.random().nextInt() | 1);
    } else {
      agreeOn(offer);
    }
  }

  private IntStream awaited() {
    return IntStream.of(host.layout().members())
        .filter(node -> node != host.self() && !Integer.valueOf(offer).equals(answers.get(node)));
  }

  private void takeOffer(int number) {
    if (agreed == NONE && offer == NONE && !savingOffer) {
      savingOffer = true;
      save(
          OFFERED,
          number,
          () -> {
            savingOffer = false;
            offer = number;
            ask();
          });
    }
  }

  private void agreeOn(int number) {
    agreed = number;
    save(AGREED, number, () -> {});
  }

  private void save(String prefix, int number, Runnable done) {
    Disk disk = host.disk();
    worker.submit(
        () -> {
          disk.open(FOLDER + "/" + prefix + Integer.toHexString(number)).close();
          return null;
        },
        unused -> done.run());
  }

  private void send(int to, boolean isAnswer) {
    network().send(to, MessageTopic.FOUNDING.message().bool(isAnswer).int32(offer));
  }
}
