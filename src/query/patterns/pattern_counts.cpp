#include "query/patterns/pattern_counts.h"

#include <absl/container/flat_hash_map.h>

#include <charconv>
#include <numeric>

#include "query/logql/parser.h"
#include "query/patterns/pattern_clustering.h"
#include "query/patterns/signature_classifier.h"
#include "query/patterns/signature_limits.h"
#include "query/pipeline/label_names.h"
#include "query/series_key.h"

namespace wintrail {
namespace {

// Well below what exhausts a query's memory, which depends on the replicas' parts. This limit depends only on the
// lines, so every replica leads to the same patterns.
constexpr uint64_t kMaxKeyBytes = uint64_t{32} << 20;
constexpr uint64_t kSamplingFactor = 8;
constexpr uint64_t kMaxSamplingInterval = uint64_t{1} << 30;
constexpr uint64_t kMapEntryBytes = 64;

// The hash of std::string_view is several times slower.
struct TextHash {
  size_t operator()(std::string_view text) const { return absl::HashOf(absl::string_view(text.data(), text.size())); }
};

// Where the buckets of one scan belong.
struct ScanRole {
  bool is_baseline = false;
  uint32_t first_step = 0;
};

struct ScanSet {
  std::vector<CountScan> scans;
  std::vector<ScanRole> roles;
};

ScanSet make_scans(const PatternCountRequest& request, std::string_view stage, std::vector<std::string> names,
                   const std::vector<StepGrid::Piece>& pieces) {
  names.emplace_back(kSignatureLabel);
  std::ranges::sort(names);
  ScanSet set;
  for (const bool is_baseline : {false, true}) {
    if (is_baseline && !request.baseline_offset) break;
    const int64_t offset_ns = is_baseline ? request.baseline_offset->count() : 0;
    for (const auto& [time_range, step, first_step] : pieces) {
      set.scans.push_back({.query = request.query + std::string(stage),
                           .time_range = {time_range.min_ns - offset_ns, time_range.max_ns - offset_ns},
                           .step = step,
                           .range = step,
                           .labels = {.names = names}});
      set.roles.push_back({is_baseline, first_step});
    }
  }
  return set;
}

struct SeriesLabels {
  explicit SeriesLabels(std::string_view key) {
    visit_key_labels(key, [this](std::string_view name, std::string_view value) {
      (name == kSignatureLabel ? signature : get_label_source(name) == LabelSource::kLevel ? level : service) = value;
    });
  }

