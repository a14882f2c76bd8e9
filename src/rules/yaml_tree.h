// YAML documents as trees of text, through libyaml, from which the parser of Prometheus and Loki derives.
#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

namespace wintrail {

struct YamlNode;
// An alias shares the node of its anchor.
using YamlPointer = std::shared_ptr<const YamlNode>;

struct YamlNode {
  enum class Kind : uint8_t { kNull, kScalar, kSequence, kMapping };
  struct Member {
    std::string key;
    size_t line = 0;
    YamlPointer value;
  };

  Kind kind = Kind::kNull;
  size_t line = 0;  // Starts at 1.
  int height = 0;   // The levels below it, through aliases too.
  std::string text;
  std::vector<YamlPointer> elements;
  std::vector<Member> members;  // With distinct keys, and with those of `<<` merged in.
};

// Returns one node for each document. Throws Failure(kBadRequest) with a message that starts with "LINE: ".
std::vector<YamlPointer> parse_yaml(std::string_view text);
[[noreturn]] void throw_at_yaml_line(size_t line, std::string_view message);

// The texts must be valid UTF-8.
std::string format_yaml(const YamlNode& root);

}  // namespace wintrail
