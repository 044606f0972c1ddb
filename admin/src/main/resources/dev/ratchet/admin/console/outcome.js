// The line that tells what became of a button on the help desk's pages.
/** @import { Done } from "./answers.js" */
import { el, withLocalTimes } from "./page.js";

/**
 * @param {HTMLElement} cards which take no click until they are drawn again
 * @param {() => Promise<unknown>} draw
 */
export function outcomeLine(cards, draw) {
  const line = el("p", { id: "outcome", role: "status" });
  const outdated = el("p", { className: "WARNING" }, "What is shown may be out of date.");
  /** @param {string} text */
  const refuse = (text) => {
    line.className = "refused";
    line.textContent = withLocalTimes(text);
  };
  /** @param {() => Promise<Done>} request */
  const take = async (request) => {
    cards.inert = true;
    line.className = "";
    line.textContent = "Working…";
    try {
      const { message, password } = await request();
      line.replaceChildren(
        el("span", {}, message, password !== "" && [" ", el("code", {}, password)]),
      );
    } catch (error) {
      refuse(/** @type {Error} */ (error).message);
    }
    try {
      await draw();
    } catch (error) {
      // The next drawing replaces it with the cards.
      cards.prepend(outdated);
      throw error;
    } finally {
      cards.inert = false;
    }
  };
  return { line, refuse, take };
}

/** @param {string} doubt */
export const doubtNote = (doubt) =>
  doubt !== "" && el("p", { className: "WARNING" }, `This may be out of date. ${doubt}`);
