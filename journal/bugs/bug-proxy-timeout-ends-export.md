# A load balancer's 504 ended an export

Found by an independent tester (a model) of the clients. One frozen node behind an HTTP load balancer gave exit code 3 without a retry.

## Cause

Only a stall without a response, and only in the first attempt, [restarted the retry timeout](bug-export-behind-proxy.md).

## Fix

502 and 504 count as stalls, and the first stall that lasts half the retry timeout restarts it, whichever attempt it is.

## Cost

A request can fail one stall later.

## Test

`ApiClientTest.TimeoutOfAProxyDoesNotUseUpTheRetryTimeout`.
