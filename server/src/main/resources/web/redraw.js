// Replaces what an element shows, without losing a click or the keyboard's focus.
import { byId } from "./dom.js";

const postponed = new Map();
let pressed = null;

// A click needs the same element under the press and the release, so that one stays until then.
export function redraw(id, children) {
  const parent = byId(id);
  if (parent.contains(pressed)) {
    postponed.set(id, children);
    return;
  }
  const focused = parent.contains(document.activeElement) ? document.activeElement.textContent : null;
  parent.replaceChildren(...children);
  [...parent.querySelectorAll("button")].find((one) => one.textContent === focused)?.focus({ preventScroll: true });
}

function release() {
  pressed = null;
  postponed.forEach((children, id) => redraw(id, children));
  postponed.clear();
}

addEventListener("pointerdown", ({ button, target }) => (pressed = button === 0 ? target : null));
for (const type of ["pointerup", "pointercancel", "contextmenu"]) {
  addEventListener(type, () => setTimeout(release));
}
