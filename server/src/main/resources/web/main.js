// Asks the node how things are, and hands the answers to the parts of the page.
import { get, getListing, useToken } from "./api.js";
import { showClocks } from "./clocks.js";
import { showDiagnosis } from "./diagnosis.js";
import { byId, say } from "./dom.js";
import { offerFaults } from "./faults.js";
import { refreshGateways } from "./gateways.js";
import { showMembers } from "./members.js";
import { setTimes, showBusiest } from "./merchants.js";
import { showNoStatus, showStatus } from "./progress.js";
import { refreshRaised } from "./raised.js";
import { showRates } from "./rates.js";
import { keepFresh, watchNode } from "./turns.js";
import { refreshAlerts, refreshPlot, refreshViews } from "./views.js";

let status = null;
let nodes = null;

async function refreshStatus() {
  status = await get("/v1/status");
  byId("trouble").hidden = true;
  showStatus(status, nodes);
}

async function refreshCluster() {
  const cluster = await get("/v1/cluster");
  nodes = cluster.nodes;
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

function showTrouble(error) {
  showNoStatus();
  if (nodes && !error.status) {
    showClocks(nodes.map((node) => (node.name === status.node ? { ...node, answered: false } : node)));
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
keepFresh(2000, [], refreshViews, noteIn("views-note"));
keepFresh(500, ["views-card"], () => refreshAlerts(status.frontier), noteIn("alerts-note"));
keepFresh(1000, ["raised-part"], refreshRaised, noteIn("raised-note"));
keepFresh(500, ["plot-card"], refreshPlot, noteIn("plot-note"));
await keepFresh(1000, ["clocks-card", "members", "rates"], refreshCluster, noteIn("clocks-note"));
keepFresh(2000, ["gateways"], () => refreshGateways(status, nodes), noteIn("gateways-note"));
keepFresh(1000, ["busiest-card"], refreshBusiest, noteIn("busiest-note"));
