#include "unit/query/test_shard.h"

#include "part/row_batch.h"
#include "part/service_alias.h"
#include "query/count_merger.h"
#include "query/distribution.h"
#include "query/pipeline/scan_plan.h"
#include "query/pipeline/scan_query.h"
#include "query/pipeline/series_key_builder.h"
#include "query/sample_payload.h"
#include "query/shard/line_renderer.h"
#include "query/sort_key.h"
#include "query/window_buckets.h"
#include "shard_state/tier_fold.h"
#include "support/version_one_parts.h"

namespace wintrail {
namespace {

std::set<std::string> list_alias_keys(const std::vector<TestRow>& rows) {
  std::set<std::string> keys;
  for (const TestRow& row : rows) {
    for (const TestField& field : row.fields) {
      std::string buffer;
      if (get_label_source(get_field_label_name(field.path, buffer)) == LabelSource::kService && !field.value.empty() &&
          field.value.size() <= kMaxServiceBytes && field.value != get_key_service(row.service)) {
        keys.insert(make_alias_key(get_key_tenant(row.service), field.value, get_key_service(row.service)));
      }
    }
  }
  return keys;
}

// For kCount, kDistribution, and the accumulations that need timestamps.
TestShard::Cells decode_cells(const SharedBytes& result, const CountScan& scan) {
  QueryMemory memory({}, std::make_shared<std::atomic<uint64_t>>(0));
  CountMerger merger(scan, memory, kNeverCancelled);
  merger.add_result(result);
  TestShard::Cells cells;
  merger.visit_series([&](std::string_view series_key, std::span<const BucketEntry> entries) {
    for (const BucketEntry& entry : entries) {
      std::vector<double>& values = cells[{std::string(series_key), entry.bucket}];
      if (scan.accumulation == Accumulation::kCount) {
        values.resize(1);
        values[0] += static_cast<double>(entry.count);
        continue;
      }
      if (scan.accumulation == Accumulation::kSequence) {
        MemoryCharge charge(memory);
        for (const TimedValue& sample : read_reply_sequence({&entry, 1}, charge, kNeverCancelled))
          values.push_back(sample.value);
        continue;
      }
      if (needs_timestamps(scan.accumulation)) {
        values.push_back(decode_summary(scan.accumulation, entry.get_payload()).value);
        continue;
      }
      for (const auto [key, count] : decode_distribution(entry.get_payload(), kNeverCancelled)) {
        values.insert(values.end(), count, get_sort_key_value(key));
      }
      std::ranges::sort(values);
    }
  });
  return cells;
}

template <class Scan>
void visit_matching_lines(const std::vector<TestRow>& rows, const Scan& scan, std::string_view tenant,
                          logql::LabelRules rules, const std::function<void(const TestRow&, LogLine&)>& visit) {
  const ScanPlan plan = make_scan_plan(parse_scan_query(scan));
  LogLine line;
  for (const TestRow& row : rows) {
    if (get_key_tenant(row.service) != tenant || !scan.time_range.contains(row.timestamp_ns, row.timestamp_ns))
      continue;
    visit_as_row(row, [&](const Row& view) {
      line.load_row(view, scan.dialect, rules);
      if (plan.run_all_stages(line)) visit(row, line);
    });
  }
}

}  // namespace

TestShard::TestShard(const QueryOptions& options) : options_(options) { file_system_.create_directories("parts"); }

void TestShard::insert_rows(std::vector<TestRow> rows, uint32_t format_version) {
  const BlockNumber block = snapshot_.blocks.last = snapshot_.blocks.last + 1;
  RowBatchBuilder builder;
  for (const std::string& key : format_version > 1 ? list_alias_keys(rows) : std::set<std::string>())
    builder.add_row({kAliasTimestampNs, key});
  for (TestRow& row : rows) {
    visit_as_row(row, [&](const Row& view) { builder.add_row(view); });
    std::tie(row.block, row.input_index) = std::tuple(block, rows_.empty() ? 0 : rows_.back().input_index + 1);
    rows_.push_back(std::move(row));
  }
  const KeyedRows batch{{}, builder.finish()};
  BuiltPart part = build_part({&batch, 1}, 0);
  if (format_version == 1) part = part_model::find_version_one_block(part);
  const PartId id(++last_part_id_);
  const auto file = std::make_shared<const PartFile>(fmt::format("parts/{}", id));
  const auto output = file_system_.create_file(file->path, WriteMode::kBulk);
  output->append_bytes(part.bytes.get_view());
  output->sync_data();
  snapshot_.parts.push_back({{id, part.summary, {block, block}}, file});
  snapshot_.position = snapshot_.position + 1;
}

void TestShard::merge_parts(size_t first_index, size_t end_index) {
  const RemoteReadScope scope;
  const auto first = snapshot_.parts.begin() + static_cast<ptrdiff_t>(first_index);
  const auto end = snapshot_.parts.begin() + static_cast<ptrdiff_t>(end_index);
  std::vector<std::unique_ptr<PartInput>> sources;
  MergeOptions options = merge_options;
  uint64_t omitted_row_count = 0;
  for (const VisiblePart& source : std::span(first, end)) {
    sources.push_back(source.make_input(file_system_));
    options.omitted_rows.push_back(source.mask);
    omitted_row_count += source.part.get_deleted_row_count();
  }
  const PartId id(++last_part_id_);
  const auto file = std::make_shared<const PartFile>(fmt::format("parts/{}", id));
  const auto output = file_system_.create_file(file->path, WriteMode::kBulk);
  const LoggedPart merged{.id = id,
                          .summary = wintrail::merge_parts(sources, *output, std::atomic<bool>(false), options),
                          .blocks = {first->part.blocks.first, end[-1].part.blocks.last},
                          .omitted_row_count = omitted_row_count};
  output->sync_data();
  snapshot_.parts.insert(snapshot_.parts.erase(first, end), {merged, file});
  snapshot_.position = snapshot_.position + 1;
}

void TestShard::delete_rows(const std::function<bool(std::string_view)>& is_deleted) {
  const RemoteReadScope scope;
  const Position position = snapshot_.position = snapshot_.position + 1;
  PartCache cache(0);
  GranuleReader granule_reader;
  for (VisiblePart& visible : snapshot_.parts) {
    RowMask mask = visible.mask ? *visible.mask : RowMask();
    const PartReader reader(cache, visible.part.id, visible.make_input(file_system_));
    for (const GranuleMatch& match : reader.find_granules({})) {
      granule_reader.open_granule(reader, match.granule);
      std::vector<uint32_t> rows;
      for (uint32_t index = 0; index < match.granule->row_count; ++index) {
        const Row row = granule_reader.read_row(index);
        if (is_alias_key(row.service) || !is_deleted(row.message)) continue;
        rows.push_back(index);
        snapshot_.tenant_mask_positions[get_tenant_slot(get_key_tenant(row.service))] = position;
      }
      mask.add_rows(match.granule->index, rows);
    }
    if (mask.row_count == visible.part.get_masked_row_count()) continue;
    visible.part.mask = {.file_id = PartId(++last_part_id_),
                         .row_count = mask.row_count,
                         .first_position = visible.part.mask ? visible.part.mask->first_position : position};
    visible.mask = std::make_shared<const RowMask>(std::move(mask));
  }
  snapshot_.mask_horizons = {{position, INT64_MAX}};
  std::erase_if(rows_, [&](const TestRow& row) { return is_deleted(row.message); });
}

void TestShard::tier_parts(const StubOptions& options) {
  for (VisiblePart& visible : snapshot_.parts) {
    if (visible.mask || visible.part.is_remote()) continue;
    const PartId id(++last_part_id_);
    const ObjectPlan plan = tier_.upload_part(id, *visible.make_input(file_system_), visible.part.summary, options);
    replace_file(file_system_, "parts", fmt::to_string(id.value), plan.stub.get_view());
    visible.part = describe_stub_part(visible.part, id, plan.object, plan.stub.get_view());
    visible.file = std::make_shared<const PartFile>(fmt::format("parts/{}", id), tier_.client);
    snapshot_.position = snapshot_.position + 1;
  }
}

void TestShard::drop_first_part() {
  snapshot_.blocks.first = snapshot_.parts.front().part.blocks.last + 1;
  snapshot_.parts.erase(snapshot_.parts.begin());
  snapshot_.position = snapshot_.position + 1;
  std::erase_if(rows_, [&](const TestRow& row) { return row.block < snapshot_.blocks.first; });
}

SharedBytes TestShard::run_job(const std::function<std::unique_ptr<ScanJob>(Slice&)>& make_job,
                               const std::string& tenant) {
  ScanContext context{std::make_shared<const Snapshot>(snapshot_), caches_, options_.max_series_count,
                      QueryMemory(options_, memory_total),         tenant,  label_rules};
  statistics = {};
  max_slice_cost = {};
  std::unique_ptr<ScanJob> job;
  std::optional<SharedBytes> result;
  for (total_cost = {}; !result;) {
    if (total_cost >= cost_limit) throw_failure(ErrorCode::kCancelled, "the scan reached cost_limit");
    const RemoteReadScope scope;
    Slice slice{context, runtime_, 2ms};
    const int64_t budget_ns = slice.remaining_ns;
    if (!job) job = make_job(slice);
    if (!job->run_steps(slice)) result = job->finish_phase(slice);
    statistics += slice.statistics;
    decoded_row_count += slice.scanned_row_count;
    total_cost += Duration(budget_ns - slice.remaining_ns);
    max_slice_cost = std::max(max_slice_cost, Duration(budget_ns - slice.remaining_ns));
  }
  return *result;
}

LogScanResult TestShard::run_scan(const LogScan& scan, const std::string& tenant) {
  return decode_value<LogScanResult>(run_job([&](Slice& slice) { return make_log_job(slice, scan); }, tenant));
}

TestShard::Cells TestShard::run_scan(const CountScan& scan, const std::string& tenant) {
  const SharedBytes result = run_job([&](Slice& slice) { return make_count_job(slice, scan); }, tenant);
  return decode_cells(result, scan);
}

std::vector<std::string> TestShard::read_all_pages(LogScan scan, const std::string& tenant) {
  std::vector<std::string> texts;
  while (true) {
    const LogScanResult page = run_scan(scan, tenant);
    for (const ResultLine& line : page.lines) texts.emplace_back(line.text.get_view()).append(line.stream.get_view());
    if (!page.may_have_more || page.lines.empty()) return texts;
    scan.after = page.lines.back().key;
  }
}

std::vector<std::string> TestShard::compute_expected(const LogScan& scan, const std::string& tenant) const {
  const LineRenderer renderer(scan.format, /*defers_escapes=*/false);
  std::map<std::tuple<int64_t, BlockNumber, std::string_view, size_t>, std::string> lines;
  visit_matching_lines(rows_, scan, tenant, label_rules, [&](const TestRow& row, LogLine& line) {
    std::string& text = lines[{row.timestamp_ns, row.block, row.service, row.input_index}];
    renderer.append_text(text, line, {.block = row.block});
    renderer.append_stream(text, line);
  });
  std::vector<std::string> texts;
  texts.reserve(lines.size());
  for (auto& [order, text] : lines) texts.push_back(std::move(text));
  if (!scan.is_forward) std::ranges::reverse(texts);
  return texts;
}

TestShard::Cells TestShard::compute_expected(const CountScan& scan, const std::string& tenant) const {
  SeriesKeyBuilder key_builder(scan);
  Cells cells;
  std::vector<TestRow> ordered_rows;
  if (needs_timestamps(scan.accumulation)) {
    ordered_rows = rows_;
    std::ranges::sort(ordered_rows, {}, [](const TestRow& row) {
      return std::tie(row.timestamp_ns, row.block, row.service, row.input_index);
    });
  }
  visit_matching_lines(
      ordered_rows.empty() ? rows_ : ordered_rows, scan, tenant, label_rules, [&](const TestRow& row, LogLine& line) {
        std::vector<double>& values =
            cells[{key_builder.make_key(line), WindowBuckets(scan).find_bucket(row.timestamp_ns).index}];
        if (scan.accumulation != Accumulation::kCount) return values.push_back(line.get_sample());
        values.resize(1);
        values[0] += scan.counts_bytes ? static_cast<double>(line.get_message().size()) : 1;
      });
  for (auto& [key, values] : cells) {
    if (!needs_timestamps(scan.accumulation)) std::ranges::sort(values);
    if (scan.accumulation == Accumulation::kFirst) values = {values.front()};
    if (scan.accumulation == Accumulation::kLast) values = {values.back()};
  }
  return cells;
}

}  // namespace wintrail
