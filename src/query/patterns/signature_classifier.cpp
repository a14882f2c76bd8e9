#include "query/patterns/signature_classifier.h"

#include "common/checksum.h"
#include "query/patterns/signature_words.h"
#include "query/work_guard.h"

namespace wintrail {
namespace {

// Of a dictionary's slots, offsets and tags.
constexpr uint64_t kCacheEntryBytes = 64;

}  // namespace

std::string_view SignatureClassifier::get_label_value(std::string_view signature) {
  if (stage_.patterns.empty()) return signature;
  const auto match = std::ranges::find_if(
      stage_.patterns, [signature](const std::string& pattern) { return matches_pattern(pattern, signature); });
  if (match == stage_.patterns.end()) return {};
  return pattern_number_ = std::to_string(match - stage_.patterns.begin() + 1);
}

std::string_view SignatureClassifier::classify_line(std::string_view text, int64_t timestamp_ns) {
  WorkGuard::count_work(text.size() + stage_.patterns.size());
  compute_signature(text, signature_, /*keeps_escapes=*/has_current_rules_);
  if (is_sampling() && !is_sampled(hash_signature(signature_.get_text()), timestamp_ns)) return {};
  return get_label_value(signature_.get_text());
}

uint64_t SignatureClassifier::hash_signature(std::string_view signature) { return compute_checksum(signature); }

bool SignatureClassifier::is_sampled(uint64_t signature_hash, int64_t timestamp_ns) const {
  constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;
  uint64_t hash = (signature_hash ^ static_cast<uint64_t>(timestamp_ns)) * kMultiplier;
  hash = (hash ^ (hash >> 32)) * kMultiplier;
  return (static_cast<__uint128_t>(hash) * stage_.sampling_interval) >> 64 == 0;
}

void SignatureClassifier::trim_cache() {
  const uint64_t byte_count = templates_.get_strings().bytes.size() + signatures_.get_strings().bytes.size() +
                              (kCacheEntryBytes * (templates_.size() + signatures_.size()));
  if (byte_count <= kMaxCacheBytes) return;
  templates_.clear();
  template_classes_.clear();
  signatures_.clear();
}

void SignatureClassifier::classify_templates(std::span<const std::string_view> texts, TemplateClass* classes) {
  trim_cache();
  indexes_.resize(texts.size());
  signatures::shorten_paths(texts, shortened_templates_);
  templates_.intern_strings(shortened_templates_, indexes_.data());
  add_templates();
  for (size_t index = 0; index < texts.size(); ++index) classes[index] = template_classes_[indexes_[index]];
}

// Extends template_classes_ to the size of templates_.
void SignatureClassifier::add_templates() {
  const size_t first = template_classes_.size();
  new_signatures_.clear();
  for (size_t index = first; index < templates_.size(); ++index) {
    const std::string_view text = templates_.get_strings()[index];
    compute_signature(text, signature_, /*keeps_escapes=*/has_current_rules_);
    scanned_byte_count_ += text.size();
    template_classes_.push_back({0, signature_.has_exception, signature_.depends_on_variables});
    new_signatures_.push_back(signature_.get_text());
  }
  std::vector<uint32_t> ids(new_signatures_.size());
  signatures_.intern_strings(new_signatures_, ids.data());
  for (size_t index = 0; index < ids.size(); ++index) template_classes_[first + index].signature_id = ids[index];
}

uint32_t SignatureClassifier::classify_lines(uint32_t signature_id, std::string_view exception,
                                             bool is_exception_last) {
  signature_.bytes.clear();
  signature_.bytes.append(get_signature(signature_id));
  append_further_lines(signature_.bytes, exception, is_exception_last);
  return signatures_.intern(signature_.get_text());
}

LineStage make_signature_stage(const logql::SignatureStage& stage) {
  using Kind = logql::SignatureStage::Kind;
  // A plan's lines all have the same rules, which the first of them tells.
  return [classifier = std::make_shared<std::optional<SignatureClassifier>>(), stage](LogLine& line) {
    if (!*classifier) classifier->emplace(stage, line.has_current_rules());
    const std::string_view value = (*classifier)->classify_line(line.get_message(), line.get_timestamp_ns());
    if (stage.kind != Kind::kLabel) return value.empty() == (stage.kind == Kind::kNegatedFilter);
    line.set_label(kSignatureLabel, line.store_text(value));
    return true;
  };
}

}  // namespace wintrail
