# Searching a busy service for a new word

[Stored rollups](stored-rollups.md) have replaced this cache, and kept its fragments.

## Problem

Queries pick services by their traffic, so the mean substring count covers 100M lines, and one in eleven covers the
busiest service's 660M. At 14 ns a line, 40 such queries a second need 56 cores, and the busiest service needs 5 cores on
each of six machines. The benchmark hid this twice: its runs held 75 s of data, and it repeated one term, which the count
cache answered. It now draws from six terms, and a unique comment keeps the count cache out.

## Options

| Option | Result |
|---|---|
| Cache counts by query | Kept for dashboards. It does nothing for a new term. |
| Tune the scan | Not built. No function has more than 6% of the profile, and the gap is a factor of 30. |
| Spread a shard's scan over its three replicas | Not built. It cuts latency by 3 at best, cuts no CPU, and triples the caches. |
| A word index in the part | Not built. Ingest would pay for every service, and ClickHouse's doubles the storage. |
| Row counts by template, written by merges | Not built. A merge copies a busy service's granules without decoding them, and would have to decode them. |
| **Row counts by template, built by the first search and cached** | Below. It costs nothing for services that nobody searches. |

A summary covers up to 32 consecutive granules of one service, and lists (template, level, row count). The summaries of a
service share one dictionary, so a query searches the text of each template once and then adds integers. Calculated for
the busiest shard-hour: a dictionary for each summary would take over 100 MB, and counts for each granule 40 MB, against
about 10 MB for this layout.

When the cache is full of summaries that were used in the last 20 s, it refuses new ones. With plain LRU, a scan slightly
larger than the cache would rebuild everything each time, at 1.7 times the cost of having no cache. Concurrent queries
wait for a summary that is being built, because they visit groups in the same order and would all build each.

## What each change gained

CPU milliseconds for one shard-hour of 3,000 services (Zipf exponent 1.2), of which the searched one has 26M lines. Each
query's text is unique. Means of at least five queries, on a shared 32-vCPU VM with a load average of 30 to 55.

| Change | Search | Before | After |
|---|---|---|---|
| Summaries | Count of `timeout` | 357 | 7 to 12; the first takes 610 to 860 |
| Summaries, which log queries consult after 32 granules without a match | Newest lines with an absent word | 237 | 6 to 9 |
| Rule out templates whose variables cannot complete the word | Count of `failed`, in a service of 27,000 lines, which has no summaries | 20.5 | 11.6 |
| Both | Count of `failed` | 2,445 | 9 to 16 |
| Compare digits with the variables before rendering | Count of `1234567` | 4,790 | 2,230 |
| The same | Count of `10.1.17.4` | 3,840 | 2,570 |

**`failed` cost seven times as much as `timeout`**, which nobody had seen because every measurement used `timeout`. Its
first and last two letters are hex digits, so they might lie in a hex value, and every row whose template had `il` and a
variable was rendered. Now the bytes around `il` must fit too.

**The digit filter first made two searches slower.** `in 123` went from 1,400 to 1,950 ms, because few rows were
candidates and the filter made six passes over all numbers; its passes now have a budget that grows with the candidates.
That budget then let the IP address use only `10` and `1`, which every address has (4,550 ms), so three passes are always
allowed. For a hex id it added 8% to Q5, until it looked for the id itself instead of its digits.

## From templates to fragments

On the incident mix the cache did nothing. One line in 70 is a stack trace, nearly every trace is a distinct template, and so
groups exceeded its size limit. A new word then cost 24 ns a line: 2.9 s for all services of one shard-hour, and 138 ms for
a service drawn by its traffic. At 60 shards those two kinds alone would have taken 55 cores.

Whole templates are also too many for small services, which hold a third of the lines. Words such as methods, paths and user
agents multiply: one access log statement has 1,250 templates, in every service.

| Option | Verdict |
|---|---|
| Keep whole templates, and only the words of traces | Not built. Calculated: 280 KB for each service, so 100 services fit, and a scan of all gains 2.3 times. |
| Row counts by word | Not built. The smallest (about 20 MB, calculated), but it cannot count a phrase such as `GET /`. |
| Prove the benchmark's unique second word absent, and reuse the cached count of the first | Rejected. It would win only because the benchmark has six first words. |
| **Row counts by fragment**, the text between two variables, with one dictionary for each shard | Chosen. It counts any word or phrase that no variable completes. |

Counts of fragments add up only if no row has two that match. So a fragment carries its ordinal in the template, and a hash of the
bytes after the template's variables, its *family*. Matches at one ordinal, or in different families, are in different rows.
In the remaining cases a count is exact if the other ordinals match all rows of the family, and otherwise the granule is scanned.
Fragments without a letter are left out, which by calculation saves half of the counts.

Worker CPU for one shard request on 130M lines, one run each, on a shared VM at a load of about 40:

| Search for a new word | Before | After |
|---|---|---|
| Count by service, all services | 2,880 ms | 680 ms |
| Count in one service, drawn by its traffic | 138 ms | 14 ms |
| The first two searches of all services after a start, which build the summaries | | 10,400 ms together |

## What remains

- **The roofline** of a search of all services is the summaries alone: about 130 ms. The rest scans about 16M lines that no summary
  can count: the small services of the part that the window's start cuts, the skewed lines, whose runs span hours, and the unmerged
  parts. Counts for each minute would end the first, but were calculated at 135 MB.
- **A word of a stack trace's frames** scans every granule whose traces have it. Whole templates counted those while traces were few.
- **Summaries are not stored**, so each replica builds them after a start or a failover, at about twice the cost of a scan.
- **A substring with digits** depends on the variables, so summaries only skip the groups that lack its text.

## Hints for the granules that are scanned

Five sixths of a search of all services was the scan of granules that the window cuts, and 30% was decompressing the lines of their
stack traces. Such a granule usually has a summary, which cannot count it, but proves that no line has the word, or that no row has
the word of a negated filter. The scan now skips those. The remainder is flat: templates 10%, system calls 17%, timestamps 8%.
