# Overload

These mechanisms have been replaced by [byte credits](byte-credits.md).

## Problem

With the CPU saturated, a cluster used 13 cores and acknowledged almost nothing until its clients stopped. Gateways decoded
and forwarded every request, so every piece timed out; each timeout caused a hedge and a client retry, which added load.
The memory budgets never refused anything, because the queues that mattered were queues of time.

## Design

| Mechanism | Why |
|---|---|
| A window of 1.25 part intervals of measured goodput, applied before decoding | By Little's law it bounds the latency, wherever the bottleneck is. A fixed limit would be wrong for every other machine. |
| No limit until there is congestion | A burst on a healthy cluster must not be throttled to the previous second's rate. |
| Congestion is a late event loop (40 ms), or a majority of late attempts | One failed writer delays nearly every mixed batch, but only a minority of pieces. |
| The share with the least admitted work goes first, and its newest request | A storm cannot starve other services, and the newest client is the least likely to have left. |
| One hedge per ten pieces during congestion | Hedges cannot multiply the load. |
| Refusals at least 2 ms apart | A refusal costs about 100 µs, and many clients retry at once. |

They landed together, and were not measured one by one or against the commit before them.

## Measurements

`measure_overload.py --rate 3e5 --senders 800 --services 6000 --burst-factor 6`: two cores, and 1.8M lines/s from 10 to
40 s. Thousands of acknowledged lines a second, in steps of 5 s.

| Machine | Goodput | Lines never acknowledged |
|---|---|---|
| Zen 3, otherwise lightly loaded | 230 300 1081 1376 1311 1317 1335 1528 1360 1075 801 676 60 | 0 |
| | 193 300 872 1351 1337 1453 1605 1226 1224 1089 818 907 74 | 0 |
| | 190 299 1010 1455 1294 1404 1585 1254 1373 995 994 512 84 | 0 |
| Zen 5, load average 60 to 130 | 217 300 749 1407 1325 1191 1019 1125 1161 1226 777 491 499 261 53 80 130 266 171 5 | 0 |
| | 210 300 611 902 1041 1068 1106 1153 1024 916 753 735 827 394 473 282 221 336 | 0.5M |
| | 211 300 60 0 0 0 0 0 64 614 1190 1052 146 977 2046 673 | 25.6M |

With its own two cores the cluster keeps its goodput. No acknowledged line was lost or duplicated in any run, including three
at load averages of 140 to 2,000, where goodput fell to a few percent.

## A gateway that resumes

At 2M lines/s, some inserts took 6.5 to 7.1 s just after a frozen machine resumed, in four runs of four. The fault
scenarios had missed it, because their load fits in the window's minimum of 8 MiB. The resumed gateway saw all its attempts
end late and had measured no goodput, so it set the limit to that minimum under 55 MB/s of traffic. It refused 2,010
requests while the limit grew back. Setting no limit for two seconds after a gap in the measurements gave three
runs without a refusal, and maxima of 1.62, 1.70 and 1.58 s.

That was a special case of a wider fault. Whenever latency exceeds 1.25 intervals for a reason other than the cluster's own
queue, such as slow commits, goodput is the limit divided by that latency, so the limit shrank in every epoch. One run stayed
at the minimum for 15 s. The limit now follows a recent maximum of the goodput, which falls by at most 5% in an epoch with
traffic. That replaced the special case.

## Cores that other programs take

One run above acknowledged nothing for 25 s. To reproduce it, busy loops in sessions of their own shared the cluster's two
cores, under `--rate 1e5 --burst-factor 12`. One run each:

| Busy loops | A node's share of a core | Goodput, thousands of lines a second |
|---|---|---|
| 8 | 0.2 | 119 to 372 throughout, at 363,000 lines per CPU-second |
| 24 | 0.07, by arithmetic | 0 for the 60 s in which the loops ran, even before the burst; then it recovers |

So the zero is not caused by the load. In the second run gateways answered no probe within the client's timeout: such a
node is frozen most of the time, and all three were.
