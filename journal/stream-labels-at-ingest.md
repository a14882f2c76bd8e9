# Stream labels and detected levels at ingest

## Problem

Ingest rewrote the labels `level`, `service` and `service_name`, and stored labels and metadata alike. So
`{level="ERROR"}` matched nothing, streams could not be counted, and lines without a level label had no `detected_level`.

## Choices

- **Labels are fields with a reserved prefix**, sorted by name. Parts need no new structure for them.
- **The level is detected at ingest**, because the volume histogram must not read messages. One vector pass looks for
  three letters of each level word, and for `eve` or `lvl`, which every level key contains. Only a line with the latter is
  read as JSON or logfmt.
- **Plain text gets one stream label.** On a row without any, the level counts as pushed, so a detected `warn` would hide
  the parsed value in `| logfmt | level="WARN"`. The first version always used `service`, which then hid a parsed `service`
  behind `unknown_service`.
- **JSON events without a level get none.** A word in their message would add a member that the sender never wrote.
- **Split objects are reunited when they are rendered.** Moving `log.level` out of its object at ingest was written first
  and discarded: it leaves stored rows broken, and OTLP needed a second mechanism for maps of one name.

## Cost

Instructions in `decode_batch` against 0.1.0, counted by callgrind (AVX2) for `ingest_decode FILE 2000 FORMAT` on 10,000
lines. Timings on the shared host varied twofold. The input has 30,000 services, so most streams hold few lines.

| Input | Change | Added work |
|---|---|---|
| NDJSON | 0% | |
| NDJSON with pino's names | +3% | |
| Elasticsearch bulk | +3% | |
| OTLP protobuf, JSON | +17%, +13% | Two more fields in each row: a stream label and `severity_number` |
| Loki protobuf, JSON | +14%, +26% | Two more fields in each row: `level` and `service_name` |
| Plain text | +129% | Detection, a stream label and the body's hash, where there was only a copy |

Two NDJSON fields that repeat the level and the service, standing in for Loki's labels, take `part_benchmark` from 35.8 to
37.6 B a line in new parts, and from 21.8 to 22.0 B after merging.
