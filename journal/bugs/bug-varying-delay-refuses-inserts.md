# A varying network delay made writers refuse inserts

- **Found by** the load simulator's `slow-network`, whose goodput fell from 0.96 to 0.88 when unrelated changes shifted its random draws.
- **Symptom.** With a delay of 0 to 250 ms on idle links, writers refused offers for lack of room on their link. The retries added to the load.
- **Cause.** `LinkWindow` forgot an external delay at the first short round trip, and then took the next long one for its own queue. Also, one piece above
  the guaranteed rate made its whole offer wait for that window.
- **Fix.** The estimate falls over about 64 round trips. Pieces within the guarantee get an offer of their own.
- **Cost.** After an external delay ends, a real queue may be tolerated for those round trips. A congested writer gets up to twice as many offers.
- **Test.** `LinkCredits.OneShortRoundTripDoesNotMakeAnExternalDelayShrinkIt`, and `load_simulation_slow-network`.
- **Failed attempts.** Separate offers alone gave 0.81 with seed 4, and 16 round trips gave 0.93. With 64, seeds 1, 2 and 4 give 0.99 or more.
