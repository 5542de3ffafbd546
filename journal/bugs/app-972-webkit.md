# app-972: the app was blank, or stopped, in WebKit

Fixed. Its check for a usable browser threw where `navigator.storage` is missing, and it knew only the standard's name for a file that is in use. The scenes give Chromium both traits. No WebKit has run it.
