# Where the main job's time goes

## The question for separate machines

One host cannot show what an insert or a query waits for when links, disks and processors are separate, nor which machines
are last after a fault. The run has 60 shards on 180 nodes, which is the main job's full size.
