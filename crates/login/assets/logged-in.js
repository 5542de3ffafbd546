// The provider sends its window here. Only pages of this origin in this browser hear the channel.

new BroadcastChannel("login").postMessage(Object.fromEntries(new URLSearchParams(location.search)));
history.replaceState(null, "", location.pathname);
close();
