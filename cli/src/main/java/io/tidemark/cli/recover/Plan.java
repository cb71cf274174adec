package io.tidemark.cli.recover;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;

/**
 * One way to go on. Making it changes nothing.
 *
 * @param options those that its command needs besides the cluster's, ready for a shell
 * @param action carries it out, and gives the outcome. It fails by {@code SetupException}
 */
public record Plan(
    PlanKind kind, List<String> nodes, String options, Cost cost, Supplier<ObjectNode> action) {
  /**
   * What a plan costs.
   *
   * @param basis the facts from which that follows. Carrying the plan out changes them
   */
  public record Cost(String text, boolean losesEvents, List<String> basis) {}

  /**
   * Shows that the operator has seen this plan, for these nodes, at this cost. It is no secret:
   * rights come from tokens.
   */
  public String code() {
    String all = List.of(kind.word(), nodes, options, cost.losesEvents(), cost.basis()).toString();
    String digits = UUID.nameUUIDFromBytes(all.getBytes(StandardCharsets.UTF_8)).toString();
    return digits.substring(0, 4) + "-" + digits.substring(4, 8);
  }
}
