# Exports and uploads timed out on slow links

Found by an independent tester (a model) of the clients. `query --all` failed at 10 Mbit/s, and `insert` at 4 Mbit/s.

## Cause

Each attempt had 60 s, whatever its progress.

## Fix

The timeout counts silence, by the kernel's counts of acknowledged and received bytes. An upload may stay silent for as long
again as it took to send, because a tunnel buffers it. A failed `/ready` probe counts only if the request is silent too. After
an attempt that sent for 25 s has failed, uploads take turns, since a node refuses each below 16 KiB/s.

## Cost

One system call every 250 ms for each request.

## Test

`ApiClientTest.DownloadThatProgressesOutlastsTheAttemptTimeout` and `ApiClientTest.UploadThatProgressesOutlastsTheAttemptTimeout`.
