package io.tidemark.recovery.identity;

import io.tidemark.history.cold.ColdStore;
import io.tidemark.host.ColdStoreException;
import io.tidemark.host.Host;
import io.tidemark.host.Worker;
import io.tidemark.recovery.folder.EndedIdentities;
import io.tidemark.recovery.loss.Fork;
import io.tidemark.wire.MalformedException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Which of a cluster's earlier identities are over on its machines. One that was left in place is,
 * since that takes a current folder, and a rehearsal has none. The parent of a restore is over only
 * by the operator's word in the cold store, for which this watches.
 */
public final class EndedParents {
  private final Host host;
  private final List<Fork> forks;
  private final ColdStore store;
  private final Worker worker;

  private EndedParents(Host host, List<Fork> forks, ColdStore store) {
    this.host = host;
    this.forks = forks;
    this.store = store;
    worker = host.worker("ended-parents", host.loop());
  }

  /** Those that have been left in place since the last restore. */
  public static List<Integer> leftInPlace(List<Fork> forks) {
    return among(forks, any -> false);
  }

  /** Notes each word on this machine, until all parents are over. */
  public static void watch(Host host, List<Fork> forks, ColdStore store) {
    if (forks.stream().anyMatch(Fork::isRestore)) {
      new EndedParents(host, forks, store).look();
    }
  }

  private static List<Integer> among(List<Fork> forks, IntPredicate isDeclared) {
    List<Integer> ended = new ArrayList<>();
    boolean followsChild = true;
    for (int index = forks.size() - 1; index >= 0; index--) {
      Fork fork = forks.get(index);
      followsChild = (followsChild && !fork.isRestore()) || isDeclared.test(fork.parent());
      if (followsChild) {
        ended.add(fork.parent());
      }
    }
    return ended;
  }

  private void look() {
    worker.submit(
        () -> {
          List<Integer> declared = among(forks, this::isDeclared);
          boolean areAll = declared.size() == forks.size();
          // The folder notes these itself, once it is known to be no rehearsal.
          declared.removeAll(leftInPlace(forks));
          return (declared.isEmpty() || EndedIdentities.declare(host.disk(), declared)) && areAll;
        },
        isDone -> {
          if (!isDone) {
            host.loop().schedule(ColdStore.periodMicros(host.layout().settings()), this::look);
          }
        });
  }

  private boolean isDeclared(int identity) {
    try {
      return store.of(identity).heir().isPresent();
    } catch (ColdStoreException | MalformedException askedAgainLater) {
      return false;
    }
  }
}
