// JSON events in the shapes of common loggers and shippers, and the rows that ingest makes of them.
#pragma once

#include "ingest/insert_request.h"
#include "support/seeded_random.h"
#include "unit/query/test_cluster.h"

namespace wintrail {

// Its timestamp lies within a few minutes of kFirstEventTimeNs, and its message is not JSON.
std::string draw_event(SeededRandom& random);

inline constexpr int64_t kFirstEventTimeNs = 1'799'971'080'000'000'000;  // Two minutes before a midnight in UTC.

// `format` is kLines, kElasticsearchBulk or kLokiJson. The rows are in the order of `events`.
std::vector<TestRow> ingest_events(const std::vector<std::string>& events, BodyFormat format = BodyFormat::kLines,
                                   uint32_t format_version = kClusterFormatVersion, DecodeParameters parameters = {});

}  // namespace wintrail
