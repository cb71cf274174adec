// The busiest merchants, and one merchant's window.
import { get, getEvents } from "./api.js";
import { byId, count, counted, fitsInPath, html, named, say, timeOfDay } from "./dom.js";
import { exactly } from "./numbers.js";
import { drawWindow } from "./picture.js";
import { redraw } from "./redraw.js";
import { isoTime, parseTime } from "./times.js";

const MOST_EVENTS = 120;
const MOST_PAIRS = 3000;
const REFRESH_MS = 500;
const RETRY_MS = 2000;
const NO_EVENTS = "No events are filed in this window.";
const INCOMPLETE = "That window is incomplete: a loss of events was accepted there.";

let windowMicros = 0;
let frontier = 0;
let chosen = null;
let isWindowTyped = false;

export function setTimes(length, finalUpTo) {
  windowMicros = length;
  frontier = finalUpTo ?? Date.now() * 1000;
}

export function showBusiest({ results, status }) {
  redraw("busiest", results.map(rowOf));
  const usual = results.length > 0 ? "" : "That window had no events.";
  say("busiest-note", status === "incomplete" ? INCOMPLETE : usual);
  if (!chosen && results.length > 0 && !byId("key").value) {
    choose(results.at(-1).key, results.at(-1).window);
  }
}

function rowOf({ key, window, totals, pairs }) {
  const button = html("button", { type: "button" }, named(key));
  button.addEventListener("click", () => {
    isWindowTyped = false;
    choose(key, window);
  });
  const cells = [count(totals.count), exactly(totals.sum), count(totals.signals), count(pairs.likely)];
  return html("tr", {}, ...[button, ...cells].map((cell) => html("td", {}, cell)));
}

function choose(key, window, authorization = null) {
  chosen = { key, window, authorization };
  byId("key").value = key;
  byId("window").value = isoTime(window);
  load(chosen);
}

async function load(choice) {
  const again = (afterMs) => setTimeout(() => choice === chosen && load(choice), afterMs);
  try {
    const isSettled = await (fitsInPath(choice.key) ? loadWindow(choice) : loadFinal(choice));
    if (!isSettled) again(REFRESH_MS);
  } catch (error) {
    if (choice === chosen) showProblem(error.message);
    if (!error.status || error.status >= 500 || [401, 403, 429].includes(error.status)) again(RETRY_MS);
  }
}

// The cluster's first window, and the oldest that it keeps, have none before them.
function noneIfAbsent(error) {
  if (![404, 410].includes(error.status)) throw error;
  return { events: [] };
}

async function loadWindow(choice) {
  const { key, window, authorization } = choice;
  const path = (start) => `/v1/windows/${start}/keys/${encodeURIComponent(key)}`;
  const which =
    authorization === null
      ? `limit=${MOST_PAIRS}`
      : `limit=${MOST_EVENTS}&events=true&authorization=${encodeURIComponent(authorization)}`;
  const [result, page, before, inside, after] = await Promise.all([
    get(path(window)),
    get(`${path(window)}/pairs?${which}`),
    get(`${path(window - windowMicros)}/events`).catch(noneIfAbsent),
    get(`${path(window)}/events?limit=${MOST_EVENTS}`),
    get(`${path(window + windowMicros)}/events?limit=${MOST_EVENTS}`),
  ]);
  if (choice === chosen) {
    showResult(result);
    showEvents(choice, result, inside.events, [...before.events, ...after.events], page);
  }
  return result.pairs.status !== "provisional";
}

// The stream of results takes its key in the query, so it can give what no path can.
async function loadFinal(choice) {
  const { key, window } = choice;
  if (window + windowMicros > frontier) {
    showProblem("This key is shown once its window is final.");
    return false;
  }
  const events = await getEvents(`/v1/results?key=${key}&from=${window}&to=${window + windowMicros}`);
  const result = events.find(({ type }) => type === "message")?.data;
  if (choice !== chosen) return true;
  const none = events.length > 0 ? INCOMPLETE : NO_EVENTS;
  showProblem(result ? "A browser can't ask for this key's events, so they are not drawn." : none);
  if (result) showResult(result);
  return true;
}

function showProblem(text) {
  byId("merchant-result").replaceChildren();
  redraw("merchant-picture", []);
  say("merchant-note", text);
}

function showResult({ key, window, totals, pairs, computed_by, complete_before }) {
  const tag = (part, status) => html("span", { class: `tag ${status}` }, `${part} ${status}`);
  byId("merchant-result").replaceChildren(
    html("p", {}, html("b", {}, named(key)), ` from ${timeOfDay(window)} UTC, computed by ${computed_by}`),
    html(
      "p",
      {},
      tag("totals", totals.status),
      ` ${counted(totals.count, "authorization")} for ${exactly(totals.sum)} cents (with perfect clocks, ` +
        `${exactly(totals.sum_low)} to ${exactly(totals.sum_high)}), and ${counted(totals.signals, "signal")}`,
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

function showEvents({ key, window, authorization }, { totals, pairs }, events, neighbours, page) {
  const idsOf = (some) => new Set(some.map((event) => event.id));
  const isSignal = (event) => !("amount" in event);
  const authorizations = idsOf(events.filter((event) => !isSignal(event)));
  const theirs = page.pairs.filter((pair) => authorizations.has(pair.authorization));
  const paired = new Set(theirs.map((pair) => pair.signal));
  const inside = idsOf(events.filter(isSignal));
  const partners = (authorization === null ? neighbours : theirs.map((pair) => pair.signal_event))
    .filter((event) => isSignal(event) && paired.has(event.id) && !inside.has(event.id))
    .slice(-MOST_EVENTS);
  const signals = new Set([...inside, ...idsOf(partners)]);
  const drawn = theirs.filter((pair) => signals.has(pair.signal));
  const pick = (id) => choose(key, window, id === authorization ? null : id);
  redraw("merchant-picture", [drawWindow(window, windowMicros, [...events, ...partners], drawn, pick)]);

  const all = totals.count + totals.signals;
  if (all === 0) {
    say("merchant-note", totals.status === "incomplete" ? INCOMPLETE : NO_EVENTS);
    return;
  }
  const part = events.length < all ? `The first ${events.length} of ${count(all)} events. ` : "";
  const somePairs = drawn.length < pairs.possible ? `${count(drawn.length)} of ${count(pairs.possible)} pairs are drawn. ` : "";
  const howMany = page.next === null ? `all ${drawn.length}` : `the first ${drawn.length}`;
  const hint =
    authorization === null
      ? [`${somePairs}Click an authorization to see only its pairs.`]
      : ["Only the pairs of ", named(authorization), `: ${howMany}. Click it again for everyone's.`];
  byId("merchant-note").replaceChildren(part, ...hint);
}

// A time that the page filled in belongs to the merchant before, so a typed one gets the newest window.
byId("window").addEventListener("input", () => (isWindowTyped = true));
byId("key").addEventListener("input", () => {
  if (!isWindowTyped) byId("window").value = "";
});
byId("merchant-form").addEventListener("submit", (event) => {
  event.preventDefault();
  const typed = byId("window").value.trim();
  isWindowTyped &&= typed !== "";
  try {
    if (windowMicros === 0) throw new Error("The cluster has not answered this page yet.");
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
