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

**On real processes,** with TLS and a router that delays packets. The host was shared, and other runs used the same six cores.

| Case | Longest acknowledgement before | After, in each run |
|---|--:|--:|
| Sites that are 30 ms apart | 26 s | 1.5, 1.3, 1.4 s |
| A cold start at a late gateway | 29 to 31 s | 1.6, 1.5, 1.5 s |
| A burst at a late gateway | 24 to 25 s | 1.4, 1.2, 1.5 s |
| One of three late gateways dies | 21 to 26 s | 1.9, 2.4, **2.9 s** |
| 77 and then 115 MB/s at one gateway, whose packets become 20 to 60 ms late | 15.8 s | 1.8, 1.9 s |
| The same, late from its cold start | 3.0 s | **2.6, 2.6 s** |

The 2.9 s were not traced. The last row is [the ramp of the credits](bug-cold-start-waits-for-credit.md).

In one complete run each, `upload-flood` passed with a goodput of 50%, and failed with 37% before. `saturated-links` passed on both builds. Its p99 rose from 1.08 to 1.14 s, against a limit of 1.2 s;
a link now counts as full 100 to 300 ms later.
