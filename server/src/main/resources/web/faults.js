// Buttons that hurt a simulated cluster. This node passes each fault on to its victim.
import { post } from "./api.js";
import { byId, html, say } from "./dom.js";

let nodes = [];

const send = (node, fault, body) =>
  post(`/v1/nodes/${encodeURIComponent(node.name)}/faults/${fault}`, body);

// Nodes that are down can't be told, and need not be.
async function tellAll(fault, body) {
  const outcomes = await Promise.allSettled(nodes.map((node) => send(node, fault, body)));
  if (outcomes.every((outcome) => outcome.reason)) throw outcomes[0].reason;
}

const cut = (victims) => tellAll("cut", { nodes: victims.map((node) => node.name) });

const FAULTS = {
  "Jump clock +1 h": (node) => send(node, "clock", { jump_ms: 3_600_000 }),
  "Jump clock −5 s": (node) => send(node, "clock", { jump_ms: -5_000 }),
  "Freeze clock": (node) => send(node, "clock", { freeze: true }),
  "Widen clock": (node) => send(node, "clock", { widen_ms: 400 }),
  "Slow down": (node) => send(node, "slow", { ms: 500 }),
  "Cut off": (node) => cut([node]),
  "Cut off its region": (node) => cut(nodes.filter((other) => other.region === node.region)),
  "Heal everything": () =>
    Promise.all([cut([]), tellAll("clock", { reset: true }), tellAll("slow", { ms: 0 })]),
};

export function offerFaults(allNodes) {
  if (nodes.length > 0) return;
  nodes = allNodes;
  byId("faults").hidden = false;
  byId("victim").append(...nodes.map((node) => html("option", {}, node.name)));
  byId("clocks").addEventListener("click", ({ target }) => {
    byId("victim").value = target.closest(".clock")?.dataset.node ?? byId("victim").value;
  });
  for (const [label, fault] of Object.entries(FAULTS)) {
    const button = html("button", { type: "button" }, label);
    button.addEventListener("click", () =>
      fault(nodes[byId("victim").selectedIndex]).then(
        () => say("fault-note", `${label}: done.`),
        (error) => say("fault-note", error.message),
      ),
    );
    byId("fault-buttons").append(button);
  }
}
