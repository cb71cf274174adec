package io.tidemark.bench.local;

import io.tidemark.bench.load.Wall;
import io.tidemark.bench.meter.Meter;
import io.tidemark.bench.record.Failure;
import io.tidemark.bench.record.Verdict;
import io.tidemark.bench.workload.Fault;
import io.tidemark.bench.workload.Plan;
import io.tidemark.bench.workload.Workload;
import io.tidemark.cli.local.Folders;
import io.tidemark.cli.local.LocalCluster;
import io.tidemark.cli.local.LocalFaults;
import io.tidemark.cli.members.LocalAddition;
import io.tidemark.cli.members.MembersClient;
import io.tidemark.cli.members.Removal;
import io.tidemark.server.runtime.ClockSpec;
import io.tidemark.server.runtime.SetupException;
import io.tidemark.time.Micros;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;

/** Does a workload's faults on time. Each victim has a thread, so that none waits for another. */
final class Saboteur implements AutoCloseable {
  private static final long READING_LEAD = 200 * Micros.MILLI;
  private static final long BETWEEN_TRIES = 100 * Micros.MILLI;

  private interface Deed {
    void run() throws IOException, InterruptedException;
  }

  private final LocalCluster local;
  private final LocalFaults faults;
  private final Plan plan;
  private final Meter meter;
  private final List<ClockSpec> clocks;

  private final Verdict verdict;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<Future<?>> deeds = new ArrayList<>();
  private final List<Fault> cuts = new ArrayList<>();
  private final Object changingMembers = new Object();

  Saboteur(
      LocalCluster local,
      Plan plan,
      Meter meter,
      List<ClockSpec> clocks,
      Verdict verdict,
      PrintWriter log) {

    this.local = local;
    this.plan = plan;
    this.meter = meter;
    this.clocks = clocks;

    this.verdict = verdict;
    faults = local.faults();
    for (Fault fault : plan.workload().faults()) {
      start(fault, () -> announce(fault, log));
      if (fault.type() == Fault.Type.CUT) {
        start(fault, () -> cut(fault));
      } else if (fault.type().changesMembers()) {
        start(fault, () -> changeMembers(fault, log));
      } else {
        fault.victims().forEach(node -> start(fault, () -> hurt(fault, node)));
      }
    }
  }

  boolean isDone() {
    return deeds.stream().allMatch(Future::isDone);
  }

  private void start(Fault fault, Deed deed) {
    deeds.add(
        threads.submit(
            () -> {
              try {
                deed.run();
              } catch (IOException | InterruptedException | RuntimeException e) {
                verdict.add(
                    Failure.MISHAPS,
                    1,
                    () ->
                        "the "
                            + fault.type().label()
                            + " at "
                            + Micros.format(fault.at())
                            + " failed: "
                            + e);
              }
            }));
  }

  private void announce(Fault fault, PrintWriter log) throws InterruptedException {
    await(fault.at() - READING_LEAD);
    if (fault.type().stopsProcess()) {
      meter.read(fault.victims());
    }
    await(fault.at());
    String victims =
        fault.victims().size() > 4 || fault.type() == Fault.Type.ADD
            ? fault.victims().size() + " nodes"
            : fault.victims().stream().map(local.cluster()::name).collect(Collectors.joining(", "));
    log.printf(
        Locale.ROOT,
        "%5d s %s of %s for %s%n",
        fault.at() / Micros.SECOND,
        fault.type().label(),
        victims,
        Micros.format(fault.end() - fault.at()));
  }

  private void hurt(Fault fault, int node) throws IOException, InterruptedException {
    long ms = fault.size() / Micros.MILLI;
    Runnable resetClock = () -> faults.resetClock(node);
    switch (fault.type()) {
      case KILL -> during(fault, () -> local.kill(node), () -> restart(node));
      case RESTART -> during(fault, () -> local.terminate(node), () -> restart(node));
      case PAUSE -> during(fault, () -> local.pause(node), () -> local.resume(node));
      case WIPE -> during(fault, () -> local.wipe(node), () -> restart(node));
      case ROLLBACK -> rollBack(fault, node);
      case SLOW -> tell(fault, node, () -> faults.slow(node, ms), () -> faults.slow(node, 0));
      case CLOCK_JUMP -> tell(fault, node, () -> faults.jumpClock(node, ms), resetClock);
      case CLOCK_DRIFT ->
          tell(fault, node, () -> faults.driftClock(node, fault.size()), resetClock);
      case CLOCK_FREEZE -> tell(fault, node, () -> faults.freezeClock(node), resetClock);
      case CLOCK_WIDEN -> tell(fault, node, () -> faults.widenClock(node, ms), resetClock);
      case CUT, ADD, REMOVE ->
          throw new IllegalStateException(fault.type() + " is not done node by node.");
    }
  }

