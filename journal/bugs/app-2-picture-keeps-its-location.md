# app-2: a picture kept its location under "without location"

**Found by** independent testers of the web app and of the interfaces' contracts.

**How it showed.** A PNG beside a JPEG left with its position while the tick was on. So did a JPEG that was named `IMG_0042`.

**Cause.** The app cleaned what `File.type` called a JPEG, and a browser guesses that from the name.

**Fix.** `photos.ts` goes by a file's first bytes. A JPEG, PNG or WebP is drawn anew as its own kind, and a rarer kind as a JPEG if the browser can read it. Every other file is named under the tick as going unchanged.
A tap on Send that comes before an uncleanable picture is named sends nothing.

**Not chosen.** To name only the kinds that are known to hold a location. Films, PDFs and archives can all hold one, and such a list is never whole. To cut known chunks out has the same fault, and keeps embedded thumbnails.

**Tests.** `test_png_keeps_its_location_under_the_tick.py`, `test_jpeg_under_another_name_keeps_its_location.py`, and "pictures are cleaned by their contents" in `app/tests/files.js`. No test has a readable HEIC, AVIF or TIFF, or an animation.

**Cost.** A map or a screenshot in a PNG now shrinks to 1,600 pixels unless she clears the tick.

**Review.** Sixteen files went through Chromium. A JPEG (also in CMYK, with a second picture, or with bytes appended), a PNG, a WebP and an AVIF lost their metadata. A HEIC (also named `.jpg`), a TIFF and four kinds of animation kept theirs, and each was named first.
