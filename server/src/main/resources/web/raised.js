// The keys of a view that have a grade now, however long ago they got it.
import { get } from "./api.js";
import { byId, count, say, timeOfDay } from "./dom.js";
import { redraw } from "./redraw.js";

const MOST_KEYS = 100;

let offer = null;

// The first list has the owners read a whole window, so it waits for a click. Later ones are cheap.
export function offerRaised(view, rowOf) {
  offer = { view, rowOf, isWanted: false };
  byId("raised-part").hidden = Boolean(view.per_event);
  byId("show-raised").hidden = false;
  byId("raised-table").hidden = true;
  say("raised-note", "");
}

export async function refreshRaised() {
  const asked = offer;
  if (!asked?.isWanted || byId("views-part").hidden) return;
  const results = [];
  let page = null;
  // A page may be short, or empty, before the last.
  do {
    const cursor = page ? `&cursor=${encodeURIComponent(page.next)}` : "";
    page = await get(`/v1/views/${asked.view.name}/raised?limit=${MOST_KEYS + 1}${cursor}`);
    if (asked !== offer) return;
    results.push(...page.results);
  } while (page.next !== null && results.length <= MOST_KEYS);
  // The last window of a view that it has replaced may have other keys.
  const fitting = results.filter((result) => result.key.length === asked.view.key.length);
  byId("raised-table").hidden = fitting.length === 0;
  redraw("raised", fitting.slice(0, MOST_KEYS).map(asked.rowOf));
  say("raised-note", describe(fitting.length, page));
}

function describe(keys, { window_end, status }) {
  if (window_end === null) return "No key is raised.";
  const when = `at ${timeOfDay(window_end)} UTC.`;
  const loss = status === "incomplete" ? " Keys may be missing: a loss of events was accepted." : "";
  if (keys > MOST_KEYS) return `The first ${MOST_KEYS} keys that are raised ${when} For all, use: tidemark views raised${loss}`;
  return `${keys === 1 ? "1 key is" : `${count(keys)} keys are`} raised ${when}${loss}`;
}

byId("show-raised").addEventListener("click", () => {
  offer.isWanted = true;
  byId("show-raised").hidden = true;
  say("raised-note", "Reading the newest window.");
});
