# The web UI showed lines after a sign-out

Found by an independent tester (a model) of the web UI in Chromium. While the serving node was paused, the lines stayed after a sign-out.
After a link to another node and a sign-out there, Back led to the first node, which was still signed in.

## Cause

A sign-out only reloaded the page, which needs the node. Each origin has its own session storage, and no page may contact another node.

## Fix

A sign-out clears the page and opens the prompt without a request. A link to another node removes the token, and so does arriving
from another origin, which covers an address that was typed.

## Cost

Going to another site and back needs the token again. The check on arrival needs the browser's Navigation API.

## Test

`test_sign_out_clears_the_page_while_the_node_is_paused` and `test_sign_out_on_another_node_also_covers_the_history` in
`tests/ui/test_sessions.py`.
