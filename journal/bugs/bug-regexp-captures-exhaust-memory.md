# A regular expression took gigabytes, or minutes on one line

Found by an independent tester (a model) of the limits. A `regexp` stage with 15,000 groups took gigabytes on all three replicas.
Reading the code found the other three ways below.

## Cause and fix

| What RE2's `max_mem` does not bound | Now |
|---|---|
| The captures of each NFA thread | Groups times instructions is limited, and charged before a match |
| The parser, which expands repetitions and Unicode classes first | Both are counted in the text, before it is compiled |
| The time of a match, which cannot be interrupted | See below |
| 64 expressions in each of 8 slices | Those after the eighth get memory in proportion to their size, and are charged |

A limit on text times instructions alone would refuse `\pL+` on a line of 250 kB, which the DFA searches in a millisecond. So
beyond that product a match runs under RE2's hooks: it is refused when the DFA gives up, and checks for cancellation
whenever the DFA's cache is full. Groups are captured only from a match within the product.

The first limit was 2^28 and counted instructions. Another tester (a model) showed that it refused an expression for e-mail
addresses on a line of 4 kB. A class has many instructions but only one live state, so the limit now counts positions in the
expression, and is 2^30.

## Cost

RE2 is linked statically, because Debian's shared library does not export the hooks. A hostile match can hold a worker for about 10 s. A query fails
if an expression with hundreds of positions needs the NFA on a line of a few MB.

## Test

`RegexLimitTest`.
