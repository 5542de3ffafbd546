// An invite's link has the invite after its `#`, which a browser sends to no server.

import { Watched } from "./watched";

export const linkedInvite = new Watched("");

/** Takes it out of the address too, from where it could be bookmarked or shared. */
function take(): void {
  if (!location.hash) return;
  linkedInvite.set(location.hash.slice(1));
  history.replaceState(null, "", location.pathname);
}

/** Loads the page again, which locks it, and keeps an invite that is not used yet. */
export function restart(): void {
  history.replaceState(null, "", location.pathname + (linkedInvite.value && `#${linkedInvite.value}`));
  location.reload();
}

take();
addEventListener("hashchange", take);
