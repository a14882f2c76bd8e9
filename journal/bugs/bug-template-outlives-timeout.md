# A template ran on after its query had ended

Found by an independent tester (a model) of the limits. Four queries with `trimAll` on texts of 2 MB held the query workers of all
three replicas for half an hour.

## Cause

Cancellation was checked only between lines, and a function was charged for the length of its arguments after it had returned. Nothing
that a stage made of a line counted as query memory.

## Fix

- Trimming, `contains`, `replace` and patterns take linear time.
- Every loop of a stage or function that a query can multiply reports its work to a `WorkGuard`, which checks for cancellation and
  limits the CPU time for one line. Cancellation alone would leave a worker held for 30 s. A limit on counted steps would have to assume that
  each match of `regexReplaceAll` reads the rest of the line, and so refuse ordinary queries.
- Stored texts, label values, template values and decoded distributions are charged before they are allocated.
- A chain of `_extracted` conflicts is resolved once for each name, and series keys are batched by size.

The limit first applied to all values of a granule's column together, and another tester (a model) showed that this refused a list
of 1,500 ids on short lines. Leaving the remaining values to the stages was worse, because each step evaluates the column again. It now applies
to each value, so a slow label filter can hold a worker for a whole granule, until its query is cancelled.

A deletion's filter uses the same scanner, and so the same limits.

## Cost

Stages add a counter update for each label and each filter. A template function on a text of over about 25 MB exceeds the default
`--query-memory`. A tail delivers a line on which a stage or a filter exceeds a limit, with `LimitExceededErr`, and so runs its filters again as it renders. At first a later filter could still discard
such a line silently, which another tester (a model) found.

## One match

RE2's NFA, which finds capture groups, has no hook and cannot resume, so one match held its worker for up to about 10 s after the time limit. A
lower fixed limit would refuse ordinary expressions on lines of 200 kB. A match now starts only if its worst case, at 10 ns a step, ends within a
second of the query's deadline. Later rounds of a query send the remaining time instead of the whole timeout.

So a query with such a match can get the time limit's error up to 10 s early, and a `--query-timeout` under 11 s lowers the limit of steps. A match that has
started still runs to its end if the client disconnects, so `ACancelledQueryStopsWithinAMatch` is expected to fail. `NoMatchStartsThatMayOutlastTheTimeLimit` shows the bound.

**Failed attempt.** With the limit lowered to 10^8 steps, no match takes over about a second. On real processes, that build refused 10 of 19 ordinary searches that take
under 0.5 s today: `error.{0,200}timeout` and an e-mail address on a line of 256 kB, `(?s)^(?P<head>.{0,1000})(?P<rest>.*)` on 64 kB, and all on 1 MB.
`OrdinaryExpressionsWithLargeProgramsMatchLongLines` failed too. The worst case is tens of times the usual one, so no bound is both short and above what users bring.

Three ways to stop it were considered and not built. A thread of its own would free the worker but not the processor. Overwriting the text with invalid UTF-8 would end the
NFA, but is a data race. Timing a prefix predicts nothing about the rest of the text.

## Test

`TemplateLimitTest`, `StageLimitTest` and `WorkGuardTest`.
