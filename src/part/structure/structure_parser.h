// Parses the templates of JSON and logfmt messages, so that a message is parsed once however many rows share its
// template. MessageFormat defines what it accepts.
//
// A structured template is a sequence of members and then a tail. A member is a prefix, which runs from the end of the
// previous value through the key and any opening quote, and a value. A value with placeholders is called a pattern.
//
//   {"user":{"id":#},"path":"/orders/#"}      prefixes: {"user":{"id":  and  },"path":"      tail: "}
#pragma once

#include <cstdint>
#include <span>

#include "part/column.h"
#include "part/granule/key_table.h"
#include "part/granule/message_template.h"
#include "part/granule/shape_list.h"

namespace wintrail::columnar {

inline constexpr size_t kMaxMemberCount = 999;

// What follows the template of a long message.
enum class FurtherLines : uint8_t { kNone, kWithoutEqualsSign, kAny };

class StructureParser {
 public:
  // In the bytes of the templates.
  struct ValueRange {
    uint32_t offset;
    uint32_t size;
  };

  // `lines` is empty, or has for each template the greatest value among its rows.
  void parse_templates(const StringList& templates, std::span<const FurtherLines> lines);

  std::span<const MessageFormat> get_formats() const { return formats_; }
  // For each template, the prefix of each member. get_values() is parallel to its keys.
  const ShapeList& get_members() const { return members_; }
  std::span<const ValueRange> get_values() const { return values_; }
  const StringList& get_prefixes() const { return prefix_texts_.get_strings(); }
  uint32_t get_prefix_key(uint32_t prefix) const { return prefixes_[prefix].key; }
  // It may have keys that no member has.
  KeyTable& get_key_table() { return keys_; }
  // With kEscapeKindFlag.
  std::span<const uint32_t> get_key_kinds() const { return kinds_; }

 private:
  // Where a prefix starts or ends. Each further value stands for a nested object.
  enum Scope : uint8_t { kMessageStart, kLogfmtPairs, kRootObject };

  struct Prefix {
    uint32_t key;
    uint32_t scope;
    bool is_quoted;
    // The prefix that last followed it, which is compared with the text before anything is parsed.
    uint32_t successor;
  };

  WINTRAIL_KERNEL void parse_all(const StringList& templates, std::span<const FurtherLines> lines);
  WINTRAIL_KERNEL bool parse_members(std::string_view text, const char* base);
  WINTRAIL_KERNEL uint32_t parse_prefix(std::string_view& text, const Prefix& previous);
  WINTRAIL_KERNEL bool consume_json_key(std::string_view& text, uint32_t& scope, std::string_view& leaf);

  Buffer<MessageFormat> formats_;
  ShapeList members_;
  Buffer<ValueRange> values_;
  // Tagged with the scope and the quoting of the previous prefix.
  StringDictionary prefix_texts_;
  Buffer<Prefix> prefixes_;
  uint32_t first_prefix_ = 0;
  // For each scope, the parent of its keys' paths, and the enclosing scope.
  StringDictionary scope_paths_;
  Buffer<uint32_t> outer_scopes_;
  KeyTable keys_;
  Buffer<uint32_t> kinds_;
};

// JSON and logfmt keys share a table. This flag in the kind of a key marks the second.
inline constexpr uint32_t kLogfmtKindFlag = 2 * (kMaxKeyKind + 1);

}  // namespace wintrail::columnar
