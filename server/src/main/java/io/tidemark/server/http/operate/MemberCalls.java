package io.tidemark.server.http.operate;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tidemark.cluster.Layout;
import io.tidemark.cluster.Member;
import io.tidemark.cluster.MemberChange;
import io.tidemark.cluster.MemberState;
import io.tidemark.cluster.Survival;
import io.tidemark.history.Range;
import io.tidemark.recovery.loss.DiskLoss;
import io.tidemark.recovery.loss.LostEntries;
import io.tidemark.server.http.call.EngineGateway;
import io.tidemark.server.http.call.HttpCall;
import io.tidemark.server.http.call.HttpReply;
import io.tidemark.server.http.call.Json;
import io.tidemark.server.http.call.JsonExecutor;
import io.tidemark.server.http.call.Problem;
import io.tidemark.server.runtime.HostPort;
import io.tidemark.server.runtime.NodeAddresses;
import io.tidemark.server.runtime.NodeContext;
import io.tidemark.time.Micros;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Lists, adds and removes nodes, and changes where copies go. Such a call returns once the change
 * is agreed, while the work that follows goes on. Repeating a call is always safe, at any node.
 */
public final class MemberCalls {
  private static final String JOIN_EXAMPLE =
      "{\"nodes\": [{\"name\": \"tokyo-1\", \"region\": \"tokyo\", \"peer\": \"10.0.0.7:7401\", \"client\": \"10.0.0.7:7400\"}]}";
  private static final String NAMES_EXAMPLE = "{\"nodes\": [\"tokyo-1\"]}";
  private static final String SETTINGS_EXAMPLE = "{\"settings\": {\"survive\": \"two-nodes\"}}";

  private final NodeContext node;
  private final EngineGateway engine;
  private final ChangeProposals proposals;

  public MemberCalls(NodeContext node, EngineGateway engine) {
    this.node = node;
    this.engine = engine;
    proposals = new ChangeProposals(engine);
  }

  public CompletableFuture<HttpReply> list(HttpCall call) {
    Set<Integer> reached =
        call.all("reached").stream()
            .map(engine.layout().cluster()::numberOf)
            .collect(Collectors.toSet());
    return engine
        .survey()
        .thenApplyAsync(
            seen -> HttpReply.json(new MembersReport(node, seen).toJson(reached)),
            JsonExecutor.POOL);
  }

  public CompletableFuture<HttpReply> add(HttpCall call) {
    JsonNode body = bodyOf(call, JOIN_EXAMPLE, "dry_run");
    List<MemberChange.Joiner> wanted = body.get("nodes").valueStream().map(this::joinerOf).toList();
    return change(
        body,
        layout -> {
          List<MemberChange.Joiner> left =
              wanted.stream().filter(one -> !hasJoined(layout, one)).toList();
          requireFreeAddresses(layout, left);
          return left.isEmpty() ? Optional.empty() : Optional.of(new MemberChange.Join(left));
        });
  }

  public CompletableFuture<HttpReply> remove(HttpCall call) {
    JsonNode body = bodyOf(call, NAMES_EXAMPLE, "dry_run");
    Set<Integer> wanted = numbersIn(body.get("nodes"));
    return change(
        body,
        layout -> {
          List<Integer> left =
              wanted.stream()
                  .filter(one -> layout.state(one).compareTo(MemberState.LEAVING) < 0)
                  .toList();
          return left.isEmpty() ? Optional.empty() : Optional.of(new MemberChange.Leave(left));
        });
  }

  public CompletableFuture<HttpReply> configure(HttpCall call) {
    JsonNode body = call.object(SETTINGS_EXAMPLE, "dry_run");
    JsonNode settings = body.path("settings");
    if (!settings.isObject()
        || settings.isEmpty()
        || !settings.valueStream().allMatch(JsonNode::isTextual)) {
      throw Problem.malformed(
          "settings",
          "'settings' must be an object with at least one text, as in " + SETTINGS_EXAMPLE + ".");
    }
    Map<String, String> values = new HashMap<>();
    settings.forEachEntry((name, value) -> values.put(name, value.textValue()));
    MemberChange change = new MemberChange.Configure(values);
    return proposals.propose(
        flag(body, "dry_run"),
        true,
        layout ->
            layout.objection(change).filter(Layout.CONFIGURED_ALREADY::equals).isPresent()
                ? Optional.empty()
                : Optional.of(change),
        (json, after) ->
            MembersReport.putPlacement(
                json.put("keep", Micros.format(after.settings().keepMicros())),
                after,
                Survival.onceMoved(after, node -> true)));
  }

