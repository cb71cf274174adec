// Asks the node how things are, and hands the answers to the parts of the page.
import { get, getListing, useToken } from "./api.js";
import { showClocks } from "./clocks.js";
import { showDiagnosis, showNoDiagnosis } from "./diagnosis.js";
import { byId, say } from "./dom.js";
import { offerFaults } from "./faults.js";
import { refreshGateways, showGatewaysTrouble } from "./gateways.js";
import { showMembers } from "./members.js";
import { setTimes, showBusiest } from "./merchants.js";
import { showNoStatus, showStatus } from "./progress.js";
import { refreshRaised } from "./raised.js";
import { showRates } from "./rates.js";
import { keepFresh, setClusterTime, watchNode } from "./turns.js";
import { refreshAlerts, refreshPlot, refreshViews, showViewsTrouble } from "./views.js";

let status = null;
let nodes = null;
let areNodesCurrent = false;

async function refreshStatus() {
  status = await get("/v1/status");
  byId("trouble").hidden = true;
  setClusterTime(status.now);
  showStatus(status, areNodesCurrent ? nodes : null);
}

async function refreshCluster() {
  const cluster = await get("/v1/cluster");
  [nodes, areNodesCurrent] = [cluster.nodes, true];
  showDiagnosis(cluster.diagnosis);
  showClocks(cluster.nodes);
  showMembers(cluster);
  showRates(cluster, status);
  setTimes(cluster.window, status.frontier);
  if (status.simulated) offerFaults(cluster.nodes);
}

async function refreshBusiest() {
  if (nodes) showBusiest(await getListing("/v1/busiest?limit=12"));
}

function showClusterTrouble(error) {
  areNodesCurrent = false;
  if (byId("trouble").hidden) showNoDiagnosis();
  say("clocks-note", error.message);
}

// Behind a gateway or a load balancer, silence says nothing of the node that answered last.
const servesThisPage = (node) => node.name === status.node && new URL(node.http).origin === location.origin;

function showTrouble(error) {
  areNodesCurrent = false;
  showNoStatus();
  if (nodes && !error.status) {
    showClocks(nodes.map((node) => (servesThisPage(node) ? { ...node, answered: false } : node)));
  }
  say("trouble", error.message);
  byId("trouble").hidden = false;
  if (error.status === 401 || error.status === 403) byId("token-form").hidden = false;
}

byId("show-token").addEventListener("click", () => {
  byId("token-form").hidden = !byId("token-form").hidden;
});
byId("token-form").addEventListener("submit", (event) => {
  event.preventDefault();
  useToken(byId("token").value);
  byId("token-form").hidden = true;
});

const noteIn = (id) => (error) => say(id, error.message);

await watchNode(400, ["answer"], refreshStatus, showTrouble);
keepFresh(2000, [], refreshViews, showViewsTrouble);
keepFresh(500, ["views-card"], () => refreshAlerts(status.frontier), noteIn("alerts-note"));
keepFresh(1000, ["raised-part"], refreshRaised, noteIn("raised-note"));
keepFresh(500, ["plot-card"], refreshPlot, noteIn("plot-note"));
await keepFresh(1000, ["ready", "diagnosis", "clocks-card", "members", "rates"], refreshCluster, showClusterTrouble);
keepFresh(2000, ["gateways"], () => refreshGateways(status, nodes), (error) => showGatewaysTrouble(error, status));
keepFresh(1000, ["busiest-card"], refreshBusiest, noteIn("busiest-note"));
