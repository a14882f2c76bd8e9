# The level and the service of a container's line

## Problem

`{"log":"… ERROR db down","kubernetes":{"container_name":"app","labels":{"app":"loan"}}}` had no level, and every container named
`app` was one service.

## The level

A level is in neither the batch key nor the routing, so a retry across the upgrade is still recognised. It is detected only in lines
that a collector has wrapped. Detecting it in every message would make `{"message":"no error found"}` an error, and would slow NDJSON without levels.

The first version only set the level, and `| json | level="WARN"` then found nothing: on a row without stream labels, the level is a
stream label and renames the parsed one. Omitting the level where the spellings differ would miss most JSON loggers, and `pattern` can
parse one from any text. The second version gave such a row the stream label that plain text has. A comparison with 0.3.0 showed what that cost under `/loki`:
the fields became structured metadata, so an ungrouped count had one series for each `line_id`, and the row was no event, so `| json | __error__=""`
dropped exactly the lines that had a level. The row now has an empty field `level` instead, which is neither a label nor shown, and only lets a parsed level keep its name.
Replicas of 0.3.0 would ignore that mark, so detection waits for format version 4.

## The service

The service selects the shard group, and each group recognises a retry alone. If a retry meets another rule, its rows move to a
group that has not seen them, and are stored twice. Under the same key they can also be lost, if that group has stored another piece.

| Option | Result |
|---|---|
| Switch at the raise of the format version | A retry crosses the raise, and nodes learn of it a second apart. |
| Switch then, and look up the former key | This is the emulation that was just deleted. A first attempt that is still in flight defeats the lookup. |
| Switch by the line's own timestamp | Undated and future lines differ between releases, and it orders by a clock. |
| Only document `service_field` | Safe, but every new user meets the fault first. |
| **Chosen: fix the rule when the cluster is created** | No retry can meet two rules. Dashboards of existing clusters keep their service names. |

The cost is one flag in the map, and that older clusters need `service_field=kubernetes.labels.app`. The label applies only to
generic names, unlike in Loki, so that a sidecar such as `istio-proxy` stays a service of its own.
