// The sums of the cluster's gateways, and the worst of them.
import { get } from "./api.js";
import { byId, count, html, say, some } from "./dom.js";

// Asking costs a connection to each node. So a cluster without gateways is asked seldom, and a large one never.
const TURNS_BETWEEN_LOOKS = 15;
const MOST_NODES_ASKED = 64;

let turns = 0;

const restamped = (one) => `${((100 * one.restamped) / Math.max(1, one.events)).toFixed(2)}%`;

function rowOf(one) {
  const cells = [one.name, one.node ?? "none", one.outvoted ? "outvoted" : "", count(one.events), restamped(one), count(one.passed_over)];
  return html("tr", {}, ...cells.map((cell) => html("td", {}, cell)));
}

export function showGatewaysTrouble(error, status) {
  if (status.had_gateways) byId("gateways").hidden = false;
  say("gateways-note", error.message);
}

export async function refreshGateways(status, nodes) {
  const isKnown = status?.had_gateways || !byId("gateways").hidden;
  if (!isKnown && (!nodes || nodes.length > MOST_NODES_ASKED || turns++ % TURNS_BETWEEN_LOOKS > 0)) return;
  const all = await get("/v1/gateways");
  byId("gateways").hidden &&= !all.had_gateways;
  byId("gateways-sums").className = all.connected === 0 ? "figure warning" : "figure";
  say("gateways-sums", `${count(all.connected)} connected, ${count(all.witnesses)} witnesses, ${count(all.outvoted)} outvoted, ${restamped(all)} stamped again`);
  const regions = Object.entries(all.regions).map(([region, { connected }]) => `${region} ${count(connected)}`);
  const unknown = all.unanswered.length > 0 ? ` Those of ${some(all.unanswered, 5)} are not known.` : "";
  say("gateways-note", `${regions.join(", ") || "All that were connected have gone"}.${unknown}`);
  byId("worst-gateways").hidden = all.worst.length === 0;
  byId("worst-gateways").tBodies[0].replaceChildren(...all.worst.map(rowOf));
}
