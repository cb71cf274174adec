package io.tidemark.node;

import io.tidemark.cluster.ChangeOutcome;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.Schema;
import io.tidemark.event.EventBatch;
import io.tidemark.event.Receipt;
import io.tidemark.event.Receipts;
import io.tidemark.gateway.ConnectedGateways;
import io.tidemark.history.HistoryRequest;
import io.tidemark.history.HistoryService;
import io.tidemark.liveview.ViewOwner;
import io.tidemark.query.QuerySender;
import io.tidemark.recovery.identity.FoundOutcome;
import io.tidemark.recovery.identity.NamedStore;
import io.tidemark.recovery.loss.DiskLoss;
import io.tidemark.survey.PeerStatus;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** What a node offers its clients. Call it on the node's loop; it calls back there too. */
public interface NodeService {
  /**
   * Judges, stamps and saves a run of events as {@link EventWriter} writes them. Always calls back.
   *
   * @return how many of the events have receipts of their own, which take memory until then
   * @throws MalformedException if the bytes are no such run, or too long a one; nothing is saved
   */
  int submit(EventBatch events, Consumer<Receipts> done);

  /** Where gateways connect. */
  ConnectedGateways gateways();

  /**
   * Places or moves a hold, in the name of a token. Returns null, or why not. It is not saved yet.
   */
  Receipt.@Nullable Refused hold(String name, long fromMicros, String token);

  /**
   * The same for a client, who is answered only once a restart would not take the hold away. A move
   * forward needs no wait for that.
   */
  void holdDurably(
      String name, long fromMicros, String token, Consumer<Optional<Receipt.Refused>> done);

  /** This node's own frontier: the furthest back that a hold can be placed now. */
  long promisedMicros();

  /** When the cluster first started, or {@code Micros.NEVER} while this node does not know. */
  long startMicros();

  /** A time that has surely passed. Empty while this node knows none. */
  OptionalLong readClock();

  /**
   * Beyond this time a stamp is in the future. Empty while this node's clock is not trusted. It
   * never steps back while the node runs, since a sender may still act on an earlier answer.
   */
  OptionalLong readLatest();

  /** From when on that hold still lets events in. Empty if this node has no such hold. */
  OptionalLong findHold(String name);

  List<String> listHolds(String prefix);

  /** Returns whether there was such a hold. */
  boolean liftHold(String name, String token);

  /** Asks another member to move on those of the holds that it has. The request may be lost. */
  void advanceHolds(int node, List<String> names, long fromMicros, String token);

  /**
   * Saves a change to the cluster in this node's lane, and calls back when all nodes must judge it
   * alike, or after some seconds if finals are stalled.
   */
  void propose(MemberChange change, Consumer<ChangeOutcome> done);

  /**
   * Says whether that schema has all statements that have been answered. False if this node can't
   * tell within a second, as when it is cut off.
   */
  void confirmNewest(Schema schema, Consumer<Boolean> done);

  /**
   * Gives true once this node's layout has every change that was saved before the call, and will be
   * accepted. It gives false if that takes seconds, as in a stall.
   */
  void confirmNonePending(Consumer<Boolean> done);

  /** Gives every use of an operation's key. That needs news from every lane, but no finals. */
  void readKey(MemberChange.Operation operation, String key, Consumer<KeyOutcome> done);

  /** Saves the use, and then reads its key. So of two uses, at least one is told of the other. */
  void useKey(MemberChange.KeyUse use, Consumer<KeyOutcome> done);

  /**
   * Calls back once no node would confirm an older schema than this one's, which takes a few
   * seconds, and views that begin at {@code beginMicros} have begun. It gives false if it can not
   * make sure of that, as when a cut has just stalled finals.
   */
  void awaitInForce(long beginMicros, Consumer<Boolean> done);

  /**
   * Takes the operator's word that most clocks were right to jump.
   *
   * @return how far ahead they had jumped, in microseconds, or 0 if this node sees no jump
   */
  long acceptClockJump();

  /** Founds a cluster, if every member waits for that and one of them shows this code. */
  void found(String code, Consumer<FoundOutcome> done);

  /**
   * As {@link #found}, but the nodes become that cluster of the cold store. All their lanes then
   * wait for an accepted loss.
   */
  void foundAgain(String code, NamedStore stored, Consumer<FoundOutcome> done);

  /** Reaches any node's owner, this one's included. */
  QuerySender querySender();

  /** The same, for the clients of one token. Owners take turns between tokens. */
  QuerySender querySender(String token);

  NodeStatus status();

  ViewOwner.Load viewLoad();

  /** Why clients must not go by this node's history just now, if so. */
  Optional<String> doubtAboutHistory();

  HistorySummary summarizeHistory(IntFunction<String> addressOf);

  void serveHistory(HistoryRequest request, HistoryService.Asker asker);

  /** Has this node upload now what the cold store lacks, if there is one. */
  void hurryUploads();

  /**
   * Takes the operator's word that this node's data folder was only moved.
   *
   * @param done is given the reason if that is refused, and else nothing once it is durable
   */
  void adopt(String code, Consumer<Optional<String>> done);

  /**
   * Surveys the nodes to see what the loss of some disks would cost, and then acts on the
   * operator's word if that {@linkplain DiskLoss#allows allows} it. Call it on every node that
   * answers.
   */
  void considerGone(
      Set<Integer> nodes,
      DiskLoss.Declaration word,
      DiskLoss.Telling telling,
      Consumer<DiskLoss> done);

  default void considerGone(
      Set<Integer> nodes, DiskLoss.Declaration word, boolean repeated, Consumer<DiskLoss> done) {
    considerGone(nodes, word, new DiskLoss.Telling(repeated, 0, Set.of()), done);
  }

  /** Marks those nodes as gone, with no survey of what that costs. It gives no event up. */
  void declareGone(Set<Integer> nodes);

  /**
   * Why a subscriber that has waited so long for a window's finals should go to another node. Null
   * if no other would do better, as when the window is still open or the whole cluster is stalled.
   */
  @Nullable String whyBehind(long window, long waitedMicros);

  /**
   * Asks every node how it is, along the grid. Those that don't answer in about a second are left
   * out.
   */
  void survey(Consumer<List<PeerStatus>> done);

  /** The cluster's present identity, or {@link io.tidemark.host.SavedIdentity#NONE}. */
  int identity();
}
