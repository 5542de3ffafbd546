// Where she is. The browser is asked only while she has chosen to say so.

import { useEffect, useState } from "preact/hooks";
import type { Chat, Fix, Position } from "../protocol";
import { ask } from "./engine";
import { Dialog, Icon, Problem, useAction } from "./parts";
import { dateAndTimeOf, t } from "./words";

/** A position that was measured longer before its message says when. */
const FRESH_MS = 120_000;

type Located = { position: Position; fix: () => Fix };
type Search = Located | "searching" | "denied";

/** Returns what ends the watch. A phone that sees no satellite yet goes on looking. */
export function watchPosition(onNews: (news: Located | "denied") => void): () => void {
  const found = ({ coords }: GeolocationPosition) => {
    const position = { lat: coords.latitude, lon: coords.longitude, accuracy: Math.ceil(coords.accuracy) };
    const foundAt = Date.now();
    onNews({ position, fix: () => ({ ...position, age_ms: Math.max(0, Date.now() - foundAt) }) });
  };
  const failed = (error: GeolocationPositionError) => error.code === error.PERMISSION_DENIED && onNews("denied");
  const watch = navigator.geolocation.watchPosition(found, failed, { enableHighAccuracy: true, maximumAge: 0 });
  return () => navigator.geolocation.clearWatch(watch);
}

export function usePosition(isWanted: boolean): Search | undefined {
  const [search, setSearch] = useState<Search>("searching");
  useEffect(() => {
    setSearch("searching");
    return isWanted ? watchPosition(setSearch) : undefined;
  }, [isWanted]);
  return isWanted ? search : undefined;
}

/** Its digits are the same in every language, so that it can be read out over a radio or typed into a map. */
export function PositionView({
  position: { lat, lon, accuracy, at },
  sentAt,
}: {
  position: Position;
  sentAt?: number;
}) {
  return (
    <p class="position">
      <Icon name="position" />
      <span>
        <bdi dir="ltr">{`${lat.toFixed(5)}, ${lon.toFixed(5)}`}</bdi>
        {accuracy !== undefined && <small>{t("position.accuracy", { metres: accuracy })}</small>}
        {at && sentAt && sentAt - at > FRESH_MS ? (
          <small>{t("position.measured", { time: dateAndTimeOf(at) })}</small>
        ) : null}
      </span>
    </p>
  );
}

export function SearchView({ search }: { search: Search }) {
  if (search === "denied") return <Problem>{t("position.denied")}</Problem>;
  return (
    <div role="status">
      {search === "searching" ? t("position.searching") : <PositionView position={search.position} />}
    </div>
  );
}

export function CheckIn(props: { chat: Chat; audience: string; onClose: () => void; onSent: () => void }) {
  const { chat, audience, onClose, onSent } = props;
  const search = usePosition(true)!;
  const { run, problem } = useAction();
  const send = ({ fix }: Located) =>
    run(() =>
      ask({ check_in: { chat, fix: fix() } })
        .then(onClose)
        .then(onSent),
    );
  return (
    <Dialog title={t("position.check_in")} onClose={onClose}>
      <p>{audience}</p>
      <SearchView search={search} />
      {problem}
      {typeof search === "object" && (
        <button class="main" onClick={() => send(search)}>
          {t("position.send")}
        </button>
      )}
    </Dialog>
  );
}
