package io.tidemark.diagnosis;

import io.tidemark.diagnosis.Incident.Risk;
import io.tidemark.diagnosis.Incident.Step;
import io.tidemark.host.Timing;
import io.tidemark.survey.Symptom.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/** The causes that a node can see for itself. Each is one incident, in the first node's words. */
final class LocalTroubles {
  private static final Step REPAIR_CLOCK =
      new Step(
          "Repair the clock there. Stepping it is safe, and needs no restart. Begin with:",
          "chronyc tracking");

  private final Evidence evidence;
  private final Commands commands;
  private final List<Incident> found = new ArrayList<>();

  LocalTroubles(Evidence evidence, Commands commands) {
    this.evidence = evidence;
    this.commands = commands;
    findConflicts();
    findClocks();
    findMachines();
    findBacklogs();
    findRefills();
  }

  List<Incident> incidents() {
    return found;
  }

  static Step renewal(String name) {
    return new Step(
        "Renew each in the folder that init made, and copy its two files and ca.pem to the node, which needs no restart:",
        Commands.renew(name));
  }

  private void findConflicts() {
    List<Integer> nodes = evidence.with(Kind.CONFLICT);
    if (!nodes.isEmpty()) {
      found.add(
          new Incident(
              "conflict",
              nodes,
              "data folders that don't belong together",
              evidence.quote(nodes.get(0), Kind.CONFLICT),
              Risk.UNKNOWN,
              List.of(new Step("Do as that node says, and keep each folder that you move away."))));
    }
  }

  private void findClocks() {
    findJump();
    add("clock", Kind.CLOCK_WRONG, "untrusted clock, so no events are taken at ", REPAIR_CLOCK);
    // Until all have answered for a while, an unchecked clock only waits for its peers.
    if (evidence.silent().isEmpty()
        && evidence.with(Kind.CLOCK_WRONG).isEmpty()
        && evidence.answering(one -> one.uptimeMicros() < Timing.GIVE_UP_MICROS).isEmpty()) {
      add("clock", Kind.CLOCK_UNCHECKED, "too few clocks agree with those of ", REPAIR_CLOCK);
    }
  }

  /** Nodes whose clocks have stayed refuse events too, and there is nothing to repair on them. */
  private void findJump() {
    List<Integer> refusing = evidence.with(Kind.CLOCKS_JUMPED);
    List<Integer> jumped = evidence.namedBy(Kind.CLOCKS_JUMPED);
    if (!refusing.isEmpty()) {
      found.add(
          new Incident(
              "clocks-jumped",
              jumped,
              "most clocks have jumped, so no events are taken"
                  + (jumped.isEmpty() ? "" : ": those of " + evidence.some(jumped)),
              evidence.symptom(refusing.get(0), Kind.CLOCKS_JUMPED).text(),
              Risk.NONE,
              List.of(
                  new Step("If they are wrong, repair them. Don't restart all nodes meanwhile."),
                  new Step(
                      "Only if they are right now, close the windows that they passed, for good:",
                      commands.tidemark("clock accept")))));
    }
  }

  private void findMachines() {
    add(
        "disk-full",
        Kind.DISK_FULL,
        "full disk: ",
        new Step("Add space there. The node serves again by itself. Delete none of its files."),
        new Step("Or set keep or cold in its cluster file, and restart it."));
    add(
        "disk-hung",
        Kind.DISK_HUNG,
        "hung disk: ",
        new Step("Look at the device, and its free space. The node catches up once it answers."),
        new Step("If it never does, stop the node, and ask again."));
    add(
        "impaired",
        Kind.IMPAIRED,
        "slow or starved: ",
        new Step("Look at that machine's disk, CPU limits and swapping. It returns by itself."));
    add(
        "certificate-expiring",
        Kind.CERTIFICATE_EXPIRING,
        "certificate about to expire: ",
        node -> List.of(renewal(evidence.name(node))));
  }

  private void findBacklogs() {
    add(
        "hold",
        Kind.HOLD,
        "a producer holds finals back at ",
        node ->
            List.of(
                new Step("Ask that producer to move or lift its hold."),
                new Step(
                    "Or lift it yourself. The producer's older events are then refused:",
                    commands.liftHold(node, evidence.symptom(node, Kind.HOLD).subject()))));
    add(
        "overloaded",
        Kind.OVERLOADED,
        "overloaded, so some events are refused at ",
        new Step("Send less, spread producers over more nodes, or use larger machines."));
    add(
        "link-full",
        Kind.LINK_FULL,
        "the network carries too little, so finals may be late, from ",
        new Step("Look at the bandwidth and the lost packets on that path."),
        new Step(
            "If it has room, let TCP's buffers grow at both ends, and restart the nodes in turn:",
            "sysctl -w net.ipv4.tcp_wmem='4096 16384 33554432' net.ipv4.tcp_rmem='4096 131072 33554432'"));
    add(
        "cold-store",
        Kind.COLD_STORE,
        "the cold store fails or lags at ",
        new Step(
            "Repair the store, or the nodes' access to it. Uploads resume by themselves. Until then the disks fill, and reads of what only the store has fail."));
    add(
        "files-unknown",
        Kind.KEYS_AWAITED,
        "it is not known which files were sent, so send is refused at ",
        new Step("Start the node that had the newest backup. The others learn it from that one."),
        new Step(
            "If its disk is lost, this ends within 7 days. Until then use send --again, only for files that were not sent."));
    add(
        "view-failed",
        Kind.VIEW_FAILED,
        "a view has failed, so its alerts may stop, at ",
        new Step("Events, totals and other views go on. Replace that view, or use DROP VIEW."),
        new Step("Report the error, with the node's log."));
    add(
        "view-behind",
        Kind.VIEW_BEHIND,
        "a view is behind, so its alerts may be late, at ",
        new Step(
            "A node computes its views again after a start. See whether the lag shrinks:",
            commands.tidemark("status")),
        new Step("If it grows, give the owners more cores or memory, or use DROP VIEW."));
  }

  /** A stand-in lacks old history too, but the usual holders have that. */
  private void findRefills() {
    List<Integer> nodes =
        evidence.answering(
            one -> one.copies().ready() && !one.copies().whole() && !one.copies().hasItsData());
    if (!evidence.withLostHistory().containsAll(nodes)) {
      found.add(
          new Incident(
              "copying-history",
              nodes,
              "history is being copied to " + evidence.some(nodes),
              "A node is new, was emptied, or has been given other lanes.",
              evidence.silent().isEmpty() && nodes.stream().noneMatch(evidence::hasGapThatNoneFills)
                  ? Risk.FEWER_COPIES
                  : Risk.UNKNOWN,
              List.of(
                  new Step("Wait until every node is whole:", commands.tidemark("members list")))));
    }
  }

  private void add(String code, Kind kind, String problem, Step... steps) {
    add(code, kind, problem, node -> List.of(steps));
  }

  private void add(String code, Kind kind, String problem, IntFunction<List<Step>> steps) {
    List<Integer> nodes = evidence.with(kind);
    if (!nodes.isEmpty()) {
      int first = nodes.get(0);
      found.add(
          new Incident(
              code,
              nodes,
              problem + evidence.some(nodes),
              evidence.quote(first, kind),
              riskOf(kind, nodes),
              steps.apply(first)));
    }
  }

  /** The cold store may have had the only copy of what a node lacks. */
  private Risk riskOf(Kind kind, List<Integer> nodes) {
    return kind == Kind.COLD_STORE
            && evidence.answering(one -> !one.copies().whole()).stream().anyMatch(nodes::contains)
        ? Risk.UNKNOWN
        : Risk.NONE;
  }
}