  /** Needs no lane, so that it works while finals are stalled. */
  public CompletableFuture<HttpReply> declareGone(HttpCall call) {
    JsonNode body =
        bodyOf(
            call, NAMES_EXAMPLE, "dry_run", "accept_loss", "repeated", "run", "back", "identity");
    Set<Integer> gone = numbersIn(body.get("nodes"));
    DiskLoss.Declaration meant =
        flag(body, "accept_loss") ? DiskLoss.Declaration.ACCEPT_LOSS : DiskLoss.Declaration.GONE;
    DiskLoss.Declaration word = flag(body, "dry_run") ? DiskLoss.Declaration.DRY_RUN : meant;
    DiskLoss.Telling telling = tellingOf(body);
    if (word == DiskLoss.Declaration.ACCEPT_LOSS && telling.run() == 0) {
      throw Problem.malformed(
          "run",
          "'accept_loss' needs 'run', or a repeat could record a further loss. Draw a number other than 0, and give it in every repeat, to every node.");
    }
    return engine
        .considerGone(gone, word, telling)
        .thenApply(
            loss -> {
              if (!loss.intact().isEmpty()) {
                throw ChangeProposals.objection(describeIntact(loss)).recorded(loss.isRecorded());
              } else if (loss.refusal().isPresent()) {
                throw ChangeProposals.objection(loss.refusal().get());
              }
              return HttpReply.json(toJson(loss).put("declared", loss.allows(word)));
            });
  }

  /** The nodes may have finished an earlier run of the same command by themselves. */
  private String describeIntact(DiskLoss loss) {
    String node = name(loss.intact().get(0));
    int records = loss.accepted().list().size();
    return records == 0 || loss.needsRecord()
        ? "%s answers and still has its data, so its disk is not gone. To remove a node that runs, use `members remove` without --gone."
            .formatted(node)
        : "The last loss that was accepted is complete, as record number %d, and `tidemark status` names its incomplete windows. No further events are lost, and %s runs and has caught up, so nothing was changed. If another named node is still gone, run this again without %s."
            .formatted(records, node, node);
  }

  private DiskLoss.Telling tellingOf(JsonNode body) {
    if (body.has("run") && !body.get("run").isInt()) {
      throw Problem.malformed("run", "'run' must be a whole number of 32 bits.");
    } else if (body.has("back") && !body.get("back").isArray()) {
      throw Problem.malformed("back", "'back' must be an array of names.");
    }
    return new DiskLoss.Telling(
        flag(body, "repeated"),
        body.path("run").intValue(),
        numbersIn(body.path("back")),
        FoundCall.identityIn(body));
  }

  private ObjectNode toJson(DiskLoss loss) {
    ObjectNode json = Json.object();
    loss.unheard().stream().map(this::name).forEach(json.putArray("unheard")::add);
    json.put("new_identity", loss.needsRecord() && !loss.keepsIdentity());
    ArrayNode lanes = json.putArray("lanes_without_majority");
    ArrayNode atRisk = json.putArray("at_risk");
    for (DiskLoss.Tail tail : loss.tails()) {
      lanes.add(name(tail.lane()));
      atRisk.add(toJson(tail.lane(), tail.fromMicros()));
    }
    for (LostEntries item : loss.history()) {
      atRisk.add(
          toJson(item.lane(), item.entries().fromMicros())
              .put("until", Math.max(0, item.entries().untilMicros())));
    }
    if (loss.needsRecord()) {
      loss.blocker().ifPresent(why -> json.put("waits_for", why));
    }
    json.put("unfinished", loss.unfinished()).put("losses", loss.accepted().list().size());
    ArrayNode incomplete = json.putArray("incomplete");
    for (Range windows : loss.accepted().incomplete().anywhere().pairs().list()) {
      incomplete.addObject().put("from", Math.max(0, windows.from())).put("until", windows.until());
    }
    return json;
  }

  private ObjectNode toJson(int lane, long fromMicros) {
    return Json.object().put("lane", name(lane)).put("from", Math.max(0, fromMicros));
  }

