# Word searches on a full hour

## Problem

On a full hour of the main job, word searches and newest-N scans took half of the query workers. A search of all services decompressed the same 289 fragment sections of [rollups](stored-rollups.md) each time, which are 47 MB of text.
