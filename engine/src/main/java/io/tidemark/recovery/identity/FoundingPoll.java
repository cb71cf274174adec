package io.tidemark.recovery.identity;

import io.tidemark.cluster.ColdSettings;
import io.tidemark.history.cold.ColdStore;
import io.tidemark.history.cold.DescriptionChooser;
import io.tidemark.history.cold.StoreProgress;
import io.tidemark.host.Host;
import io.tidemark.host.MessageTopic;
import io.tidemark.host.OneTimeCode;
import io.tidemark.host.SavedIdentity;
import io.tidemark.host.Timing;
import io.tidemark.recovery.identity.FoundOutcome.Kind;
import io.tidemark.wire.MalformedException;
import io.tidemark.wire.WireReader;
import io.tidemark.wire.WireWriter;
import java.util.BitSet;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Founds a cluster at an operator's word. The node that gets the word draws an identity, and offers
 * it to every member. If all reply that they wait for one, and one of them drew the operator's
 * code, it saves the identity. That one write founds the cluster, and the others join as any empty
 * node does. So a poll that ends sooner leaves nothing behind.
 *
 * <p>Two polls at once can't both succeed. Each needs the consent of the other's node, and a node
 * gives its own poll up before it consents. It does so for a node with a lower number.
 *
 * <p>A poll for the identity in a cold store goes on without members that stay silent. It begins no
 * lane, so its nodes are only empty members of that cluster. The record of their loss then needs
 * each other member, or an operator's word that it is gone.
 */
public final class FoundingPoll {
  private static final Logger LOG = LoggerFactory.getLogger(FoundingPoll.class);
  private static final int MAX_NAMES = 3;
  private static final FoundOutcome ANOTHER_RUNS =
      new FoundOutcome(Kind.TRY_AGAIN, "Another 'tidemark found' is under way.");

  private enum Reply {
    WAITS,
    WAITS_AND_DREW_THE_CODE,
    POLLS_TOO,
    FOUNDED
  }

  private static final class NotRestorableException extends Exception {
    private static final long serialVersionUID = 1;

    NotRestorableException(String why) {
      super(why);
    }
  }

  private static final class Poll {
    final int offer;

    /** The offer, or that of a cluster in the cold store. No node expects such a one. */
    final int identity;

    final String code;
    final Consumer<FoundOutcome> done;
    final BitSet silent = new BitSet();
    boolean codeIsGood;
    boolean anyHasEntries;

    Poll(int offer, int identity, String code, Consumer<FoundOutcome> done) {
      this.identity = identity;
      this.offer = offer;
      this.code = code;
      this.done = done;
    }
  }

  private final Host host;
  private final ClusterIdentity identity;
  private final OneTimeCode code;
  private final boolean hasEntries;
  private @Nullable Poll running;

  /**
   * @param hasEntries whether this folder has entries of some lane. In format 8, a cluster could
   *     save those without an identity. It is founded already, so its first member draws one
   *     unasked, unless its folder is a copy
   */
  public FoundingPoll(Host host, ClusterIdentity identity, boolean hasEntries, boolean isCopy) {
    this.host = host;
    this.identity = identity;
    this.hasEntries = hasEntries;
    code = new OneTimeCode(host);
    whyWaiting().ifPresent(why -> LOG.warn("{}: {}", name(host.self()), why));
    if (hasEntries && !isCopy && host.layout().members()[0] == host.self()) {
      drawMissingIdentity();
    }
  }

  /** The code that {@link #found} needs, while this node waits for that. */
  public Optional<String> code() {
    return identity.knownMember().isPresent() ? Optional.empty() : Optional.of(code.text());
  }

  /** In words for an operator. Empty once this node belongs to a cluster. */
  public Optional<String> whyWaiting() {
    if (code().isEmpty()) {
      return identity.whyNotJoined();
    }
    return Optional.of(
        "Its data folder belongs to no cluster, so it waits to join one, or for one to be founded. If it has had data, check that its disk is mounted. For a new cluster, start every node, and run once: "
            + code.command("found"));
  }

