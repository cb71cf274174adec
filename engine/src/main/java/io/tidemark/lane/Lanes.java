package io.tidemark.lane;

import io.tidemark.host.MessageTopic;
import io.tidemark.wire.WireReader;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** All the lane copies that a node holds. */
public interface Lanes {
  /** The lanes that need this node: those in which it votes, or ought to. They come and go. */
  List<Lane> all();

  /** The copy of that lane, or null if this node has never had to do with it. */
  Lane get(int lane);

  /** Calls the listener with every copy that is open now, and each that is opened later. */
  void onOpen(Consumer<Lane> listener);

  /**
   * Takes an operator's word that those nodes' disks are lost, for the lanes that this node holds.
   * It may be repeated. A node that is running and is heard is judged by the disk that it has now.
   *
   * @return the names of the lanes that have lost a majority. If there are any and the loss is not
   *     accepted, nothing has changed
   */
  List<String> declareGone(Set<Integer> nodes, boolean acceptLoss);

  /** What {@link #declareGone} would return. It declares nothing. */
  List<String> atRiskWithout(Set<Integer> nodes);

  /**
   * Messages that name the newest incarnations of a node that are known here. A process of that
   * node which gets them stops if it has been replaced, and goes on if it has not.
   */
  List<byte[]> incarnationNotices(int node);

  /** Passes on every lane that this node leads. Calls back when others lead, or after 3 s. */
  void handOver(Runnable done);

  /** Takes a message of topic {@code LANE} or {@code LANE_TAIL}. */
  void receive(MessageTopic topic, int from, WireReader message);

  /** Takes the hint that a node has probably died, so that its lanes are taken over at once. */
  void connectionLost(int peer);

  /** True while there is too little room to take in events. Frontiers go on in what is left. */
  boolean diskFull();

  /** The entries that this node should have and does not, in words; empty if there are none. */
  List<String> missingHistory();

  /**
   * Says so, in words, until this node has learnt and saved who holds every lane. It does that
   * after each start, and is not whole before.
   */
  Optional<String> missingMemberships();

  /** What keeps lanes from going on after an operator has accepted a loss, in words. */
  List<String> blockersToForcing();

  /** True while too much waits in memory for this node's own disk, even if others have saved it. */
  boolean diskBackedUp();

  /** Frees, when it suits, entries whose reach and frontier are both before {@code timeMicros}. */
  void removeBefore(long timeMicros);
}
