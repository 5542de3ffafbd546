// The screens that stand before the messages.

import type { ComponentChildren } from "preact";
import { useEffect, useState } from "preact/hooks";
import type { Link } from "../protocol";
import { ask, start } from "./engine";
import { linkedInvite, restart } from "./invite";
import { sosReminder } from "./locking";
import { Erase, erase, Icon, LanguageChoice, LinkState, Problem, useAction, useFocus } from "./parts";
import { makePasskey, mayHavePasskey, secretOf } from "./passkey";
import { Scanner } from "./scanner";
import { fate, takeUpdate, update } from "./upkeep";
import { t, tell } from "./words";

/** On an iPhone, the app on the home screen does not share the browser's storage. */
const isOutsideAppleApp = "standalone" in navigator && !navigator.standalone && navigator.maxTouchPoints > 0;

function Gate({ title, children }: { title: string; children?: ComponentChildren }) {
  const heading = useFocus<HTMLHeadingElement>();
  const mayUpdate = sosReminder.use() !== "unsent SOS";
  useEffect(() => document.querySelector<HTMLElement>("[autofocus]")?.focus(), []);
  return (
    <main class="gate">
      <div class="masthead">
        <img src="icon.svg" alt="" width="48" height="48" />
        {children && <LanguageChoice />}
      </div>
      <h1 ref={heading} tabindex={-1}>
        {title}
      </h1>
      {children}
      {update.use() && mayUpdate && <button onClick={takeUpdate}>{t("update.take")}</button>}
    </main>
  );
}

function Passphrase(props: { isNew: boolean; isBusy: boolean; onSubmit: (secret: string) => void }) {
  const [secret, setSecret] = useState("");
  // A new one shows, since a slip of the thumb would lock her out for good.
  const [shows, setShows] = useState(props.isNew);
  const submit = (event: Event) => {
    event.preventDefault();
    props.onSubmit(secret);
  };
  return (
    <form onSubmit={submit}>
      <label>
        {t(props.isNew ? "join.passphrase" : "unlock.passphrase")}
        <input
          {...(shows ? { type: "text" } : { type: "password" })}
          value={secret}
          onInput={(event) => setSecret(event.currentTarget.value)}
          // A browser may keep what is typed into a plain field.
          autocomplete={shows ? "off" : props.isNew ? "new-password" : "current-password"}
          aria-describedby={props.isNew ? "advice" : undefined}
          autofocus={!props.isNew}
          autocapitalize="none"
          spellcheck={false}
          dir="auto"
        />
      </label>
      {props.isNew && <p id="advice">{t("join.passphrase_advice")}</p>}
      <label class="check">
        <input type="checkbox" checked={shows} onChange={() => setShows(!shows)} />
        {t("unlock.show")}
      </label>
      <button class="main">{t(props.isBusy ? "wait" : props.isNew ? "join.submit" : "unlock.submit")}</button>
    </form>
  );
}

export function Welcome() {
  const found = linkedInvite.use();
  const [pasted, setPasted] = useState("");
  const [isScanning, setScanning] = useState(false);
  const [offersPasskey, setOffersPasskey] = useState(false);
  const { run, isBusy, problem } = useAction();
  useEffect(() => void mayHavePasskey().then(setOffersPasskey), []);

  async function join(lock: { secret: string; passkey: string | null }): Promise<void> {
    try {
      await ask({ join: { invite: found || pasted, ...lock } });
      linkedInvite.set("");
    } catch (error) {
      if ((error as Error).message === "bad_invite") linkedInvite.set("");
      throw error;
    }
  }

  return (
    <Gate title={t("join.title")}>
      {fate.get() === "joined" && <Problem>{t("join.evicted")}</Problem>}
      {fate.get() === "revoked" && !found && <Problem>{t("revoked.body")}</Problem>}
      {isOutsideAppleApp && <p>{t("join.install_first")}</p>}
      {found ? (
        <p class="found" role="status">
          <Icon name="acknowledged" />
          {t("join.found")}
        </p>
      ) : (
        <>
          <p>{t("join.intro")}</p>
          <button onClick={() => setScanning(true)}>{t("join.scan")}</button>
          <label>
            {t("join.paste")}
            <input
              value={pasted}
              onInput={(event) => setPasted(event.currentTarget.value)}
              autocomplete="off"
              spellcheck={false}
              dir="ltr"
            />
          </label>
        </>
      )}
      {isScanning && (
        <Scanner
          onFound={(invite) => {
            setScanning(false);
            linkedInvite.set(invite);
          }}
          onClose={() => setScanning(false)}
        />
      )}
      {problem}
      <Passphrase isNew isBusy={isBusy} onSubmit={(secret) => run(() => join({ secret, passkey: null }))} />
      {offersPasskey && (found || pasted) && (
        <button onClick={() => run(() => makePasskey().then(join))}>{t("join.passkey")}</button>
      )}
    </Gate>
  );
}

export function Locked({ passkey, sendsSos }: { passkey: string | null; sendsSos: boolean }) {
  const { run, isBusy, problem } = useAction();
  const reminder = sosReminder.use();
  const unlock = (secret: string) => ask({ unlock: { secret } });
  return (
    <Gate title={t("unlock.title")}>
      {(sendsSos || reminder) && (
        <Problem>{t(sendsSos ? "sos.waiting" : reminder === "failed SOS" ? "sos.failed" : "sos.locked")}</Problem>
      )}
      {linkedInvite.use() && <p>{t("unlock.first")}</p>}
      {problem}
      {passkey ? (
        <button class="main" autofocus onClick={() => run(() => secretOf(passkey).then(unlock))}>
          {t(isBusy ? "wait" : "unlock.submit")}
        </button>
      ) : (
        <Passphrase isNew={false} isBusy={isBusy} onSubmit={(secret) => run(() => unlock(secret))} />
      )}
      <Erase label={t("unlock.forgot")} />
    </Gate>
  );
}

export function Joining({ link, isRefused }: { link: Link; isRefused: boolean }) {
  const { run, problem } = useAction();
  const hasAnother = linkedInvite.use();
  return isRefused ? (
    <Gate key="refused" title={t(hasAnother ? "joining.earlier_refused" : "joining.refused")}>
      <p>{t("joining.refused_why")}</p>
      {problem}
      <button class="main" onClick={() => run(erase)}>
        {t(hasAnother ? "joining.linked_invite" : "joining.other_invite")}
      </button>
    </Gate>
  ) : (
    <Gate title={t("joining.title")}>
      <LinkState link={link} />
      <Erase label={t("joining.other_invite")} />
    </Gate>
  );
}

export function Revoked() {
  const hasInvite = linkedInvite.use();
  return (
    <Gate title={t("revoked.title")}>
      <p>{t(hasInvite ? "revoked.has_invite" : "revoked.body")}</p>
      <button class={hasInvite ? "main" : ""} onClick={restart}>
        {t(hasInvite ? "joining.linked_invite" : "joining.other_invite")}
      </button>
    </Gate>
  );
}

export function OtherTab() {
  return (
    <Gate title={t("tab.title")}>
      <button class="main" onClick={() => start(true)}>
        {t("tab.take")}
      </button>
    </Gate>
  );
}

export function Failed({ why }: { why: string }) {
  return (
    <Gate title={t("failed.title")}>
      <Problem>{tell("refusal", why)}</Problem>
      <button class="main" onClick={restart}>
        {t("failed.retry")}
      </button>
      {why === "damaged" && <Erase label={t("erase.label")} />}
    </Gate>
  );
}

export const Starting = () => <Gate title={t("wait")} />;
