// What is wrong and what to do, as the node has worked it out. `tidemark status` prints the same.
import { byId, html } from "./dom.js";
import { showTag } from "./progress.js";

let shown = "";

export function showDiagnosis({ summary, stalled, incidents }) {
  const tone = stalled ? "bad" : incidents.length > 0 ? "warning" : "good";
  showTag(summary, tone);
  byId("diagnosis").hidden = incidents.length === 0;
  // Drawing it again would drop the selection of somebody who is copying a command.
  const selection = getSelection();
  const copying = !selection.isCollapsed && byId("diagnosis").contains(selection.anchorNode);
  const codes = incidents.map((incident) => incident.code).join();
  if (!copying || codes !== shown) {
    shown = codes;
    byId("diagnosis").replaceChildren(...incidents.map((incident) => draw(incident, tone)));
  }
}

export function showNoDiagnosis() {
  showTag("the nodes' state is unknown", "warning");
  byId("diagnosis").hidden = true;
}

function draw({ problem, cause, data, steps }, tone) {
  const items = steps.map(({ text, command }) => html("li", {}, text, command ? html("pre", {}, command) : ""));
  return html(
    "div",
    {},
    html("h2", { class: `figure ${tone}` }, problem),
    html("p", {}, cause),
    html("p", { class: "quiet" }, data),
    html("ol", {}, ...items),
  );
}
