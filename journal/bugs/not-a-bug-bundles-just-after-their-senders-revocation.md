# Bundles that came just after their sender's revocation had left the relay before

In one large run of 0.3.0, seven bundles reached a recipient after their sender's revocation was committed. That run cannot be traced, so we played the case on today's programs.
A recipient followed from another network namespace, over a link of 20 KB/s that acknowledges nothing before it has arrived. Its sender had 1,000 bundles of 500 bytes accepted, and was revoked. Each row ran once.

| the link | bundles in all | after `revoke` returned |
| --- | --- | --- |
| Dropped every packet from before the sending until the commit | 0 | 0 |
| A round trip of 20 ms | 170 | 28, all within 6 ms |
| A round trip of 1 s | 53 | 0 |

So nothing that was still in the relay's socket came. The 28 reached the application sooner than a packet crosses that link, so they had left the host, which is [where the fence ends](../../docs/promises.md#where-the-fence-ends).
That would explain the seven too, but does not prove it of them.
