#include "rules/yaml_tree.h"

#include <absl/cleanup/cleanup.h>
#include <yaml.h>

#include <algorithm>
#include <map>
#include <set>

#include "common/result.h"

namespace wintrail {
namespace {

using Kind = YamlNode::Kind;

constexpr int kMaxDepth = 32;
// Merges copy members, so a small file could otherwise take quadratic memory.
constexpr size_t kMaxMergedBytes = size_t{64} << 20;

const char* cast_to_text(const yaml_char_t* text) { return reinterpret_cast<const char*>(text); }

void check_depth(size_t line, int depth) {
  if (depth > kMaxDepth) throw_at_yaml_line(line, fmt::format("the YAML nests deeper than {} levels", kMaxDepth));
}

class TreeParser {
 public:
  explicit TreeParser(std::string_view text) : text_(text) {
    yaml_parser_initialize(&parser_);
    yaml_parser_set_input_string(&parser_, reinterpret_cast<const unsigned char*>(text_.data()), text_.size());
  }
  TreeParser(const TreeParser&) = delete;
  TreeParser& operator=(const TreeParser&) = delete;
  ~TreeParser() {
    yaml_event_delete(&event_);
    yaml_parser_delete(&parser_);
  }

  std::vector<YamlPointer> parse_documents() {
    std::vector<YamlPointer> documents;
    while (read_event() != YAML_STREAM_END_EVENT) {
      if (event_.type != YAML_DOCUMENT_START_EVENT) continue;
      read_event();
      documents.push_back(parse_node(0));
    }
    return documents;
  }

 private:
  yaml_event_type_t read_event() {
    yaml_event_delete(&event_);
    if (yaml_parser_parse(&parser_, &event_) != 0) return event_.type;
    std::string message = parser_.problem != nullptr ? parser_.problem : "out of memory";
    if (parser_.error == YAML_READER_ERROR) {
      throw_at_yaml_line(1 + std::ranges::count(text_.substr(0, parser_.problem_offset), '\n'), message);
    }
    if (parser_.context != nullptr)
      message += fmt::format(" {} of line {}", parser_.context, parser_.context_mark.line + 1);
    throw_at_yaml_line(parser_.problem_mark.line + 1, message);
  }

  // The present event starts the node.
  YamlPointer parse_node(int depth) {
    YamlNode node{.line = event_.start_mark.line + 1};
    check_depth(node.line, depth);
    if (event_.type == YAML_ALIAS_EVENT) {
      const std::string name = cast_to_text(event_.data.alias.anchor);
      if (!anchors_.contains(name)) throw_at_yaml_line(node.line, fmt::format("the anchor &{} is not defined", name));
      return anchors_[name];
    }
    const yaml_char_t* const anchor_text = event_.type == YAML_SCALAR_EVENT ? event_.data.scalar.anchor
                                           : event_.type == YAML_SEQUENCE_START_EVENT
                                               ? event_.data.sequence_start.anchor
                                               : event_.data.mapping_start.anchor;
    const std::string anchor = anchor_text != nullptr ? cast_to_text(anchor_text) : "";
    if (event_.type == YAML_SCALAR_EVENT) {
      node.text.assign(cast_to_text(event_.data.scalar.value), event_.data.scalar.length);
      const bool is_null =
          event_.data.scalar.plain_implicit != 0 &&
          (node.text.empty() || node.text == "~" || node.text == "null" || node.text == "Null" || node.text == "NULL");
      node.kind = is_null ? Kind::kNull : Kind::kScalar;
      if (is_null) node.text.clear();
    } else if (event_.type == YAML_SEQUENCE_START_EVENT) {
      node.kind = Kind::kSequence;
      while (read_event() != YAML_SEQUENCE_END_EVENT) node.elements.push_back(parse_node(depth + 1));
    } else {
      parse_members(node, depth);
    }
    for (const YamlPointer& element : node.elements) node.height = std::max(node.height, element->height + 1);
    for (const YamlNode::Member& member : node.members) node.height = std::max(node.height, member.value->height + 1);
    // A chain of aliases would otherwise overflow the stack in the destructors.
    check_depth(node.line, node.height);
    YamlPointer pointer = std::make_shared<const YamlNode>(std::move(node));
    if (!anchor.empty()) anchors_[anchor] = pointer;
    return pointer;
  }

