# phone-700: a phone can lose its place at relays that have no link to spare (open)

**Found by** [custody-227](custody-227-phones-take-peers-places.md)'s scene, which failed now and then. It failed in one of three runs on `496e881b` too.

**How it shows.** Every relay is at its limit of open files, and more phones wait. After a cut of 2 s between the zones, a phone that was connected has none, and her bundle waits for a connection for as long as the crowd stays.

**Cause,** likely and not traced. She hears `no_second_zone`, and leaves her relay for another that has no room. A waiting phone takes her place.

**Open.** No fix has been tried.

**Tests.** `test_a_phone_keeps_its_place_through_the_cut` is the former scene. It is heavy, and expected to fail. custody-227's scene now has a phone send that is served after the cut, whichever that is.
A second reader found that as strict: on 0.5.0 it fails, with every relay cut from its peers.