  public void found(String given, Consumer<FoundOutcome> done) {
    poll(given, OptionalInt.empty(), done);
  }

  /** As {@link NodeService#foundAgain}. It may be repeated. */
  public void foundAgain(String given, NamedStore named, Consumer<FoundOutcome> done) {
    host.worker("cold-description", host.loop())
        .<Runnable>attempt(
            () -> {
              try {
                int stored = foundingIdentityOf(named);
                return () -> foundAs(stored, given, done);
              } catch (MalformedException | NotRestorableException objection) {
                return () ->
                    done.accept(
                        new FoundOutcome(
                            Kind.NOT_RESTORABLE, objection.getMessage() + " Nothing was changed."));
              }
            },
            Runnable::run,
            failure ->
                done.accept(
                    new FoundOutcome(Kind.TRY_AGAIN, String.valueOf(failure.getMessage()))));
  }

  private void foundAs(int stored, String given, Consumer<FoundOutcome> done) {
    if (identity.number() == stored) {
      done.accept(founded(stored));
    } else {
      poll(given, OptionalInt.of(stored), done);
    }
  }

  /** It blocks. The records of a loss take the nodes from there to the identity that is named. */
  private int foundingIdentityOf(NamedStore named) throws NotRestorableException {
    String self = name(host.self());
    ColdSettings own = host.layout().settings().cold();
    if (named.url().isPresent() && own.url().isPresent() && !named.url().equals(own.url())) {
      throw new NotRestorableException(
          "%s has cold set to %s, and would restore from there, but the command names another store. Give the URL as it stands in that setting, or correct the setting and restart the nodes."
              .formatted(self, own.text()));
    }
    Optional<ColdStore> store =
        host.coldStore().map(objects -> ClusterDescription.storeOf(objects, named.identity()));
    Optional<ClusterDescription> described =
        store.flatMap(cold -> new DescriptionChooser(cold).any(ClusterDescription::read));
    if (described.isEmpty()) {
      throw new NotRestorableException(
          "%s finds no cluster %08x in its cold store. Set cold to that store's URL, and restart the nodes."
              .formatted(self, named.identity()));
    } else if (!StoreProgress.of(store.orElseThrow()).includes(named.marks())) {
      throw new NotRestorableException(
          "%s finds less history in its cold store than the command does, so it has an older copy. Mend its mount or its setting cold, and restart the nodes."
              .formatted(self));
    }
    Optional<String> objection = described.get().objectionTo(host.layout().founding());
    if (objection.isPresent()) {
      throw new NotRestorableException(objection.get());
    }
    return described.get().losses().foundingIdentity(named.identity());
  }

  private void poll(String given, OptionalInt stored, Consumer<FoundOutcome> done) {
    Optional<String> member = identity.knownMember();
    if (member.isPresent() || running != null) {
      done.accept(member.map(FoundOutcome::alreadyFounded).orElse(ANOTHER_RUNS));
      return;
    }
    if (stored.isEmpty() && host.layout().version() > 0) {
      done.accept(
          new FoundOutcome(
              Kind.ALREADY_FOUNDED,
              "These nodes know of changes to a cluster that is founded already. If all its disks are lost, see 'tidemark recover --help'. Nothing was changed."));
      return;
    }
    int offer = SavedIdentity.draw(host.random());
    Poll poll = new Poll(offer, stored.orElse(offer), given, done);
    running = poll;
    poll.anyHasEntries = hasEntries;
    IntStream.of(host.layout().members()).forEach(poll.silent::set);
    take(poll, host.self(), consent(poll.offer, given));
    offer(poll, host.loop().nowMicros() + Timing.EXPIRY_MICROS);
  }

