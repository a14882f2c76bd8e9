#include "recovery/restore_plan.h"

#include <algorithm>
#include <ranges>
#include <tuple>

#include "shard_state/received_fold.h"

namespace wintrail {
namespace {

// The appended entries must fit the transaction that replaces the store's log.
constexpr size_t kMaxAppendedPartCount = 16;
constexpr size_t kMaxAppendedBytes = size_t{768} << 10;

// Returns the target parts after `fork_point`, unless one of them was merged, tiered, masked, dropped or fenced, or
// there are too many.
std::optional<std::vector<LoggedPart>> list_inserted_parts(const LogChain& chain, ChainPoint fork_point) {
  const ShardState& state = chain.get_state();
  const BlockNumber fork_block = chain.find_last_block(fork_point.position);
  const auto parts = find_target_parts(state, {fork_block + 1, state.blocks.last});
  const RoutingFences& fences = state.routing.fences;
  if ((!fences.empty() && fences.back().last_block > fork_block) || fork_block + parts.size() != state.blocks.last ||
      parts.size() > kMaxAppendedPartCount || std::ranges::any_of(parts, [](const LoggedPart& part) {
        return part.level > 0 || part.is_remote() || part.get_deleted_row_count() > 0;
      })) {
    return std::nullopt;
  }
  return std::vector(parts.begin(), parts.end());
}

ReceivedByTenant find_received_totals(const std::map<NodeId, LogChain>& chains, PartId id) {
  for (const auto& [node, chain] : chains) {
    for (const EncodedEntry& encoded : chain.get_recent_entries()) {
      const LogEntry& entry = encoded.entry;
      if (entry.type == EntryType::kCreatePart && entry.part.id == id) return get_received(chain.get_state(), entry);
    }
  }
  return {};
}

bool append_if_valid(LogChain& chain, LogEntry entry) {
  entry.previous = chain.get_state().head;
  entry.id = chain.get_epoch().value;
  if (!validate_entry(chain.get_state(), entry)) return false;
  chain.append_entry(encode_entry(entry), SIZE_MAX);
  return true;
}

}  // namespace

RestorePlan::RestorePlan(std::map<NodeId, LogReport> reports, const std::set<NodeId>& rejected_nodes)
    : reports_(std::move(reports)) {
  for (const auto& [node, report] : reports_) {
    if (!rejected_nodes.contains(node)) chains_.emplace(node, LogChain(report.checkpoint));
  }
  // Entries of an older epoch were kept or abandoned by the restore that ended it. Within the fault model only one
  // branch was acknowledged. Only that one can have deleted files, have logged a ConfirmRouting, or have staged a
  // second block or a merge of its first, or have both a block and a fence.
  const auto rank_chain = [&](const auto& pair) {
    const LogChain& chain = pair.second;
    const ShardState& state = chain.get_state();
    const auto agreed = find_agreed_point(chain.get_epoch());
    // A fork with more blocks may end before that point, if the other branch has only deletions.
    const bool is_contradicted = agreed && (chain.relate_point(*agreed) == ChainRelation::kForked ||
                                            chain.relate_point(*agreed) == ChainRelation::kAhead);
    return std::tuple(contains_current_quorum(chain), chain.get_epoch(), !is_extended(chain), !is_contradicted,
                      are_parts_held(chain), state.routing.confirmed.fence_version,
                      state.routing.confirmed.change_version, state.blocks.last,
                      state.parts.empty() || state.parts.back().level > 0, state.previous_replicas.empty(),
                      has_contested_block(chain) ? state.routing.get_fence_version() : RoutingVersion(),
                      state.head.position, state.routing.get_fence_version());
  };
  const auto best = std::ranges::max_element(chains_, {}, rank_chain);
  if (best == chains_.end() || best->second.get_epoch() == Epoch(0)) {
    throw_failure(ErrorCode::kNotEnoughReplicas, "no replica that answered has a local log");
  }
  source_ = best->first;
}

ReplicaSet RestorePlan::list_missing_nodes() const {
  ReplicaSet nodes = list_logged_nodes(get_kept_chain().get_state());
  std::erase_if(nodes, [this](NodeId node) { return reports_.contains(node); });
  return nodes;
}

ReplicaSet RestorePlan::list_other_sources(const ReplicaSet& nodes) const {
  std::set<PartId> missing_files;
  for (const LoggedPart& part : get_kept_chain().get_state().parts) {
    missing_files.insert(part.id);
    if (part.mask) missing_files.insert(part.mask->file_id);
  }
  bool is_log_missing = true;
  for (const auto& [node, report] : reports_) {
    if (!contains_node(nodes, node)) continue;
    is_log_missing &= report.checkpoint.state.head != get_kept_chain().get_state().head;
    for (const PartId id : report.held_parts) missing_files.erase(id);
  }
  ReplicaSet sources;
  for (const auto& [node, report] : reports_) {
    if ((is_log_missing && node == source_) ||
        std::ranges::any_of(report.held_parts, [&](PartId id) { return missing_files.contains(id); })) {
      sources.push_back(node);
    }
  }
  return sources;
}

Status RestorePlan::check_log_count() const {
  const ReplicaSet& voters = get_voters(get_kept_chain().get_state());
  // Two voters can have replaced all three, and then other nodes hold lines that no report knows of.
  if (std::ranges::count_if(voters, [this](NodeId node) { return !reports_.contains(node); }) > 1) {
    return make_error(ErrorCode::kNotEnoughReplicas,
                      "only one replica answered, and its log may be old: other nodes may have taken over the shard "
                      "since; start every node that still exists, or pass --allow-data-loss");
  }
  size_t incomplete_voter_count = 0;
  for (const auto& [node, report] : reports_) {
    const bool is_complete = report.checkpoint.epoch != Epoch(0) && !report.provenance.is_incomplete;
    incomplete_voter_count += !is_complete && contains_node(voters, node) ? 1 : 0;
  }
  // An empty replica proves nothing: its disk may have held the last entries, or may only be unmounted. The log of a
  // retiring node is no substitute, because nothing has been confirmed by it since the change was logged.
  if (incomplete_voter_count < 2) return Ok{};
  return make_error(ErrorCode::kNotEnoughReplicas,
                    "{} of {} replicas have an empty or damaged local log, which may have held acknowledged entries; "
                    "--allow-data-loss gives those up",
                    incomplete_voter_count, voters.size());
}

std::optional<NodeId> RestorePlan::find_later_retirement() const {
  const EpochPosition end{get_kept_chain().get_epoch(), get_kept_chain().get_state().head.position};
  for (const auto& [node, report] : reports_) {
    if (report.retirement > end) return node;
  }
  return std::nullopt;
}

Status RestorePlan::check_kept_parts() const {
  if (are_parts_held(get_kept_chain())) return Ok{};
  return make_error(ErrorCode::kNotEnoughReplicas,
                    "the log names a part that only a missing replica can hold; start it, or pass --allow-data-loss, "
                    "after which queries omit the lines of that part");
}

std::vector<LoggedPart> RestorePlan::list_key_parts() const {
  std::vector<LoggedPart> parts;
  for (const Branch& branch : list_branches()) {
    std::ranges::copy(branch.kept_parts, std::back_inserter(parts));
    std::ranges::copy(branch.parts, std::back_inserter(parts));
  }
  return parts;
}

std::vector<OverlappingPart> RestorePlan::list_overlapping_parts() const {
  std::vector<OverlappingPart> parts;
  std::set<BatchKey> keys;
  for (const Branch& branch : list_branches()) {
    for (const LoggedPart& part : branch.kept_parts) add_distinct_keys(part, keys);
    for (const LoggedPart& part : branch.parts) {
      ReplicaSet holders;
      for (const auto& [node, report] : reports_) {
        if (report.batch_keys.contains(part.id)) holders.push_back(node);
      }
      if (holders.empty()) continue;
      const std::vector<BatchKey>& part_keys = reports_.at(holders.front()).batch_keys.at(part.id);
      std::set<BatchKey> stored_keys;
      for (const BatchKey& key : part_keys) {
        if (!keys.insert(key).second) stored_keys.insert(key);
      }
      if (!stored_keys.empty() && stored_keys.size() < part_keys.size())
        parts.push_back({holders, part, stored_keys, find_received_totals(chains_, part.id)});
    }
  }
  return parts;
}

void RestorePlan::replace_overlapping_part(const OverlappingPart& overlapping, ReducedPart reduced) {
  reports_.at(overlapping.holders.front()).batch_keys[reduced.part.id] = std::move(reduced.keys);
  reduced_parts_[overlapping.part.id] = std::move(reduced);
}

Checkpoint RestorePlan::make_checkpoint(const EpochSettings& settings) const {
  const LogChain& kept = get_kept_chain();
  Position last_valid_position = kept.get_state().head.position;
  if (may_have_unseen_log() || settings.has_rejected_history) {
    // An unseen log may hold another, acknowledged entry at any position that no two replicas are known to share.
    const auto agreed = find_agreed_point(kept.get_epoch());
    last_valid_position = agreed ? std::min(last_valid_position, agreed->position) : Position(0);
  }
  LogChain chain = kept;
  chain.set_epoch(settings.epoch);
  const std::vector<Branch> branches = list_branches();
  for (const Branch& branch : branches) last_valid_position = std::min(last_valid_position, branch.fork_point.position);
  // The offset within the epoch tells the restores of one backup apart.
  const std::vector<EpochStart>& starts = kept.get_state().epoch_starts;
  uint64_t offset = starts.empty() ? 0 : starts.back().position.value % kPositionsPerEpoch;
  // An unseen log, or one of another lineage, may have used this epoch too.
  if (may_have_unseen_log() || settings.lineage != find_log_lineage(starts))
    offset = shift_epoch_offset(offset, settings.lineage.get_id());
  const Position position = std::max(Position(((settings.epoch.value - 1) * kPositionsPerEpoch) + offset),
                                     kept.get_state().head.position + 1);
  const auto lost_ranges = settings.allows_data_loss ? list_lost_ranges(kept) : std::vector<BlockRange>();
  ReplicaSet witnesses;
  for (const auto& [node, report] : reports_) {
    if (!lost_ranges.empty() && report.run_id != 0) witnesses.push_back(node);
  }
  append_if_valid(chain,
                  {.type = EntryType::kStartEpoch,
                   .epoch_start = {{position, last_valid_position, kept.find_last_block(last_valid_position),
                                    kept.get_state().routing.get_fence_version(), lost_ranges, may_lack_deletions(),
                                    settings.unix_time_ms, may_have_unseen_log(), settings.lineage, witnesses}}});
  std::set<BatchKey> appended_keys;
  for (const Branch& branch : branches) {
    std::set<BatchKey> keys = appended_keys;
    if (!std::ranges::all_of(branch.kept_parts, [&](const auto& part) { return add_distinct_keys(part, keys); })) {
      continue;
    }
    for (LoggedPart part : branch.parts) {
      ReceivedByTenant received = find_received_totals(chains_, part.id);
      if (const auto reduced = reduced_parts_.find(part.id); reduced != reduced_parts_.end()) {
        part = reduced->second.part;
        received = reduced->second.received;
      }
      part.blocks.first = part.blocks.last = chain.get_state().blocks.last + 1;
      // Retention takes the expiry of a part as proof that all earlier ones have expired.
      if (const auto& parts = chain.get_state().parts; !parts.empty()) {
        part.max_insert_time_ns = std::max(part.max_insert_time_ns, parts.back().max_insert_time_ns);
      }
      LogEntry entry{.type = EntryType::kCreatePart, .part = part};
      set_received(entry, chain.get_state(), received, settings.has_tenant_indexes);
      // The holders of the other parts append them later.
      if (chain.get_entry_byte_count() + encode_entry(entry).bytes.size() >
          kept.get_entry_byte_count() + kMaxAppendedBytes)
        break;
      if (add_distinct_keys(part, keys) && append_if_valid(chain, std::move(entry))) {
        add_distinct_keys(part, appended_keys);
      }
    }
  }
  return chain.make_checkpoint();
}

// Returns the highest point that two voters held while they were current, so that no other entry was acknowledged at
// its position. Other nodes follow whatever the store holds, so their agreement with a fork means nothing.
std::optional<ChainPoint> RestorePlan::find_agreed_point(Epoch epoch) const {
  std::optional<ChainPoint> agreed;
  const auto consider = [&](const LogChain& chain, Position position) {
    const auto point = chain.find_point(position);
    if (point && (!agreed || point->position > agreed->position)) agreed = point;
  };
  std::vector<std::pair<const LogChain*, Position>> voters;
  for (const auto& [node, chain] : chains_) {
    if (chain.get_epoch() != epoch || !contains_node(get_voters(chain.get_state()), node)) continue;
    const LogReport& report = reports_.at(node);
    const Position current_position = report.provenance.last_current_position.value_or(chain.get_state().head.position);
    consider(chain, report.quorum_durable_position);
    consider(chain, chain.get_state().deletion_log.confirmed_position);
    for (const auto& [other, other_position] : voters) {
      if (const auto shared = chain.find_shared_point(*other)) {
        consider(chain, std::min({shared->position, current_position, other_position}));
      }
    }
    voters.emplace_back(&chain, current_position);
  }
  return agreed;
}

// Two current voters have every acknowledged entry between them. A longer log or a higher epoch that does not continue
// theirs is from a history that was given up.
bool RestorePlan::contains_current_quorum(const LogChain& chain) const {
  const auto is_current_voter = [this](NodeId node, const ShardState& state) {
    const LogReport& report = reports_.at(node);
    return report.run_id != 0 && !report.provenance.last_current_position && contains_node(get_voters(state), node);
  };
  return std::ranges::any_of(chains_, [&](const auto& leading) {
    const ShardState& state = leading.second.get_state();
    // The third voter and the incoming replica may have completed a pending change without these two.
    return state.previous_replicas.empty() && is_current_voter(leading.first, state) &&
           chain.relate_point(state.head) == ChainRelation::kContained &&
           std::ranges::any_of(chains_, [&](const auto& other) {
             const ChainRelation relation = leading.second.relate_point(other.second.get_state().head);
             return other.first != leading.first && is_current_voter(other.first, state) &&
                    relation == ChainRelation::kContained;
           });
  });
}

// A log that ends before all that another retains is taken for its prefix: a branch that was never acknowledged is
// short. Its holder verifies that before it deletes any block; see BlockComparison.
bool RestorePlan::is_extended(const LogChain& chain) const {
  const ChainPoint head = chain.get_state().head;
  return std::ranges::any_of(chains_, [&](const auto& pair) {
    const LogChain& other = pair.second;
    return other.get_epoch() == chain.get_epoch() && other.get_state().head.position > head.position &&
           other.relate_point(head) != ChainRelation::kForked;
  });
}

bool RestorePlan::has_contested_block(const LogChain& chain) const {
  return std::ranges::any_of(chains_, [&](const auto& pair) {
    const LogChain& other = pair.second;
    const auto fork_point = chain.find_shared_point(other);
    return other.get_epoch() == chain.get_epoch() && fork_point && *fork_point != other.get_state().head &&
           chain.find_last_block(fork_point->position) < chain.get_state().blocks.last;
  });
}

std::vector<BlockRange> RestorePlan::list_lost_ranges(const LogChain& chain) const {
  const auto is_held = [this](PartId id) {
    return std::ranges::any_of(reports_, [&](const auto& pair) { return pair.second.held_parts.contains(id); }) &&
           std::ranges::none_of(reports_, [&](const auto& pair) { return pair.second.lost_objects.contains(id); });
  };
  std::vector<BlockRange> ranges;
  for (const LoggedPart& part : chain.get_state().parts) {
    if (is_held(part.id) && (!part.mask || is_held(part.mask->file_id))) continue;
    if (ranges.empty() || ranges.back().last + 1 != part.blocks.first) ranges.push_back(part.blocks);
    ranges.back().last = part.blocks.last;
  }
  return ranges;
}

std::vector<RestorePlan::Branch> RestorePlan::list_branches() const {
  const LogChain& kept = get_kept_chain();
  std::vector<Branch> branches;
  for (const auto& [node, chain] : chains_) {
    if (chain.get_epoch() != kept.get_epoch() || chain.get_state().head == kept.get_state().head ||
        is_extended(chain)) {
      continue;
    }
    const auto fork_point = chain.find_shared_point(kept);
    Branch& branch = branches.emplace_back(fork_point.value_or(ChainPoint{}));
    if (!fork_point || chain.get_state().routing.fences != kept.get_state().routing.fences) continue;
    // recover-quarantine may have stored the branch's rows under other keys. Its holder searches for them.
    if (chain.get_state().quarantine_run_id != kept.get_state().quarantine_run_id) continue;
    // Equal fences after the fork may stand for different changes.
    if (find_fence_version(chain, fork_point->position) != chain.get_state().routing.get_fence_version()) continue;
    auto kept_parts = list_inserted_parts(kept, *fork_point);
    auto parts = list_inserted_parts(chain, *fork_point);
    if (kept_parts && parts) std::tie(branch.kept_parts, branch.parts) = std::pair(*kept_parts, *parts);
  }
  return branches;
}

bool RestorePlan::add_distinct_keys(const LoggedPart& part, std::set<BatchKey>& keys) const {
  for (const auto& [node, report] : reports_) {
    const auto found = report.batch_keys.find(part.id);
    if (found == report.batch_keys.end()) continue;
    if (std::ranges::any_of(found->second, [&](const BatchKey& key) { return keys.contains(key); })) return false;
    keys.insert(found->second.begin(), found->second.end());
    return true;
  }
  return false;
}

}  // namespace wintrail
