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
