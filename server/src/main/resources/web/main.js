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
import { showRates } from "./rates.js";
import { refreshAlerts, refreshPlot, refreshViews } from "./views.js";

let status = null;
let nodes = null;

// Each part has its own turn, so that a slow answer holds up no other. A hidden tab asks nothing.
async function repeat(periodMs, refresh, report) {
  if (!document.hidden) await refresh().catch(report);
  setTimeout(() => repeat(periodMs, refresh, report), periodMs);
}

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
  setTimes(cluster.window, status?.frontier);
  if (status?.simulated) offerFaults(cluster.nodes);
}

async function refreshBusiest() {
  if (status) showBusiest(await getListing("/v1/busiest?limit=12"));
}

function showTrouble(error) {
  showNoStatus();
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

await repeat(400, refreshStatus, showTrouble);
repeat(2000, async () => status && refreshViews(), (error) => say("views-note", error.message));
repeat(500, () => refreshAlerts(status?.frontier), (error) => say("alerts-note", error.message));
repeat(500, refreshPlot, (error) => say("plot-note", error.message));
await repeat(1000, refreshCluster, (error) => say("clocks-note", error.message));
repeat(2000, () => refreshGateways(status, nodes), (error) => say("gateways-note", error.message));
await repeat(1000, refreshBusiest, (error) => say("busiest-note", error.message));
