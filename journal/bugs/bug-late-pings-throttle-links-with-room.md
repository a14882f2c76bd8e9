# Late pings throttled links that had room

**Found by** the main job on separate machines, where acknowledgements took 43 s at a cold start and 15.9 s after a site's loss. A tester then reproduced 21 to 31 s on one host, in four ways:
sites that are 30 ms apart, and late packets during a cold start, a gateway's death or a burst. No line was lost.

**Cause.** `LinkWindow` took every late round trip for a queue, and never checked what the link carried. It then admitted 128 KiB for each ping, which is a few MB/s. While uploads waited, it accepted no delay as external,
and its guaranteed rate could not rise. So the throttle disabled both of its exits. Pings to gateway-only nodes were also compared with a minimum round trip of 0.

**Fix.** The window shrinks only while the machine's byte rate stays at its peak, and pings record their minimum. [full-links.md](../full-links.md) has the rule, the alternatives and the limits.

**Tests.** `LinkMeterTest`, the uploads in `LinkCredits`, and these scenarios of the load simulator. The last two send 77 MB/s to each gateway, with packets that are 30 to 90 ms late.

| Scenario | Longest acknowledgement before | After |
|---|--:|--:|
| `slow-gateway-link` | Some never came | 1.6 s |
| `late-cold-start` | Most never came | 1.9 s |
| `late-gateway-loss`, which ends at 115 MB/s | Some never came | 1.3 s |