  std::string_view signature;
  std::string_view level;
  std::string_view service;
};

uint64_t sum_entries(std::span<const BucketEntry> entries) {
  return std::transform_reduce(entries.begin(), entries.end(), uint64_t{0}, std::plus(),
                               [](const BucketEntry& entry) { return entry.count; });
}

// The patterns, and the index of the pattern of each value of kSignatureLabel. The keys refer to MergedCounts.
struct Classification {
  std::vector<std::string> patterns;
  absl::flat_hash_map<std::string_view, uint32_t, TextHash> indexes;
};

// Calls visit(signature, line count, scan role) for each series, after the checks that depend only on the lines.
template <class Visit>
void visit_signatures(const MergedCounts& merged, std::span<const ScanRole> roles, Visit visit) {
  for (size_t index = 0; index < roles.size(); ++index) {
    uint64_t series_count = 0;
    uint64_t key_bytes = 0;
    merged.scans[index].visit_series([&](std::string_view key, std::span<const BucketEntry> entries) {
      check_signature_series_count(++series_count);
      key_bytes += key.size();
      if (key_bytes > kMaxKeyBytes)
        throw_failure(ErrorCode::kLimitExceeded, "the signatures of the query exceed {} bytes", kMaxKeyBytes);
      visit(SeriesLabels(key).signature, sum_entries(entries), roles[index]);
    });
  }
}

std::vector<SignatureCount> sum_by_signature(const MergedCounts& merged, std::span<const ScanRole> roles,
                                             MemoryCharge& charge) {
  absl::flat_hash_map<std::string_view, uint32_t, TextHash> indexes;
  std::vector<SignatureCount> signatures;
  visit_signatures(merged, roles, [&](std::string_view signature, uint64_t line_count, ScanRole role) {
    const auto [entry, is_new] = indexes.try_emplace(signature, signatures.size());
    if (is_new) {
      signatures.push_back({signature});
      charge.add_bytes(kMapEntryBytes + sizeof(SignatureCount));
    }
    (role.is_baseline ? signatures[entry->second].baseline_count : signatures[entry->second].line_count) += line_count;
  });
  return signatures;
}

// Keeps the most frequent patterns of `set`. Ties are broken by text.
Classification rank_patterns(std::span<const SignatureCount> signatures, PatternSet set, uint32_t max_pattern_count) {
  std::vector<uint64_t> line_counts(set.patterns.size());
  for (size_t index = 0; index < signatures.size(); ++index) {
    if (set.pattern_indexes[index] != PatternSeries::kRemainder)
      line_counts[set.pattern_indexes[index]] += signatures[index].line_count + signatures[index].baseline_count;
  }
  std::vector<uint32_t> order(set.patterns.size());
  std::iota(order.begin(), order.end(), 0);
  std::erase_if(order, [&](uint32_t index) { return line_counts[index] == 0; });
  std::ranges::sort(
      order, {}, [&](uint32_t index) { return std::pair(~line_counts[index], std::string_view(set.patterns[index])); });
  order.resize(std::min<size_t>(order.size(), max_pattern_count));
  Classification result;
  std::vector<uint32_t> ranks(set.patterns.size(), PatternSeries::kRemainder);
  for (const uint32_t index : order) {
    ranks[index] = result.patterns.size();
    result.patterns.push_back(std::move(set.patterns[index]));
  }
  for (size_t index = 0; index < signatures.size(); ++index) {
    const uint32_t pattern = set.pattern_indexes[index];
    result.indexes[signatures[index].signature] = pattern == PatternSeries::kRemainder ? pattern : ranks[pattern];
  }
  return result;
}

// For scans whose stage has listed `patterns`, so that each signature is a number.
PatternSet resolve_pattern_numbers(std::span<const SignatureCount> signatures, std::vector<std::string> patterns) {
  PatternSet set{std::move(patterns)};
  for (const SignatureCount& count : signatures) {
    uint32_t number = 0;
    std::from_chars(count.signature.begin(), count.signature.end(), number);
    if (number > set.patterns.size())
      throw_failure(ErrorCode::kCorrupt, "a shard has counted the unknown pattern {}", number);
    set.pattern_indexes.push_back(number == 0 ? PatternSeries::kRemainder : number - 1);
  }
  return set;
}

PatternCounts sum_by_pattern(const MergedCounts& merged, std::span<const ScanRole> roles, Classification classes,
                             uint32_t step_count) {
  const uint32_t baseline_step_count = roles.back().is_baseline ? step_count : 0;
  PatternCounts result{.patterns = std::move(classes.patterns), .memory = merged.memory};
  for (const std::string& pattern : result.patterns) result.memory->add_bytes(sizeof(std::string) + pattern.size());
  absl::flat_hash_map<std::tuple<uint32_t, absl::string_view, absl::string_view>, size_t> indexes;
  for (size_t index = 0; index < roles.size(); ++index) {
    merged.scans[index].visit_series([&](std::string_view key, std::span<const BucketEntry> entries) {
      const SeriesLabels labels(key);
      const uint32_t pattern_index = classes.indexes.at(labels.signature);
      const auto [entry, is_new] = indexes.try_emplace(
          {pattern_index, {labels.level.data(), labels.level.size()}, {labels.service.data(), labels.service.size()}},
          result.series.size());
      if (is_new) {
        result.memory->add_bytes(kMapEntryBytes + sizeof(PatternSeries) + labels.level.size() + labels.service.size() +
                                 (sizeof(uint64_t) * (step_count + baseline_step_count)));
        result.series.push_back({pattern_index, std::string(labels.level), std::string(labels.service),
                                 std::vector<uint64_t>(step_count), std::vector<uint64_t>(baseline_step_count)});
      }
      PatternSeries& series = result.series[entry->second];
      std::vector<uint64_t>& counts = roles[index].is_baseline ? series.baseline_counts : series.counts;
      for (const BucketEntry& bucket : entries) {
        if (bucket.bucket >= step_count - roles[index].first_step)
          throw_failure(ErrorCode::kCorrupt, "a shard has counted the unknown bucket {}", bucket.bucket);
        counts[roles[index].first_step + bucket.bucket] += bucket.count;
      }
    });
  }
  std::ranges::sort(result.series, {}, [](const PatternSeries& series) {
    return std::tie(series.pattern_index, series.level, series.service);
  });
  return result;
}

class PatternCounter {
 public:
  PatternCounter(ScanSequence& scans, PatternCountRequest request) : scans_(scans), request_(std::move(request)) {}

  Task<PatternCounts> count_patterns() {
    Result<PatternCounts> counts = co_await count_by_service_or_not(std::nullopt);
    if (!exceeds_limit(counts)) co_return *std::move(counts);
    for (uint64_t interval = kSamplingFactor;; interval *= kSamplingFactor) {
      Result<std::vector<std::string>> patterns = co_await sample_patterns(interval);
      if (exceeds_limit(patterns) && interval < kMaxSamplingInterval) continue;
      counts = co_await count_by_service_or_not(*std::move(patterns));
      counts->is_from_sample = true;
      co_return *std::move(counts);
    }
  }