  public void receive(int from, WireReader in) {
    boolean isReply = in.bool();
    int offer = in.int32();
    if (!isReply) {
      Reply reply = replyTo(from, offer, in.string());
      host.network().send(from, message(true, offer).bool(hasEntries).varint(reply.ordinal()));
    } else if (running != null && running.offer == offer) {
      running.anyHasEntries |= in.bool();
      take(running, from, Reply.values()[in.below(Reply.values().length)]);
    }
  }

  private void drawMissingIdentity() {
    found(
        code.text(),
        outcome -> {
          if (outcome.kind() == Kind.TRY_AGAIN) {
            host.loop().schedule(Timing.RETRY_MICROS, this::drawMissingIdentity);
          }
        });
  }

  private void offer(Poll poll, long untilMicros) {
    if (running != poll) {
      return;
    }
    if (host.loop().nowMicros() >= untilMicros) {
      if (poll.identity == poll.offer) {
        end(poll, noAnswerFrom(poll.silent));
      } else {
        decide(poll);
      }
      return;
    }
    poll.silent.stream()
        .forEach(node -> host.network().send(node, message(false, poll.offer).string(poll.code)));
    host.loop().schedule(Timing.RETRY_MICROS, () -> offer(poll, untilMicros));
  }

  private Reply replyTo(int from, int offer, String given) {
    if (identity.knownMember().isPresent()) {
      return Reply.FOUNDED;
    }
    if (running != null) {
      if (host.self() < from) {
        return Reply.POLLS_TOO;
      }
      end(running, ANOTHER_RUNS);
    }
    return consent(offer, given);
  }

  private Reply consent(int offer, String given) {
    identity.expect(offer);
    return code.matches(given) ? Reply.WAITS_AND_DREW_THE_CODE : Reply.WAITS;
  }

  private void take(Poll poll, int from, Reply reply) {
    switch (reply) {
      case FOUNDED -> end(poll, FoundOutcome.alreadyFounded(name(from)));
      case POLLS_TOO -> end(poll, ANOTHER_RUNS);
      case WAITS, WAITS_AND_DREW_THE_CODE -> {
        poll.codeIsGood |= reply == Reply.WAITS_AND_DREW_THE_CODE;
        poll.silent.clear(from);
        if (poll.silent.isEmpty()) {
          decide(poll);
        }
      }
    }
  }

  private void decide(Poll poll) {
    Optional<String> member = identity.knownMember();
    if (member.isPresent()) {
      end(poll, FoundOutcome.alreadyFounded(member.get()));
    } else if (!poll.codeIsGood) {
      end(
          poll,
          new FoundOutcome(
              Kind.WRONG_CODE,
              "No waiting node shows that code. A node draws a new one at each start, and shows it in its log, its status and /readyz. Nothing was changed."));
    } else {
      running = null;
      identity.found(
          poll.identity, !poll.anyHasEntries, () -> poll.done.accept(founded(poll.identity)));
    }
  }

  private static FoundOutcome founded(int number) {
    return new FoundOutcome(
        Kind.FOUNDED, "Founded a cluster with the identity %x.".formatted(number));
  }

  private void end(Poll poll, FoundOutcome outcome) {
    running = null;
    poll.done.accept(outcome);
  }

  private FoundOutcome noAnswerFrom(BitSet nodes) {
    return new FoundOutcome(
        Kind.TRY_AGAIN,
        "Every node must run, since any of them may have a cluster's data. No answer came from %s%s. Nothing was changed."
            .formatted(
                nodes.stream()
                    .limit(MAX_NAMES)
                    .mapToObj(this::name)
                    .collect(Collectors.joining(", ")),
                nodes.cardinality() > MAX_NAMES ? " and others" : ""));
  }

  private static WireWriter message(boolean isReply, int offer) {
    return MessageTopic.FOUNDING.message().bool(isReply).int32(offer);
  }

  private String name(int node) {
    return host.layout().cluster().name(node);
  }
}
