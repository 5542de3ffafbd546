# Room under the app's 1.5 MB

The app had 1.48 MB, and fixes keep adding to the device core. These are `app/build`'s figures.

| change | size |
| --- | --- |
| Panics abort with no words, measured together with a dozen fixes of the app | 1.45 MB |
| The standard library's `optimize_for_size`, and `tracing` compiled out, measured together | 1.38 MB |

A panic's words reached only the browser's console, and `PANIC=abort app/build` keeps them. Nothing in a browser listened to the log. What the smaller standard library costs in speed was not measured.

## Packing it better

By 0.7.0 the first load was 1.535 MB, of which the engine had 1.407 MB: 3.5 MB of WebAssembly under gzip. No part of it stood out. The device core had about a third, B-trees for its many key types 9%, and the cryptography's C 9%.

| change | saves | cost |
| --- | --- | --- |
| **A TLS client's provider that names only what links use**, in the place of rustls's default | 24 KB | None |
| `wasm-opt -Oz` (binaryen 108), under gzip | 36 KB | 47 s of processor in each build. Under zstd it saves 6 KB |
| Zopfli in the place of gzip | 62 KB | 9 s in each build |
| **zstd at level 19**, unpacked by `fzstd`, which has 8 KB | 254 KB | Unpacking takes 103 to 111 ms at each start, against 67 to 72 |
| Brotli | 331 KB, less a decoder | Not every browser unpacks it on request, and a decoder needs a large dictionary |
| xz, unpacked by `xz-decompress`, which has 20 KB | 354 KB | 158 to 193 ms |

The times are of three runs each in Node 20, on a busy machine. The two in bold were taken, and give 1.25 MB. xz was not, since the first load comes once, and every SOS from a closed app waits for a start.