  private String name(int number) {
    return engine.layout().cluster().name(number);
  }

  private CompletableFuture<HttpReply> change(
      JsonNode body, Function<Layout, Optional<MemberChange>> remaining) {
    return proposals.propose(flag(body, "dry_run"), false, remaining, (json, after) -> {});
  }

  private static boolean hasJoined(Layout layout, MemberChange.Joiner joiner) {
    int number = layout.cluster().numberOf(joiner.name());
    return number >= 0
        && layout.state(number).compareTo(MemberState.LEAVING) < 0
        && layout.cluster().region(number) == joiner.region()
        && layout.details(number).equals(joiner.details());
  }

  private void requireFreeAddresses(Layout layout, List<MemberChange.Joiner> joiners) {
    Map<HostPort, String> users = new HashMap<>();
    for (int member : layout.members()) {
      users.put(HostPort.parse(node.clientAddress(member)), layout.cluster().name(member));
      users.put(node.peerAddress(member), layout.cluster().name(member));
    }
    for (MemberChange.Joiner joiner : joiners) {
      NodeAddresses addresses = NodeAddresses.of(joiner.details());
      for (HostPort address : List.of(addresses.peer(), addresses.client())) {
        String user = users.put(address, joiner.name());
        if (user != null) {
          throw ChangeProposals.objection(
              "%s is the address of %s. Each node needs two ports of its own."
                  .formatted(address, user));
        }
      }
    }
  }

  private MemberChange.Joiner joinerOf(JsonNode json) {
    requireOnly(json, List.of("name", "region", "zone", "peer", "client"));
    List<String> regions = engine.layout().cluster().regions().names();
    int region = regions.indexOf(text(json, "region"));
    if (region < 0) {
      throw Problem.malformed(
          "region",
          "'region' must be one of "
              + regions
              + ". `tidemark configure region.NAME=...` adds one.");
    }
    String zone = json.hasNonNull("zone") ? text(json, "zone") : Member.NO_ZONE;
    if (json.hasNonNull("zone") && !Member.isValidZone(zone)) {
      throw Problem.malformed("zone", "'zone' " + Member.ZONE_RULE + ".");
    }
    try {
      var addresses =
          new NodeAddresses(
              HostPort.parse(text(json, "peer")), HostPort.parseClient(text(json, "client")));
      return MemberChange.Joiner.of(
          new Member(text(json, "name"), region, zone), addresses.toDetails());
    } catch (IllegalArgumentException e) {
      throw Problem.malformed(null, String.valueOf(e.getMessage()));
    }
  }

  private Set<Integer> numbersIn(JsonNode names) {
    Set<Integer> numbers = new TreeSet<>();
    for (JsonNode name : names) {
      int number = engine.layout().cluster().numberOf(name.asText());
      if (number < 0) {
        throw Problem.notFound(
            "There is no node '" + name.asText() + "'. `members list` shows them.");
      }
      numbers.add(number);
    }
    return numbers;
  }

  private static JsonNode bodyOf(HttpCall call, String example, String... flags) {
    JsonNode body = call.object(example, flags);
    // When all folders are backups, a loss is accepted although no disk is gone.
    boolean mayNameNone = flag(body, "accept_loss");
    if (!body.path("nodes").isArray() || (body.get("nodes").isEmpty() && !mayNameNone)) {
      throw Problem.malformed(
          "nodes", "'nodes' must be an array of at least one, as in " + example + ".");
    }
    return body;
  }

  private static void requireOnly(JsonNode object, List<String> allowed) {
    for (Map.Entry<String, JsonNode> member : object.properties()) {
      if (!allowed.contains(member.getKey())) {
        throw Problem.malformed(
            null, "The body has an unknown member. Those allowed are " + allowed + ".");
      }
    }
  }

  private static boolean flag(JsonNode body, String field) {
    if (body.has(field) && !body.get(field).isBoolean()) {
      throw Problem.malformed(field, "'" + field + "' must be true or false.");
    }
    return body.path(field).booleanValue();
  }

  private static String text(JsonNode object, String field) {
    if (!object.path(field).isTextual()) {
      throw Problem.malformed(field, "Each node needs '" + field + "', as text.");
    }
    return object.get(field).textValue();
  }
}
