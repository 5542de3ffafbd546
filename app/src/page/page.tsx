import { render } from "preact";
import { useEffect, useLayoutEffect } from "preact/hooks";
import { start, view } from "./engine";
import { Failed, Joining, Locked, OtherTab, Revoked, Starting, Welcome } from "./gates";
import { Home } from "./home";
import { dropOtherWindowsInvites } from "./invite";
import { dropSubscription } from "./push";
import { fate, keepForOffline } from "./upkeep";
import { language, t } from "./words";

function App() {
  const shown = view.use();
  const lang = language.use();
  const hasStarted = shown.screen !== "starting";
  const unread = shown.screen === "home" ? shown.unread : 0;

  useLayoutEffect(() => void Object.assign(document.documentElement, { lang, dir: t("language.direction") }), [lang]);
  // Only once the engine is here, or it would be fetched twice.
  useEffect(() => void (hasStarted && keepForOffline()), [hasStarted]);
  useLayoutEffect(() => void (document.title = unread > 0 ? `(${unread}) Postern` : "Postern"), [unread]);
  useLayoutEffect(() => {
    if (shown.screen !== "revoked") return;
    dropOtherWindowsInvites();
    fate.set("revoked");
    void dropSubscription();
  }, [shown.screen]);

  switch (shown.screen) {
    case "starting":
      return <Starting />;
    case "other_tab":
      return <OtherTab />;
    case "welcome":
      return <Welcome />;
    case "locked":
      return <Locked passkey={shown.passkey} sendsSos={shown.sends_sos} />;
    case "joining":
      return <Joining link={shown.link} isRefused={shown.is_refused} />;
    case "home":
      return <Home home={shown} />;
    case "revoked":
      return <Revoked />;
    case "failed":
      return <Failed why={shown.why} />;
  }
}

start(false);
render(<App />, document.body);
