// What the stage `| signature` and the filter `|> signature("...")` compute for a line.
#pragma once

#include <memory>
#include <vector>

#include "part/codec/string_list.h"
#include "query/logql/ast.h"
#include "query/patterns/signature.h"
#include "query/pipeline/extractors.h"

namespace wintrail {

inline constexpr std::string_view kSignatureLabel = "signature";

// For one thread at a time.
class SignatureClassifier {
 public:
  // The cache grows to this plus one granule's templates.
  static constexpr uint64_t kMaxCacheBytes = uint64_t{2} << 20;

  // What the messages of one template have in common.
  struct TemplateClass {
    uint32_t signature_id = 0;
    bool has_exception = false;
    bool depends_on_variables = false;
  };

  // All shards of an answer must compute the same signatures. See logql::LabelRules.
  SignatureClassifier(logql::SignatureStage stage, bool has_current_rules)
      : stage_(std::move(stage)), has_current_rules_(has_current_rules) {}

  // Returns the signature itself, or if the stage has patterns, the number of the first that matches, from 1, or else
  // the empty text. The result is valid until the next call.
  std::string_view get_label_value(std::string_view signature);
  // The same for a line, or the empty text if it is not in the sample.
  std::string_view classify_line(std::string_view text, int64_t timestamp_ns);
  bool has_patterns() const { return !stage_.patterns.empty(); }
  bool is_sampling() const { return stage_.sampling_interval > 1; }
  bool is_sampled(uint64_t signature_hash, int64_t timestamp_ns) const;
  // The same on every node.
  static uint64_t hash_signature(std::string_view signature);

  // Sets the class of each of `texts`, which are padded. It may invalidate the ids of earlier calls.
  void classify_templates(std::span<const std::string_view> texts, TemplateClass* classes);
  // Returns the id of a first line's signature after append_further_lines.
  uint32_t classify_lines(uint32_t signature_id, std::string_view exception, bool is_exception_last);
  std::string_view get_signature(uint32_t signature_id) const { return signatures_.get_strings()[signature_id]; }
  // The total size of the templates that classify_templates has not found in the cache.
  uint64_t get_scanned_byte_count() const { return scanned_byte_count_; }

 private:
  void trim_cache();
  void add_templates();

  logql::SignatureStage stage_;
  bool has_current_rules_;
  Signature signature_;
  std::string pattern_number_;
  columnar::StringDictionary templates_;
  std::vector<TemplateClass> template_classes_;
  columnar::StringDictionary signatures_;
  uint64_t scanned_byte_count_ = 0;
  // Buffers that calls reuse.
  std::vector<uint32_t> indexes_;
  columnar::StringList shortened_templates_;
  columnar::StringList new_signatures_;
};

LineStage make_signature_stage(const logql::SignatureStage& stage);

}  // namespace wintrail
