// What shows while nobody is logged in.

import { sound } from "./alarm.js";
import { el } from "./dom.js";
import { hasProvider, logIn, logInThroughProvider } from "./login.js";
import { button, field } from "./parts.js";
import { failure, languagePicker, t } from "./words.js";

export function showGate(entered, hasEnded = false) {
  const error = el("p.error", { role: "alert" });
  const attempt = (login) => login.then(entered, (why) => (error.textContent = failure(why)));
  const name = field("input.name", { required: true });
  // A browser would offer to store what is typed into a password field.
  const token = field("input.token", { required: true, dir: "ltr", autocapitalize: "off" });
  const onsubmit = (event) => {
    event.preventDefault();
    attempt(logIn({ name: name.value, token: token.value }));
    token.value = "";
  };
  const provider = button("provider", t("login.provider"), () => attempt(logInThroughProvider()), { hidden: true });
  hasProvider().then((has) => (provider.hidden = !has), () => {});
  const form = el(
    "form.card",
    { onsubmit, autocomplete: "off" },
    el("h1.brand", el("img", { src: "/icon.svg", alt: "" }), t("title")),
    hasEnded && el("p.remark.bad.ended", { role: "alert" }, t("login.ended")),
    el("label", t("people.name"), name),
    el("label", t("login.token"), token),
    el("button.primary", t("login.submit")),
    provider,
    error,
    languagePicker(() => showGate(entered, hasEnded)),
  );
  // She must notice that this screen no longer hears calls for help.
  sound(hasEnded ? "deaf" : null);
  const hush = () => sound(null);
  document.title = t(hasEnded ? "login.ended_title" : "title");
  document.body.replaceChildren(el("main.gate", { onpointerdown: hush, onkeydown: hush }, form));
  name.focus();
}
