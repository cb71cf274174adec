// Gives each part of the page its turns to ask, and dims and dates the parts whose answers are old.
import { ELSEWHERE } from "./api.js";
import { byId, timeOfDay } from "./dom.js";

const SILENCE_MS = 2000;
const SLOW_PART_MS = 5000;

const parts = [];
let inTouch = false;
let clusterAheadMicros = 0;

// Parts are dated by the cluster's time, like all else on the page. The browser's clock may be wrong.
export function setClusterTime(nowMicros) {
  if (nowMicros !== null) clusterAheadMicros = nowMicros - Date.now() * 1000;
}

// Asks whether the node is there. While it is not, the other parts are marked, and ask nothing.
export function watchNode(periodMs, cards, refresh, report) {
  const part = addPart(cards);
  const lose = (error) => {
    inTouch = false;
    parts.forEach(markOld);
    report(error);
  };
  const silence = new Error(`This address has not answered for ${SILENCE_MS / 1000} s. ${ELSEWHERE}`);
  let failed = false;
  return repeat(periodMs, async () => {
    try {
      await withAlarm(refresh(), SILENCE_MS, () => failed || lose(silence));
      [inTouch, failed] = [true, false];
      markFresh(part);
    } catch (error) {
      failed = true;
      lose(error);
    }
  });
}

// Each part has its own turn, so that a slow answer holds up no other.
export function keepFresh(periodMs, cards, refresh, report) {
  const part = addPart(cards);
  const fail = (error) => {
    // What the user has typed is wrong, and the note that says so must be easy to read.
    if (error.status !== 400) markOld(part);
    report(error);
  };
  const silence = new Error(`There has been no answer for ${SLOW_PART_MS / 1000} s.`);
  return repeat(periodMs, async () => {
    if (!inTouch) return;
    try {
      await withAlarm(refresh(), SLOW_PART_MS, () => fail(silence));
      if (inTouch) markFresh(part);
    } catch (error) {
      fail(error);
    }
  });
}

function addPart(cards) {
  parts.push({ cards: cards.map(byId), answeredAt: null });
  return parts.at(-1);
}

// A hidden tab asks nothing.
async function repeat(periodMs, turn) {
  if (document.hidden) parts.forEach(markOld);
  else await turn();
  setTimeout(() => repeat(periodMs, turn), periodMs);
}

function withAlarm(answer, afterMs, alarm) {
  const timer = setTimeout(alarm, afterMs);
  return answer.finally(() => clearTimeout(timer));
}

function markFresh(part) {
  part.answeredAt = Date.now() * 1000 + clusterAheadMicros;
  part.cards.forEach((card) => delete card.dataset.old);
}

function markOld({ cards, answeredAt }) {
  const label = answeredAt ? `as of ${timeOfDay(answeredAt).slice(0, 8)} UTC` : "no answer yet";
  cards.forEach((card) => (card.dataset.old = label));
}
