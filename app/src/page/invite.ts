// An invite's link has the invite after its `#`, which a browser sends to no server.

import { draftsKept } from "./drafts";
import { view } from "./engine";
import { Watched } from "./watched";

export const linkedInvite = new Watched("");
/** One has come to a phone that has joined. It may be a colleague's, so it is not kept. */
export const hasDeclinedInvite = new Watched(false);

const IN_GOOD_STANDING = ["up_to_date", "suspended", "elsewhere"];

const otherWindows = new BroadcastChannel("erased");

/** Takes it out of the address too, from where it could be bookmarked or shared. */
function take(): void {
  if (!location.hash) return;
  linkedInvite.set(location.hash.slice(1));
  history.replaceState(null, "", location.pathname);
  declineIfJoined();
}

/** Until a relay has spoken to this phone, it may have been replaced, and the invite be its successor's. */
function declineIfJoined(): void {
  const shown = view.value;
  if (shown.screen !== "home" || !IN_GOOD_STANDING.includes(shown.link.state) || !linkedInvite.value) return;
  linkedInvite.set("");
  hasDeclinedInvite.set(true);
}

/** They have no drafts, which go when a window gives way. */
export function dropOtherWindowsInvites(): void {
  otherWindows.postMessage(null);
}

/** Loads the page again, which locks it, and keeps an invite that is not used yet. */
export function restart(): void {
  void draftsKept().then(() => {
    history.replaceState(null, "", location.pathname + (linkedInvite.value && `#${linkedInvite.value}`));
    location.reload();
  });
}

take();
addEventListener("hashchange", take);
view.watch(declineIfJoined);
otherWindows.onmessage = () => linkedInvite.set("");