 private:
  using Patterns = std::optional<std::vector<std::string>>;

  static bool exceeds_limit(const auto& result) {
    return !result && result.get_error().code == ErrorCode::kLimitExceeded;
  }

  Task<Result<PatternCounts>> count_by_service_or_not(Patterns patterns) {
    if (request_.baseline_offset) {
      Result<PatternCounts> counts = co_await count_all_lines(patterns, /*has_services=*/true);
      if (!exceeds_limit(counts)) co_return counts;
    }
    co_return co_await count_all_lines(patterns, /*has_services=*/false);
  }

  // Counts by `patterns`, or without them by signature.
  Task<Result<PatternCounts>> count_all_lines(const Patterns& patterns, bool has_services) {
    std::string stage = "| signature ";
    for (size_t index = 0; patterns && index < patterns->size(); ++index)
      stage.append(index > 0 ? "," : "").append(quote_logql_string((*patterns)[index]));
    std::vector<std::string> names = {std::string(get_pattern_level_label(scans_.get_dialect()))};
    if (has_services) names.emplace_back(get_routing_label(scans_.get_dialect()));
    auto [scans, roles] = make_scans(request_, stage, std::move(names), request_.grid.list_pieces());
    return scans_.count_series(std::move(scans), [roles = std::move(roles), patterns, has_services,
                                                  step_count = request_.grid.get_step_count(),
                                                  max_count = request_.max_pattern_count](MergedCounts& merged) {
      MemoryCharge charge(*merged.memory);
      const std::vector<SignatureCount> signatures = sum_by_signature(merged, roles, charge);
      PatternSet set = patterns ? resolve_pattern_numbers(signatures, *patterns)
                                : cluster_signatures(signatures, charge, merged.is_cancelled);
      PatternCounts counts =
          sum_by_pattern(merged, roles, rank_patterns(signatures, std::move(set), max_count), step_count);
      counts.has_services = has_services;
      return counts;
    });
  }

  // Yields the most frequent patterns of one line in `interval`, as many as fit in a query, and at least one.
  Task<Result<std::vector<std::string>>> sample_patterns(uint64_t interval) {
    constexpr size_t kStageBytes = 32;
    auto [scans, roles] = make_scans(request_, fmt::format("| signature {}", interval), {},
                                     {{request_.grid.get_time_range(), Duration::max()}});
    const size_t max_bytes =
        logql::kMaxQueryBytes - std::min(logql::kMaxQueryBytes, request_.query.size() + kStageBytes);
    return scans_.count_series(std::move(scans), [roles = std::move(roles), max_bytes](MergedCounts& merged) {
      MemoryCharge charge(*merged.memory);
      std::vector<SignatureCount> signatures = sum_by_signature(merged, roles, charge);
      // The lines outside the sample have the signature of an empty line, which so is always a candidate.
      std::erase_if(signatures, [](const SignatureCount& count) { return count.signature.empty(); });
      std::vector<std::string> patterns = {""};
      size_t byte_count = 0;
      for (std::string& pattern :
           rank_patterns(signatures, cluster_signatures(signatures, charge, merged.is_cancelled), UINT32_MAX)
               .patterns) {
        byte_count += quote_logql_string(pattern).size() + 1;
        if (byte_count > max_bytes) break;
        patterns.push_back(std::move(pattern));
      }
      return patterns;
    });
  }

  ScanSequence& scans_;
  PatternCountRequest request_;
};

}  // namespace

Task<PatternCounts> count_patterns(ScanSequence& scans, PatternCountRequest request) {
  PatternCounter counter(scans, std::move(request));
  co_return co_await counter.count_patterns();
}

std::string make_extensible_query(const std::string& query, logql::Dialect dialect) {
  const logql::LogQuery parsed = logql::parse_log_query(query, dialect);
  if (parsed.find_unwrap_stage() != nullptr)
    throw_failure(ErrorCode::kBadRequest, "a query for patterns cannot unwrap");
  // The line break ends a trailing comment.
  return parsed.text + '\n';
}

std::string format_pattern_filter(std::string_view pattern) {
  return fmt::format("|> signature({})", quote_logql_string(pattern));
}

std::string_view get_pattern_level_label(logql::Dialect dialect) {
  return dialect == logql::Dialect::kNative ? kLevelLabel : kDetectedLevelLabel;
}

}  // namespace wintrail
