// One visit to a page: its refreshes, and saying so when they fail or hang.

import { LoggedOut } from "./api.js";
import { el, fill, sentence } from "./dom.js";

const SLOW_MS = 3000;

export class Page {
  root = el("div.page");
  isOpen = true;
  #troubles = new Map();
  #notice = el("div.trouble", { role: "alert" });

  constructor(main, onLoggedOut) {
    this.onLoggedOut = onLoggedOut;
    main.replaceChildren(this.#notice, this.root);
  }

  /** Until `work` succeeds again, the page is marked as out of date. */
  async attempt(work) {
    const slow = setTimeout(() => this.#note(work, "Still waiting for an answer."), SLOW_MS);
    try {
      const outcome = await work();
      this.#note(work);
      return outcome;
    } catch (error) {
      if (!(error instanceof LoggedOut)) this.#note(work, error.message);
      else if (this.isOpen) this.onLoggedOut(error.message);
    } finally {
      clearTimeout(slow);
    }
  }

  /** Runs `work` now and again after each pause, until it returns "done". */
  async every(pause, work) {
    await Promise.resolve();
    while (this.isOpen && (await this.attempt(work)) !== "done") {
      await new Promise((resolve) => setTimeout(resolve, pause));
    }
  }

  #note(work, trouble) {
    if (trouble) this.#troubles.set(work, trouble);
    else this.#troubles.delete(work);
    fill(this.#notice, [...new Set(this.#troubles.values())].map((text) => el("p", sentence(text))));
    this.root.classList.toggle("outdated", this.#troubles.size > 0);
  }
}