  /** One change at a time, since a later one may remove what an earlier one adds. */
  private void changeMembers(Fault fault, PrintWriter log)
      throws IOException, InterruptedException {
    await(fault.at());
    synchronized (changingMembers) {
      var client = new MembersClient(local.addresses(), local.token(), local.sslContext());
      if (fault.type() == Fault.Type.ADD) {
        Workload workload = plan.workload();

        String region =
            fault.region() == Workload.ANY_REGION
                ? null
                : local.cluster().regions().names().get(fault.region());

        new LocalAddition(local, client, log)
            .add(fault.victims().size(), region, clocks::get, workload.stoppedNodes());
      } else {
        List<String> names = fault.victims().stream().map(local.cluster()::name).toList();
        new Removal(client, names, log).remove();
        local.forget(names);
      }
    }
  }

  private void during(Fault fault, Deed begin, Deed end) throws IOException, InterruptedException {
    await(fault.at());
    begin.run();
    await(fault.end());
    end.run();
  }

  private void rollBack(Fault fault, int node) throws IOException, InterruptedException {
    Path copy = local.dir().resolve("rollback-" + fault.at());
    await(fault.at() - fault.size());
    local.pause(node);
    try {
      Folders.copy(local.dataFolder(node), copy);
    } finally {
      if (!isUnder(Fault.Type.PAUSE, node)) {
        local.resume(node);
      }
    }
    during(
        fault,
        () -> {
          local.wipe(node);
          Files.move(copy, local.dataFolder(node));
        },
        () -> restart(node));
  }

  /** Faults that the node does to itself. Another fault may have it stopped just then. */
  private void tell(Fault fault, int node, Runnable begin, Runnable end)
      throws IOException, InterruptedException {
    during(
        fault,
        () -> {
          if (!persist(begin, plan.start() + fault.end())
              && !plan.workload().stoppedNodes().contains(node)) {
            throw new SetupException(local.cluster().name(node) + " did not take it");
          }
        },
        () -> {
          if (!persist(end, plan.deadline())) {
            throw new SetupException(local.cluster().name(node) + " did not end it");
          }
        });
  }

  private static boolean persist(Runnable call, long until) throws InterruptedException {
    do {
      try {
        call.run();
        return true;
      } catch (SetupException unanswered) {
        Wall.sleepUntil(Wall.now() + BETWEEN_TRIES);
      }
    } while (Wall.now() < until);
    return false;
  }

  /** Cuts that overlap in time are joined into one. */
  private void cut(Fault fault) throws IOException, InterruptedException {
    during(
        fault, () -> changeCuts(() -> cuts.add(fault)), () -> changeCuts(() -> cuts.remove(fault)));
  }

  private synchronized void changeCuts(Runnable change) {
    change.run();
    faults.cut(cuts.stream().flatMap(cut -> cut.victims().stream()).collect(Collectors.toSet()));
  }

  private void restart(int node) {

    local.startNode(node);
  }

  private boolean isUnder(Fault.Type type, int node) {
    long elapsed = Wall.now() - plan.start();
    return plan.workload().faults().stream()
        .anyMatch(
            fault ->
                fault.type() == type
                    && fault.victims().contains(node)
                    && fault.at() <= elapsed
                    && elapsed < fault.end());
  }

  private void await(long elapsed) throws InterruptedException {
    Wall.sleepUntil(plan.start() + elapsed);
  }

  @Override
  public void close() {
    verdict.add(
        Failure.MISHAPS,
        deeds.stream().filter(deed -> !deed.isDone()).count(),
        () -> "a fault was still being done when the run ended");
    threads.shutdownNow();
  }
}
