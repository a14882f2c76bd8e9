# The first acknowledgements of a cold start took seconds

**Found by** the main job on separate machines: when the full load began on an idle cluster, acknowledgements took 4.1 to 4.6 s, with no refusal.

**Cause.** A gateway's credit starts small and is earned from the rows that writers have taken. It is worth 250 ms of their rate, so it grows quickly only if a transfer takes much less.
At a cold start, writers have given no credit either, so most rows are offered and then read, over TCP connections that are in their slow start. All new client connections also share one flow's account.

This was traced in the simulator and on one host. That it is the whole cause on separate machines has not been shown. On one host, 77 MB/s began at one gateway with 167 senders:

| The gateway's packets | Credit held in the first 2 s | Requests that waited for credit | Longest acknowledgement |
|---|--:|--:|--:|
| Timely, with the fix | Up to 5 MB | 0 | 1.1 s |
| 20 to 60 ms late, with the fix | Up to 19 MB | 48 | 2.6 to 2.8 s, and 4.3 s beside a second cluster |
| The same, before the fix | Not measured | Not measured | 3.0 s |

With late packets, the clients' connections also took a second to open, and all processors were busy. Loading the batch keys took 7 ms.

**Fix.** An account that runs out of credit for the first time in 10 s gets an advance, which decays like earned credit: 16 MiB for a size class, and 4 MiB for the flow of new connections. A single service gets none.

| `late-cold-start`, six seeds | Longest acknowledgement |
|---|--:|
| Before | 2.2 to 2.5 s |
| Transit time earns credit too | 1.9 to 2.5 s |
| Eight times the free credit, always | 1.3 to 1.7 s, but a lasting overload would queue eight times as much |
| An advance of 2, **4** or 8 MiB for each free request | 1.8 to 2.1, **1.3 to 1.9** and 1.3 to 2.0 s |

**Late packets still miss 2.5 s in the first second.** With an initial link window of 8 MiB instead of 1, and four times the advance, one run took 1.6 s. That was not tried against the floods, so it is not in the product.

**Tests.** `Credits.LoadOfManyServicesThatBeginsAtOnceDoesNotWait` and `Credits.NewConnectionsThatBeginAtOnceWaitOnlyBriefly`.
