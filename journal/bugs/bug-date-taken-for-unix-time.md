# A deletion took a date without separators for a Unix time

**Found by** an independent tester (a model), as a lead; then reproduced on real processes.

**How it showed.** `admin delete --until 2026010912` deleted the lines before 2034. Through either API, `start=20260109` deleted from 1970 on.

**Cause.** A number of ten digits passed the command's lower bound of 2001, and the APIs have no bound.

**Fix.** All time flags and both deletion endpoints refuse a number that is plausible as `YYYYMMDD` or `YYMMDD`, with an optional time, but not as a Unix time.
Plausible means between 2001 and a year ahead, so Unix times of the present keep working, also from 2033 on. Refusing every end in the future would have
broken programs that pass 2147483647 for "no end".

**Wrong guess.** The first fix required a valid calendar time. Another tester (a model) deleted today's lines with `--until 2026010824`. Hour 24 and any day up to 31 now count, and so do
`YYYY`, `YYYYMM` and eight digits that end with the year. Other small numbers stay Unix times in the APIs, as documented, and so does any number with a fraction, such as `2026010912.0`.

**Cost.** A Unix time before 2001 or over a year ahead is refused if its digits spell such a date. Queries through the API are unchanged.

**Tests.** `LogSearchTest.TimeFlagRefusesADateWithoutSeparators` and `test_loki_api_includes_the_end_and_refuses_ambiguous_requests`.
