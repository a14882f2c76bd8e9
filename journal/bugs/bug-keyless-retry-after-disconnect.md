# A keyless retry right after a disconnect was stored twice

Found by an independent tester (a model) of the core. A client closed a kept-alive connection and retried at once at the same node.
About 250 of 320 lines were stored twice.

## Cause

Such a connection is polled every 20 to 50 ms. The first attempt therefore still held its key when the retry arrived.

## Fix

A keyless insert's connection is watched directly until its response. Then 2 of 320 were stored twice; a disconnect can still cross the acknowledgement.

## Cost

Up to four more `epoll_ctl` calls for each small keyless insert.

## Test

`HttpTest.DisconnectOfAKeylessInsertIsSeenBeforeItsRetry`.