  void parse_members(YamlNode& node, int depth) {
    node.kind = Kind::kMapping;
    std::set<std::string> keys;
    std::vector<YamlPointer> merged_nodes;
    while (read_event() != YAML_MAPPING_END_EVENT) {
      const size_t line = event_.start_mark.line + 1;
      const bool is_alias = event_.type == YAML_ALIAS_EVENT;
      const YamlPointer key = parse_node(depth + 1);
      if (key->kind != Kind::kScalar) {
        throw_at_yaml_line(line, "a key must be text; a value that starts with {{ needs quotes");
      }
      if (is_alias) count_copied_bytes(line, key->text.size());
      if (!keys.insert(key->text).second)
        throw_at_yaml_line(line, fmt::format("the key \"{}\" is repeated", key->text));
      read_event();
      YamlPointer value = parse_node(depth + 1);
      if (key->text == "<<") {
        merged_nodes = value->kind == Kind::kSequence ? value->elements : std::vector{value};
      } else {
        node.members.push_back({key->text, line, std::move(value)});
      }
    }
    for (const YamlPointer& merged : merged_nodes) {
      if (merged->kind != Kind::kMapping) throw_at_yaml_line(node.line, "<< takes a mapping, or a list of mappings");
      count_copied_bytes(node.line, sizeof merged);
      for (const YamlNode::Member& member : merged->members) {
        count_copied_bytes(node.line, sizeof member + member.key.size());
        if (keys.insert(member.key).second) node.members.push_back(member);
      }
    }
  }

  void count_copied_bytes(size_t line, size_t byte_count) {
    merged_bytes_ += byte_count;
    if (merged_bytes_ <= kMaxMergedBytes) return;
    throw_at_yaml_line(line, fmt::format("aliases and merges add more than {} bytes", kMaxMergedBytes));
  }

  std::string_view text_;
  yaml_parser_t parser_{};
  yaml_event_t event_{};
  std::map<std::string, YamlPointer> anchors_;
  size_t merged_bytes_ = 0;
};

// Values are quoted, so that none reads as a null or a boolean. An integer is not, because `limit` must be a number.
int add_scalar(yaml_document_t& document, const std::string& text, bool is_key) {
  const bool has_line_break = text.find('\n') != std::string::npos;
  const bool is_integer = !text.empty() && text[0] != '0' && text.find_first_not_of("0123456789") == std::string::npos;
  const yaml_scalar_style_t style = is_key || is_integer ? YAML_ANY_SCALAR_STYLE
                                    : has_line_break     ? YAML_LITERAL_SCALAR_STYLE
                                                         : YAML_SINGLE_QUOTED_SCALAR_STYLE;
  return yaml_document_add_scalar(&document, nullptr, reinterpret_cast<const yaml_char_t*>(text.data()),
                                  static_cast<int>(text.size()), style);
}

int add_node(yaml_document_t& document, const YamlNode& node) {
  if (node.kind == Kind::kSequence) {
    const int id = yaml_document_add_sequence(&document, nullptr, YAML_BLOCK_SEQUENCE_STYLE);
    for (const YamlPointer& element : node.elements) {
      yaml_document_append_sequence_item(&document, id, add_node(document, *element));
    }
    return id;
  }
  if (node.kind != Kind::kMapping) return add_scalar(document, node.text, /*is_key=*/false);
  const int id = yaml_document_add_mapping(&document, nullptr, YAML_BLOCK_MAPPING_STYLE);
  for (const YamlNode::Member& member : node.members) {
    const int key_id = add_scalar(document, member.key, /*is_key=*/true);
    yaml_document_append_mapping_pair(&document, id, key_id, add_node(document, *member.value));
  }
  return id;
}

int append_output(void* output, unsigned char* bytes, size_t byte_count) {
  static_cast<std::string*>(output)->append(cast_to_text(bytes), byte_count);
  return 1;
}

}  // namespace

void throw_at_yaml_line(size_t line, std::string_view message) {
  throw_failure(ErrorCode::kBadRequest, "{}: {}", line, message);
}

std::vector<YamlPointer> parse_yaml(std::string_view text) {
  return TreeParser(text.empty() ? "" : text).parse_documents();
}

std::string format_yaml(const YamlNode& root) {
  std::string output;
  yaml_emitter_t emitter{};
  yaml_emitter_initialize(&emitter);
  const absl::Cleanup delete_emitter = [&emitter] { yaml_emitter_delete(&emitter); };
  yaml_emitter_set_output(&emitter, append_output, &output);
  yaml_emitter_set_unicode(&emitter, 1);
  yaml_emitter_set_width(&emitter, -1);
  yaml_document_t document{};
  yaml_document_initialize(&document, nullptr, nullptr, nullptr, /*start_implicit=*/1, /*end_implicit=*/1);
  add_node(document, root);
  // This deletes the document.
  if (yaml_emitter_dump(&emitter, &document) == 0) throw_failure(ErrorCode::kInternal, "cannot write YAML");
  return output;
}

}  // namespace wintrail
