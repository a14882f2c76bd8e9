#include "query/pipeline/address_range.h"

#include <absl/strings/ascii.h>
#include <arpa/inet.h>

#include <algorithm>
#include <charconv>

#include "common/result.h"
#include "query/work_guard.h"

namespace wintrail {
namespace {

constexpr uint8_t kIpv4Bytes = 4;

bool is_ipv4_character(char character) { return absl::ascii_isdigit(character) || character == '.'; }
bool is_ipv6_character(char character) {
  return absl::ascii_isxdigit(character) || character == ':' || character == '.';
}

// Returns the text that may be an address at the start of `text`: the longest run of an address family's characters, if
// its first separator comes soon enough. Like Loki, this needs no word boundary.
std::string_view find_candidate(std::string_view text) {
  const auto has_separator = [&](char separator, size_t max_offset) {
    return std::ranges::count(text.substr(1, max_offset), separator) > 0;
  };
  if (absl::ascii_isdigit(text[0]) && has_separator('.', 3))
    return {text.begin(), std::ranges::find_if_not(text, is_ipv4_character)};
  if (text.starts_with("::") || (absl::ascii_isxdigit(text[0]) && has_separator(':', 4)))
    return {text.begin(), std::ranges::find_if_not(text, is_ipv6_character)};
  return {};
}

}  // namespace

AddressRange::AddressRange(std::string_view pattern) {
  if (!parse_pattern(pattern)) {
    throw_failure(ErrorCode::kBadRequest, "ip: invalid pattern \"{}\": expected an address, a range or a CIDR prefix",
                  pattern);
  }
}

std::optional<AddressRange::Address> AddressRange::parse_address(std::string_view text) {
  std::array<char, INET6_ADDRSTRLEN> terminated_text{};
  if (text.size() >= terminated_text.size() || text.find('\0') != std::string_view::npos) return std::nullopt;
  text.copy(terminated_text.data(), text.size());
  const bool is_ipv6 = text.find(':') != std::string_view::npos;
  Address address{static_cast<uint8_t>(is_ipv6 ? 16 : kIpv4Bytes)};
  if (inet_pton(is_ipv6 ? AF_INET6 : AF_INET, terminated_text.data(), &address[1]) != 1) return std::nullopt;
  return address;
}

bool AddressRange::parse_pattern(std::string_view pattern) {
  const size_t separator = pattern.find_first_of("/-");
  const std::optional<Address> first = parse_address(pattern.substr(0, separator));
  if (!first) return false;
  first_ = last_ = *first;
  if (separator == std::string_view::npos) return true;
  const std::string_view suffix = pattern.substr(separator + 1);
  if (pattern[separator] == '-') {
    last_ = parse_address(suffix).value_or(Address{});
    return first_[0] == last_[0] && first_ <= last_;
  }
  const unsigned bit_count = first_[0] * 8U;
  unsigned prefix_length = 0;
  const auto [end, error] = std::from_chars(suffix.begin(), suffix.end(), prefix_length);
  if (error != std::errc() || end != suffix.end() || prefix_length > bit_count) return false;
  for (unsigned bit = prefix_length; bit < bit_count; ++bit) {
    first_[1 + (bit / 8)] &= ~(0x80U >> (bit % 8));
    last_[1 + (bit / 8)] |= 0x80U >> (bit % 8);
  }
  return true;
}

bool AddressRange::occurs_in(std::string_view text) const {
  WorkGuard::count_work(text.size() + 1);
  while (!text.empty()) {
    const std::string_view candidate = find_candidate(text);
    const std::optional<Address> address = candidate.size() < 2 ? std::nullopt : parse_address(candidate);
    if (address && first_ <= *address && *address <= last_) return true;
    text.remove_prefix(std::max<size_t>(candidate.size(), 1));
  }
  return false;
}

// inet_pton accepts only one spelling of an IPv4 address. An IPv6 group may have leading zeros and either case.
std::string AddressRange::find_required_text() const {
  if (first_[0] != kIpv4Bytes) return ":";
  std::string text;
  for (size_t index = 1; index <= kIpv4Bytes && first_[index] == last_[index]; ++index)
    text += std::to_string(first_[index]) + (index < kIpv4Bytes ? "." : "");
  return text.empty() ? "." : text;
}

}  // namespace wintrail
