# Merges and rebuilds that keep up with inserts

See [the send budget's bug](bugs/bug-inserts-use-up-the-send-budget.md) and [the serial merges' bug](bugs/bug-merges-run-one-at-a-time.md).
