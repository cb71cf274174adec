// The busiest merchants, and one merchant's window.
import { get } from "./api.js";
import { byId, count, html, money, say, timeOfDay } from "./dom.js";
import { drawWindow } from "./picture.js";
import { isoTime, parseTime } from "./times.js";

const MOST_EVENTS = 120;
const MOST_PAIRS = 3000;
const REFRESH_MS = 500;
const INCOMPLETE = "That window is incomplete: a loss of events was accepted there.";

let windowMicros = 0;
let frontier = 0;
let chosen = null;

export function setTimes(length, finalUpTo) {
  windowMicros = length;
  frontier = finalUpTo ?? Date.now() * 1000;
}

export function showBusiest({ results, status }) {
  byId("busiest").replaceChildren(...results.map(rowOf));
  const usual = results.length > 0 ? "" : "That window had no events.";
  say("busiest-note", status === "incomplete" ? INCOMPLETE : usual);
  if (!chosen && results.length > 0 && !byId("key").value) {
    choose(results.at(-1).key, results.at(-1).window);
  }
}

function rowOf({ key, window, totals, pairs }) {
  const button = html("button", { type: "button" }, key);
  button.addEventListener("click", () => choose(key, window));
  const cells = [count(totals.count), money(totals.sum), count(totals.signals), count(pairs.likely)];
  return html("tr", {}, ...[button, ...cells].map((cell) => html("td", {}, cell)));
}

function choose(key, window, authorization = null) {
  chosen = { key, window, authorization };
  byId("key").value = key;
  byId("window").value = isoTime(window);
  load(chosen);
}

async function load(choice) {
  const { key, window, authorization } = choice;
  const path = (start) => `/v1/windows/${start}/keys/${encodeURIComponent(key)}`;
  const only = authorization === null ? "" : `&authorization=${encodeURIComponent(authorization)}`;
  try {
    const [result, page, before, inside, after] = await Promise.all([
      get(path(window)),
      get(`${path(window)}/pairs?limit=${MOST_PAIRS}${only}`),
      get(`${path(window - windowMicros)}/events`),
      get(`${path(window)}/events?limit=${MOST_EVENTS}`),
      get(`${path(window + windowMicros)}/events?limit=${MOST_EVENTS}`),
    ]);
    if (choice !== chosen) return;
    showResult(result);
    showEvents(choice, result, inside.events, [...before.events, ...after.events], page.pairs);
    if (result.pairs.status === "provisional") {
      setTimeout(() => choice === chosen && load(choice), REFRESH_MS);
    }
  } catch (error) {
    if (choice === chosen) showProblem(error.message);
  }
}

function showProblem(text) {
  byId("merchant-result").replaceChildren();
  byId("merchant-picture").replaceChildren();
  say("merchant-note", text);
}

function showResult({ key, window, totals, pairs, computed_by, complete_before }) {
  const tag = (part, status) => html("span", { class: `tag ${status}` }, `${part} ${status}`);
  byId("merchant-result").replaceChildren(
    html("p", {}, html("b", {}, key), ` from ${timeOfDay(window)} UTC, computed by ${computed_by}`),
    html(
      "p",
      {},
      tag("totals", totals.status),
      ` ${count(totals.count)} authorizations for ${money(totals.sum)} (with perfect clocks, ` +
        `${money(totals.sum_low)} to ${money(totals.sum_high)}), and ${count(totals.signals)} signals`,
    ),
    html(
      "p",
      {},
      tag("pairs", pairs.status),
      ` ${count(pairs.certain)} certain, ${count(pairs.likely)} likely, ${count(pairs.possible)} possible`,
    ),
  );
  if (complete_before !== undefined) {
    const known = `It has every event stamped before ${isoTime(complete_before - (complete_before % 1000))}.`;
    const text = complete_before > 0 ? `${known} Later ones may be missing.` : "Any event may still be missing.";
    byId("merchant-result").append(html("p", { class: "quiet" }, text));
  }
}

function showEvents({ key, window, authorization }, { totals }, events, neighbours, pairs) {
  const shown = new Set(events.filter((event) => "amount" in event).map((event) => event.id));
  const theirs = pairs.filter((pair) => shown.has(pair.authorization));
  const paired = new Set(theirs.map((pair) => pair.signal));
  const partners = neighbours.filter((event) => !("amount" in event) && paired.has(event.id));
  const pick = (id) => choose(key, window, id === authorization ? null : id);
  byId("merchant-picture").replaceChildren(
    drawWindow(window, windowMicros, [...events, ...partners.slice(-MOST_EVENTS)], theirs, pick),
  );
  const all = totals.count + totals.signals;
  const part = events.length < all ? `The first ${events.length} of ${count(all)} events. ` : "";
  const hint =
    authorization === null
      ? "Click an authorization to see only its pairs."
      : `Only the pairs of ${authorization}. Click it again for all.`;
  const none = totals.status === "incomplete" ? INCOMPLETE : "No events are filed in this window.";
  say("merchant-note", all === 0 ? none : part + hint);
}

byId("merchant-form").addEventListener("submit", (event) => {
  event.preventDefault();
  const typed = byId("window").value.trim();
  try {
    const time = typed ? parseTime(typed, chosen?.window ?? frontier) : frontier - windowMicros;
    choose(byId("key").value, time - (time % windowMicros));
  } catch (error) {
    chosen = null;
    showProblem(error.message);
  }
});
for (const [id, step] of [["earlier", -1], ["later", 1]]) {
  byId(id).addEventListener("click", () => {
    if (chosen) choose(chosen.key, chosen.window + step * windowMicros);
  });
}
