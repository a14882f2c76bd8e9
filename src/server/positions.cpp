#include "server/positions.h"

#include <absl/strings/str_split.h>
#include <algorithm>
#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include "server/parameters.h"

namespace wintrail {
namespace {

namespace json = boost::json;

void add_position(Positions& positions, std::string_view shard, std::string_view position) {
  Position& highest = positions[ShardId(static_cast<uint32_t>(parse_unsigned("shard", shard, UINT32_MAX)))];
  highest = std::max(highest, Position(parse_unsigned("position", position)));
}

// Every insert's response has its positions twice, so this avoids format strings and JSON values.
void append_positions(std::string& text, const Positions& positions, std::string_view quote) {
  constexpr size_t kUsualItemBytes = 14;
  text.reserve(text.size() + (kUsualItemBytes * positions.size()));
  std::string_view separator;
  for (const auto& [shard, position] : positions) {
    text.append(std::exchange(separator, ",")).append(quote).append(fmt::format_int(shard.value).c_str());
    text.append(quote).append(":").append(fmt::format_int(position.value).c_str());
  }
}

}  // namespace

std::string format_positions(const Positions& positions) {
  std::string text;
  append_positions(text, positions, "");
  return text;
}

json::value convert_positions_to_json(const Positions& positions) {
  json::object object(positions.size());
  for (const auto& [shard, position] : positions) object[fmt::to_string(shard.value)] = position.value;
  return object;
}

std::string format_positions_json(const Positions& positions) {
  std::string text = "{";
  append_positions(text, positions, "\"");
  text += '}';
  return text;
}

void add_positions_header(HttpResponse& response, const Positions& positions) {
  response.headers.emplace_back("Wintrail-Positions", format_positions(positions));
}

Positions parse_positions(std::string_view text) {
  json::error_code error;
  if (text.find('{') != std::string_view::npos) return convert_json_to_positions(json::parse(text, error));
  Positions positions;
  for (const absl::string_view item :
       absl::StrSplit(absl::string_view(text.data(), text.size()), ',', absl::SkipWhitespace())) {
    const std::string_view pair(item.data(), item.size());
    const size_t colon = pair.find(':');
    if (colon == std::string_view::npos) {
      throw_failure(ErrorCode::kBadRequest, "invalid position \"{}\": expected SHARD:POSITION, such as 7:1042", pair);
    }
    add_position(positions, pair.substr(0, colon), pair.substr(colon + 1));
  }
  return positions;
}

Positions convert_json_to_positions(const json::value& value) {
  if (!value.is_object()) throw_failure(ErrorCode::kBadRequest, "invalid positions: expected {{\"7\": 1042}}");
  Positions positions;
  for (const auto& member : value.get_object()) add_position(positions, member.key(), json::serialize(member.value()));
  return positions;
}

}  // namespace wintrail
