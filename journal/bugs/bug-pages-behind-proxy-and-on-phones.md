# The pages blamed the node for a proxy, and did not fit a phone

Found by an independent tester (a model) in Chromium. After a proxy's session had ended, the header said that the node does not answer, and
linked to nodes past the proxy. A 502 showed as HTML source. At 390 px, patterns and Sign out left the screen.

**Cause.** The header treated every failure alike, and neither it nor the table of patterns could wrap.

**Fix.** An error of a proxy is named as such, and has no links to nodes. The header and the rows wrap. Badges have darker
text, for a contrast above 4.5:1.

**Test.** `tests/ui/test_sign_on_proxy.py`, and `test_a_narrow_screen_shows_the_patterns_and_the_whole_header`.
