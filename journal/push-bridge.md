# The push bridge stores nothing

**The problem.** A relay's wake is an empty, unsigned POST to one URL. Browsers' push services want a VAPID signature, UnifiedPush wants an encrypted body, and each phone has an endpoint of its own.

| option | verdict |
| --- | --- |
| Relays call the services themselves | Every relay would hold the key, and call hosts that phones choose, from the process that keeps the fence |
| Phones register with the bridge, for a random token | A public door with no way to tell phones from others, and a table to bound, back up and share between zones |
| The bridge seals the subscription into a token | No table, but still the public door, and a token as long as the next one's |
| **The token is the subscription** | Chosen. It travels on the link that already proves the phone, and relays already keep three copies |

The price: a token may have 1,536 characters in place of 256, and goes out with every connection. That is 360 bytes for an endpoint of 190. A seized relay learns the endpoints of its phones, and can write to those that ask for no signature, so an application must trust nothing in a push.

A phone chooses its endpoint, so the bridge calls only listed origins, with no default list, follows no redirect, and takes nothing but a host and a port before the path.
A service's 503 goes back as 429, since after a 503 a relay would pause the other services' tokens too. Each origin has its own 64 calls at once.

**Tests.** ntfy 2.21 takes any body, so it cannot show wrong encryption: `http_ece` opens what comes out of it, and PyJWT checks the signature at a mock over TLS.
Both took a message whose stated record size was the record's own, as `web-push-native` writes it. RFC 8291 wants a greater one, so the bridge sets it, and the test looks at the field.
No browser's push service was tried.

## Whom a refusal concerns

Push services answer 400, 401 or 403 both for a stale subscription and for a bridge that they do not believe. A relay retries the first quietly, and reports the second. This is the third rule (wake-970).

| rule | how it failed |
| --- | --- |
| Every 403 is the subscription's | `status` was well while no phone was woken (wake-400) |
| It is the bridge's, unless a push was accepted since the second refused endpoint | Two stale phones, an idle bridge, or Mozilla's 401 and Apple's 400 kept `status` degraded |
| It is the bridge's after many different ones in a row | Not built. A later custodian's bridge sees little but stale subscriptions, so a large fleet would reach any count |
| It is the subscription's, unless that same one has been accepted before, or the service names the token | **Chosen.** A subscription's key never changes, so that is evidence and no guess |

A bridge that is refused from its very start, in other words than Apple's, is reported only by the relay's own count: no known token since its start, or 20 unknown ones in a row.
The test of the bridge's answers had demanded 502 for a first 403, which is the idle bridge's bug, and now demands 404. wake-400's scene is unchanged.
The other side of this is app-971: the app kept its subscription after a change of key, and now compares the two at each unlocking. None of it has met a real push service.
