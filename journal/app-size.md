# Room under the app's 1.5 MB

The app had 1.48 MB, and fixes keep adding to the device core. These are `app/build`'s figures.

| change | size |
| --- | --- |
| Panics abort with no words, measured together with a dozen fixes of the app | 1.45 MB |
| The standard library's `optimize_for_size`, and `tracing` compiled out, measured together | 1.38 MB |

A panic's words reached only the browser's console, and `PANIC=abort app/build` keeps them. Nothing in a browser listened to the log. What the smaller standard library costs in speed was not measured.
