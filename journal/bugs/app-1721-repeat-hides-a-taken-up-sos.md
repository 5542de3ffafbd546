# app-1721: sending an SOS again hid that it was taken up

**Found by** a review of the SOS, and confirmed in Chromium.

**How it showed.** The desk has taken an SOS up, and a colleague has missed it. She taps "Send to those who missed it". The banner then said that her SOS had not left, and "I no longer need help" would have gone to that colleague alone.

**Cause.** Any SOS that was queued became the open one.

**Fix.** A repeat for some recipients belongs to the open SOS. The banner, the ending, the redirection and the lock all read the same `OpenCall`. A new SOS still takes the old one's place, since it may have other words.

**Test.** "an SOS that is sent again to one who missed it stays taken up, and its end reaches all", in `app/tests/calling.js`.
