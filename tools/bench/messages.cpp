#include "bench/messages.h"

#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "common/result.h"

namespace wintrail::bench {
namespace {

constexpr std::string_view kNouns[] = {
    "user",     "cart",     "charge",   "product",  "stock",   "parcel",  "courier",  "depot",    "contract", "claim",
    "receipt",  "balance",  "transfer", "merchant", "channel", "thread",  "playlist", "stream",   "asset",    "bundle",
    "cluster",  "volume",   "snapshot", "backup",   "secret",  "member",  "project",  "pipeline", "artifact", "release",
    "alert",    "incident", "journey",  "driver",   "vehicle", "station", "fare",     "voucher",  "reward",   "survey",
    "template", "locale",   "consent",  "partner",  "listing", "auction", "offer",    "tariff",   "meter",    "sensor"};
constexpr std::string_view kVerbs[] = {"load",   "store",  "remove",  "verify", "submit",  "approve",
                                       "cancel", "lookup", "refresh", "import", "archive", "dispatch"};
constexpr std::string_view kMethods[] = {"GET", "GET", "POST", "PUT", "HEAD", "DELETE"};
constexpr std::string_view kStatuses[] = {"200", "200", "201", "202", "301", "400", "403", "404", "409"};
constexpr std::string_view kZones[] = {"europe-west4-a", "us-central1-b", "us-east4-c", "asia-east1-a"};
constexpr std::string_view kClients[] = {"curl/8.11.1", "axios/1.7.9", "Apache-HttpClient/5.4 (Java/21)",
                                         "Mozilla/5.0 (Windows NT 10.0; Win64; x64; rv:133.0) Firefox/133.0",
                                         "Dalvik/2.1.0 (Linux; U; Android 15; Pixel 9 Build/AP4A.241205)"};
constexpr std::string_view kCities[] = {"London", "São Paulo", "東京", "Київ", "القاهرة", "मुंबई", "Zürich", "서울"};
constexpr std::string_view kKeySuffixes[] = {"id",     "count", "state", "region", "ms",      "enabled",
                                             "origin", "city",  "bytes", "score",  "version", "kind"};

struct Statement {
  Level level;
  uint16_t weight;
  // <Noun> and <Verb> are fixed for each service; the other placeholders vary by line.
  std::string_view text;
};

constexpr Statement kStatements[] = {
    {Level::kInfo, 19, R"(<ip> "<method> /<Noun>/v3/<noun>/<id> HTTP/2.0" <status> <id> rt=<time> ua="<client>")"},
    {Level::kInfo, 15,
     "handled <method> /internal/<Noun>/<Verb> code=<status> latency_ms=<time> account=<id> zone=<zone>"},
    {Level::kInfo, 9,
     "rpc served package=<Noun>.v2.<Noun>Api procedure=<Verb> result=OK elapsed_ms=<time> remote=<ip>"},
    {Level::kInfo, 7, "<Noun> <uuid> <Verb> completed in zone <zone>, revision <small>"},
    {Level::kInfo, 6,
     "committed offset <id> for <Noun>-<Noun>-changes[<small>] after <small> messages, <small> behind the head"},
    {Level::kInfo, 5, "task <Noun>.<Verb> accepted as <hex> with <small> ahead of it, weight <small>"},
    {Level::kInfo, 4,
     "[pool-2-thread-<small>] io.example.<Noun>.<Noun>Worker : wrote <small> <noun> rows of org <id> (<time> ms)"},
    {Level::kInfo, 3, "readiness probe ok: backend=<Noun>-primary open=<small> waiting=<small>"},
    {Level::kDebug, 8, "redis GET <Noun>/<noun>/<id> returned <id> bytes, expires in <small> s"},
    {Level::kDebug, 6,
     "sql: UPDATE <Noun>_<Noun> SET status = ?, modified = now() WHERE org_id = ? AND shard = <small>; "
     "affected=<small> took=<time>ms"},
    {Level::kDebug, 4, "experiment <Verb>_<Noun>_rollout assigned visitor <id> to group <noun>"},
    {Level::kWarn, 3, "dependency <Noun>-<Noun> answered in <time> ms, above its objective (try <small>, call <hex>)"},
    {Level::kWarn, 2, "throttling <ip> on /<Noun>/<Verb>: <small> requests remain in this window"},
    {Level::kError, 1, "could not <Verb> <Noun> <id>: read timeout from <ip>:9443 after <time> ms, try <small>"},
    {Level::kError, 1, "<Noun> <Verb> aborted: broken pipe to <ip>:3306, discarding transaction <hex>"},
    {Level::kError, 1,
     "Traceback (most recent call last):\n  File \"/app/<Noun>/views.py\", line <small>, in <Verb>\n  File "
     "\"/app/<Noun>/models.py\", line <small>, in <Verb>\n  File \"/usr/lib/python3/site-packages/orm/query.py\", line "
     "649, in get\nLookupError: <Noun> <uuid> does not exist"},
};

enum class Placeholder : uint8_t {
  kFixedNoun,
  kFixedVerb,
  kNoun,
  kMethod,
  kStatus,
  kZone,
  kClient,
  kId,
  kSmall,
  kTime,
  kIp,
  kHex,
  kUuid,
  kNone,
};
constexpr std::array<std::string_view, 13> kPlaceholderNames = {
    "Noun", "Verb", "noun", "method", "status", "zone", "client", "id", "small", "time", "ip", "hex", "uuid"};

struct Segment {
  std::string_view literal;
  Placeholder placeholder;
};

std::vector<Segment> compile_statement(std::string_view text) {
  std::vector<Segment> segments;
  for (size_t start = text.find('<'); start != std::string_view::npos; start = text.find('<')) {
    const size_t end = text.find('>', start);
    const auto* name = std::ranges::find(kPlaceholderNames, text.substr(start + 1, end - start - 1));
    WINTRAIL_CHECK(name != kPlaceholderNames.end(), "unknown placeholder in {}", text);
    segments.push_back({text.substr(0, start), static_cast<Placeholder>(name - kPlaceholderNames.begin())});
    text.remove_prefix(end + 1);
  }
  segments.push_back({text, Placeholder::kNone});
  return segments;
}

const std::vector<Segment>& get_segments(size_t statement_index) {
  static const auto compiled = [] {
    std::array<std::vector<Segment>, std::size(kStatements)> segments;
    std::ranges::transform(kStatements, segments.begin(), compile_statement, &Statement::text);
    return segments;
  }();
  return compiled[statement_index];
}

void append_milliseconds(std::string& output, Random& random) {
  append_decimal(output, random.draw_skewed(2000));
  output += '.';
  output += static_cast<char>('0' + random.draw_below(10));
  output += static_cast<char>('1' + random.draw_below(9));
}

void append_ip_address(std::string& output, Random& random) {
  output += "172.";
  append_decimal(output, 16 + random.draw_skewed(8));
  output += '.';
  append_decimal(output, random.draw_skewed(64));
  output += '.';
  append_decimal(output, 1 + random.draw_skewed(250));
}

void append_uuid(std::string& output, Random& random) {
  const size_t start = output.size();
  for (int part = 0; part < 3; ++part) append_hex(output, random.draw_bits(), 12);
  for (const size_t offset : {8, 13, 18, 23}) output[start + offset] = '-';
}

void append_placeholder(std::string& output, Placeholder placeholder, Random& schema, Random& random) {
  switch (placeholder) {
    case Placeholder::kFixedNoun:
      output += schema.draw_item(kNouns);
      break;
    case Placeholder::kFixedVerb:
      output += schema.draw_item(kVerbs);
      break;
    case Placeholder::kNoun:
      output += random.draw_skewed_item(kNouns);
      break;
    case Placeholder::kMethod:
      output += random.draw_skewed_item(kMethods);
      break;
    case Placeholder::kStatus:
      output += random.draw_skewed_item(kStatuses);
      break;
    case Placeholder::kZone:
      output += random.draw_skewed_item(kZones);
      break;
    case Placeholder::kClient:
      output += random.draw_skewed_item(kClients);
      break;
    case Placeholder::kId:
      append_decimal(output, 100 + random.draw_skewed(8'000'000));
      break;
    case Placeholder::kSmall:
      append_decimal(output, 1 + random.draw_skewed(100));
      break;
    case Placeholder::kTime:
      append_milliseconds(output, random);
      break;
    case Placeholder::kIp:
      append_ip_address(output, random);
      break;
    case Placeholder::kHex:
      append_hex(output, random.draw_bits(), 16);
      break;
    case Placeholder::kUuid:
      append_uuid(output, random);
      break;
    case Placeholder::kNone:
      break;
  }
}

// `suffix_index` selects from kKeySuffixes, so that a key's name fixes its type.
void append_event_value(std::string& output, size_t suffix_index, Random& random) {
  const auto append_quoted = [&](Placeholder placeholder) {
    output += '"';
    append_placeholder(output, placeholder, random, random);
    output += '"';
  };
  switch (suffix_index) {
    case 0:
      append_quoted(Placeholder::kHex);
      break;
    case 2:
      append_quoted(Placeholder::kStatus);
      break;
    case 3:
      append_quoted(Placeholder::kZone);
      break;
    case 4:
    case 9:
      append_milliseconds(output, random);
      break;
    case 5:
      output += random.draw_below(8) == 0 ? "false" : "true";
      break;
    case 6:
      append_quoted(Placeholder::kIp);
      break;
    case 7:
      output.append("\"").append(random.draw_skewed_item(kCities)).append("\"");
      break;
    case 8:
      append_decimal(output, random.draw_skewed(1'000'000));
      break;
    case 11:
      append_quoted(Placeholder::kNoun);
      break;
    default:
      append_decimal(output, random.draw_skewed(100));
  }
}

void append_event_object(std::string& output, Random& schema, Random& random) {
  constexpr size_t kKeysPerObject = 11;
  const size_t first_noun = schema.draw_below(std::size(kNouns));
  output += '{';
  for (size_t index = 0; index < kKeysPerObject; ++index) {
    const size_t suffix_index = schema.draw_below(std::size(kKeySuffixes));
    if (index > 0 && random.draw_below(8) == 0) continue;
    output.append(index > 0 ? ",\"" : "\"").append(kNouns[(first_noun + index) % std::size(kNouns)]);
    output.append("_").append(kKeySuffixes[suffix_index]).append("\":");
    append_event_value(output, suffix_index, random);
  }
  output += '}';
}

}  // namespace

void append_decimal(std::string& output, uint64_t value) {
  const fmt::format_int digits(value);
  output.append(digits.data(), digits.size());
}

void append_hex(std::string& output, uint64_t bits, size_t digit_count) {
  char digits[16];
  for (size_t index = 0; index < sizeof digits; ++index) digits[index] = "0123456789abcdef"[(bits >> (index * 4)) & 15];
  output.append(digits, digit_count);
}

std::string_view draw_noun(Random& random) { return random.draw_item(kNouns); }

MessageMix::MessageMix(uint64_t schema_seed) : schema_seed_(schema_seed) {
  static_assert(kStatementCount % std::size(kStatements) == 0);
  Random schema(schema_seed);
  uint16_t total_weight = 0;
  for (size_t index = 0; index < kStatementCount; ++index) {
    // Each statement has several variants, of which a service uses about half. Every service logs every error.
    const Statement& statement = kStatements[index % std::size(kStatements)];
    const bool is_used = statement.level == Level::kError ? index < std::size(kStatements) : schema.draw_below(2) == 0;
    if (is_used) total_weight += statement.weight * (1 + schema.draw_below(3));
    cumulative_weights_[index] = total_weight;
  }
}

Level MessageMix::append_message(std::string& output, Random& random) const {
  const auto weight = static_cast<uint16_t>(random.draw_below(cumulative_weights_.back()));
  const size_t index = std::ranges::count_if(cumulative_weights_, [weight](uint16_t sum) { return sum <= weight; });
  Random schema(schema_seed_, index);
  for (const Segment& segment : get_segments(index % std::size(kStatements))) {
    output += segment.literal;
    append_placeholder(output, segment.placeholder, schema, random);
  }
  return kStatements[index % std::size(kStatements)].level;
}

void append_stack_trace(std::string& output, uint64_t schema_seed, Random& random) {
  output.append("io.example.").append(random.draw_skewed_item(kNouns)).append(".OperationException: request ");
  append_uuid(output, random);
  output += random.draw_below(4) == 0 ? " hit a timeout" : " was rejected";
  // A trace consists of call chains, of which each service has a few dozen.
  for (size_t chain_count = 2 + random.draw_below(7); chain_count > 0; --chain_count) {
    Random chain(schema_seed, random.draw_skewed(64));
    for (size_t frame_count = 5 + chain.draw_below(6); frame_count > 0; --frame_count) {
      const std::string_view package = chain.draw_item(kNouns);
      const std::string_view type = chain.draw_item(kNouns);
      const std::string_view method = chain.draw_item(kVerbs);
      output.append("\n\tat io.example.").append(package).append(".core.").append(type).append("Manager.");
      output.append(method).append("(").append(type).append("Manager.java:");
      append_decimal(output, 20 + chain.draw_below(900));
      output += ')';
    }
  }
}

void append_container_fields(std::string& output, std::string_view service, uint64_t schema_seed, uint64_t host_seed) {
  Random schema(schema_seed);
  Random host(host_seed);
  output.append(R"(,"stream":"stdout","kubernetes":{"namespace":")").append(schema.draw_item(kNouns));
  output.append(R"(","pod_uid":")");
  append_uuid(output, host);
  output.append(R"(","node":"pool-)");
  append_hex(output, host.draw_below(4000), 3);
  output.append(R"(","image":"example/)").append(service).append(":1.");
  append_decimal(output, schema.draw_below(90));
  output.append(R"(","labels":{"team":")").append(schema.draw_item(kNouns)).append(R"(","zone":")");
  output.append(host.draw_item(kZones)).append(R"(","pod-template-hash":")");
  append_hex(output, schema.draw_bits(), 10);
  output.append(R"("}})");
}

void append_event_fields(std::string& output, uint64_t schema_seed, Random& random) {
  constexpr std::string_view kOpenings[] = {
      R"(,"request":{"input":)", R"(,"routing":)", R"(},"response":)", R"(,"context":{"caller":{"session":)",
      R"(,"device":)",           R"(},"flags":)",  R"(},"usage":)"};
  Random schema(schema_seed);
  for (const std::string_view opening : kOpenings) {
    output += opening;
    append_event_object(output, schema, random);
  }
  output.append(R"(,"tags":[")").append(random.draw_skewed_item(kNouns)).append(R"(",")");
  output.append(random.draw_skewed_item(kVerbs)).append(R"("])");
}

}  // namespace wintrail::bench
