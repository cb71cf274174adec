package io.tidemark.bench.local;

import io.tidemark.bench.load.WallClock;
import io.tidemark.bench.meter.UsageMeter;
import io.tidemark.bench.record.FailureKind;
import io.tidemark.bench.record.FailureLog;
import io.tidemark.bench.workload.RunPlan;
import io.tidemark.bench.workload.Workload;
import io.tidemark.bench.workload.WorkloadFault;
import io.tidemark.cli.members.AddLocalMembers;
import io.tidemark.cli.members.MembersClient;
import io.tidemark.cli.members.RemoveMembers;
import io.tidemark.server.local.Folders;
import io.tidemark.server.local.LocalCluster;
import io.tidemark.server.local.LocalFaults;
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
final class WorkloadFaultInjector implements AutoCloseable {
  private static final long READING_LEAD_MICROS = 200 * Micros.MILLI;
  private static final long BETWEEN_TRIES_MICROS = 100 * Micros.MILLI;

  private interface Injection {
    void run() throws IOException, InterruptedException;
  }

  private final LocalCluster local;
  private final LocalFaults faults;
  private final RunPlan plan;
  private final UsageMeter meter;
  private final List<ClockSpec> clocks;

  private final FailureLog failures;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<Future<?>> deeds = new ArrayList<>();
  private final List<WorkloadFault> cuts = new ArrayList<>();
  private final Object changingMembers = new Object();

  WorkloadFaultInjector(
      LocalCluster local,
      RunPlan plan,
      UsageMeter meter,
      List<ClockSpec> clocks,
      FailureLog failures,
      PrintWriter log) {

    this.local = local;
    this.plan = plan;
    this.meter = meter;
    this.clocks = clocks;

    this.failures = failures;
    faults = local.faults();
    for (WorkloadFault fault : plan.workload().faults()) {
      start(fault, () -> announce(fault, log));
      if (fault.ofGateways()) {
        var victims = new GatewayFaults(local.gateways(), fault);
        start(fault, () -> during(fault, victims::begin, victims::end));
      } else if (fault.type() == WorkloadFault.Type.CUT) {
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

  private void start(WorkloadFault fault, Injection injection) {
    deeds.add(
        threads.submit(
            () -> {
              try {
                injection.run();
              } catch (IOException | InterruptedException | RuntimeException e) {
                failures.add(
                    FailureKind.MISHAPS,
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

  private void announce(WorkloadFault fault, PrintWriter log) throws InterruptedException {
    await(fault.at() - READING_LEAD_MICROS);
    if (fault.type().stopsProcess()) {
      meter.read(fault.ofGateways() ? List.of() : fault.victims());
    }
    await(fault.at());
    String victims =
        fault.ofGateways()
            ? fault.victims().size() + " gateways"
            : fault.victims().size() > 4 || fault.type() == WorkloadFault.Type.ADD
                ? fault.victims().size() + " nodes"
                : fault.victims().stream()
                    .map(local.cluster()::name)
                    .collect(Collectors.joining(", "));
    log.printf(
        Locale.ROOT,
        "%5d s %s of %s for %s%n",
        fault.at() / Micros.SECOND,
        fault.type().label(),
        victims,
        Micros.format(fault.endMicros() - fault.at()));
  }

  private void hurt(WorkloadFault fault, int node) throws IOException, InterruptedException {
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
  private void changeMembers(WorkloadFault fault, PrintWriter log)
      throws IOException, InterruptedException {
    await(fault.at());
    synchronized (changingMembers) {
      var client = new MembersClient(local.addresses(), local.token(), local.sslContext());
      if (fault.type() == WorkloadFault.Type.ADD) {
        Workload workload = plan.workload();

        String region =
            fault.region() == Workload.ANY_REGION
                ? null
                : local.cluster().regions().names().get(fault.region());

        new AddLocalMembers(local, client, log)
            .add(fault.victims().size(), region, clocks::get, workload.stoppedNodes());
      } else {
        List<String> names = fault.victims().stream().map(local.cluster()::name).toList();
        new RemoveMembers(client, names, log).remove();
        local.forget(names);
      }
    }
  }

  private void during(WorkloadFault fault, Injection begin, Injection end)
      throws IOException, InterruptedException {
    await(fault.at());
    begin.run();
    await(fault.endMicros());
    end.run();
  }

  private void rollBack(WorkloadFault fault, int node) throws IOException, InterruptedException {
    Path copy = local.dir().resolve("rollback-" + fault.at());
    await(fault.at() - fault.size());
    local.pause(node);
    try {
      Folders.copy(local.dataFolder(node), copy);
    } finally {
      if (!isUnder(WorkloadFault.Type.PAUSE, node)) {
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
  private void tell(WorkloadFault fault, int node, Runnable begin, Runnable end)
      throws IOException, InterruptedException {
    during(
        fault,
        () -> {
          if (!persist(begin, plan.startMicros() + fault.endMicros())
              && !plan.workload().stoppedNodes().contains(node)) {
            throw new SetupException(local.cluster().name(node) + " did not take it");
          }
        },
        () -> {
          if (!persist(end, plan.deadlineMicros())) {
            throw new SetupException(local.cluster().name(node) + " did not end it");
          }
        });
  }

  private static boolean persist(Runnable call, long untilMicros) throws InterruptedException {
    do {
      try {
        call.run();
        return true;
      } catch (SetupException unanswered) {
        WallClock.sleepUntil(WallClock.nowMicros() + BETWEEN_TRIES_MICROS);
      }
    } while (WallClock.nowMicros() < untilMicros);
    return false;
  }

  /** Cuts that overlap in time are joined into one. */
  private void cut(WorkloadFault fault) throws IOException, InterruptedException {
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

  private boolean isUnder(WorkloadFault.Type type, int node) {
    long elapsed = WallClock.nowMicros() - plan.startMicros();
    return plan.workload().faults().stream()
        .anyMatch(
            fault ->
                fault.type() == type
                    && !fault.ofGateways()
                    && fault.victims().contains(node)
                    && fault.at() <= elapsed
                    && elapsed < fault.endMicros());
  }

  private void await(long elapsed) throws InterruptedException {
    WallClock.sleepUntil(plan.startMicros() + elapsed);
  }

  @Override
  public void close() {
    failures.add(
        FailureKind.MISHAPS,
        deeds.stream().filter(deed -> !deed.isDone()).count(),
        () -> "a fault was still being done when the run ended");
    threads.shutdownNow();
  }
}
