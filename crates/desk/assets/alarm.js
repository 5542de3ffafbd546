// Calls for help, on top of every view and out loud, until an officer takes them up.

import { el, fill } from "./dom.js";
import { report } from "./entries.js";
import { badge, button, keyed, name, place } from "./parts.js";
import { t } from "./words.js";

/** Pitch in hertz, beeps a second, and loudness. */
const SOUNDS = { sos: [960, 2, 0.25], deaf: [330, 0.25, 0.04] };

let audio, playing;

/** A browser allows sound only after a click or a key, so each one is a chance. */
for (const kind of ["pointerdown", "keydown"]) addEventListener(kind, () => (audio ??= new AudioContext()).resume(), true);

const isAudible = () => audio?.state === "running";

/** It needs no timer, which a browser would slow in a hidden tab. */
function start([pitch, rate, loudness]) {
  const [tone, beat] = [new OscillatorNode(audio, { frequency: pitch }), new OscillatorNode(audio, { type: "square", frequency: rate })];
  const gate = new GainNode(audio, { gain: loudness });
  beat.connect(new GainNode(audio, { gain: loudness })).connect(gate.gain);
  tone.connect(gate).connect(audio.destination);
  [tone, beat].forEach((it) => it.start());
  return () => [tone, beat].forEach((it) => it.stop());
}

/** `sos`, or `deaf` while this page could miss one, or null for silence. */
export function sound(kind) {
  if (!audio || kind === (playing?.kind ?? null)) return;
  playing?.stop();
  playing = kind && { kind, stop: start(SOUNDS[kind]) };
}

export const soundTest = () => button("test-sound", t("sos.test"), () => setTimeout(start(SOUNDS.sos), 1_500));

export function alarms() {
  const [list, rest] = [el("ol.entries"), el("div")];
  const unstored = (it) =>
    el(
      "article.entry.sos.open",
      el("div.head", badge("solid", t("sos")), el("strong", name(it.person))),
      el("p.text", { dir: "auto" }, it.text),
      it.position && el("p.position", place(it.position)),
      el("p.remark.bad", t("sos.unstored")),
    );
  const node = el("section.alarms", { role: "alert", hidden: true }, list, rest);
  return {
    node,
    show(sos) {
      const [all, more] = [sos.count + sos.elsewhere, sos.count - sos.open.length - sos.unstored.length];
      node.hidden = !all;
      keyed(list, sos.open, report);
      fill(
        rest,
        sos.unstored.map(unstored),
        more > 0 && el("p.more", t("sos.more", { count: more })),
        sos.elsewhere > 0 && el("p.more.elsewhere", t("sos.elsewhere", { count: sos.elsewhere })),
        all > 0 && !isAudible() && el("p.more", t("sos.silent")),
      );
      document.title = all ? `${t("sos")} (${all})` : t("title");
    },
  };
}
