// Compares common/encoding.h with protobuf, from the program's struct to bytes and back to the struct.
// Not part of the build; see journal/message-encoding.md.
#include <random>

#include "messages.pb.h"
#include "replica/insert_messages.h"
#include "replication/logged_part.h"

namespace wintrail {
namespace {

struct PartList {
  std::vector<LoggedPart> parts;
};

proto::InsertPieceRequest convert_to_proto(const InsertPieceRequest& request) {
  proto::InsertPieceRequest message;
  message.set_shard(request.shard.value);
  message.set_key_high(request.batch.key.high);
  message.set_key_middle(request.batch.key.middle);
  message.set_key_low(request.batch.key.low);
  message.set_rows(request.batch.rows.data(), request.batch.rows.size());
  message.set_service_hash(request.service_hash);
  message.set_timeout_ns(request.timeout.count());
  return message;
}

InsertPieceRequest convert_from_proto(proto::InsertPieceRequest& message) {
  return {
      ShardId(message.shard()),
      {{message.key_high(), message.key_middle(), message.key_low()}, SharedBytes(std::move(*message.mutable_rows()))},
      message.service_hash(),
      Duration(message.timeout_ns())};
}

proto::InsertPieceReply convert_to_proto(const InsertPieceReply& reply) {
  proto::InsertPieceReply message;
  message.set_position(reply.position.value);
  message.set_is_duplicate(reply.is_duplicate);
  return message;
}

InsertPieceReply convert_from_proto(proto::InsertPieceReply& message) {
  return {Position(message.position()), message.is_duplicate()};
}

proto::PartList convert_to_proto(const PartList& list) {
  proto::PartList message;
  for (const LoggedPart& part : list.parts) {
    proto::LoggedPart& output = *message.add_parts();
    output.set_id(part.id.value);
    output.set_checksum(part.summary.checksum);
    output.set_byte_count(part.summary.byte_count);
    output.set_row_count(part.summary.row_count);
    output.set_min_timestamp_ns(part.summary.min_timestamp_ns);
    output.set_max_timestamp_ns(part.summary.max_timestamp_ns);
    output.set_first_block(part.blocks.first.value);
    output.set_last_block(part.blocks.last.value);
    output.set_level(part.level);
    output.set_min_insert_time_ns(part.min_insert_time_ns);
    output.set_max_insert_time_ns(part.max_insert_time_ns);
  }
  return message;
}

PartList convert_from_proto(proto::PartList& message) {
  PartList list;
  for (const proto::LoggedPart& part : message.parts()) {
    list.parts.push_back(
        {PartId(part.id()),
         {part.checksum(), part.byte_count(), part.row_count(), part.min_timestamp_ns(), part.max_timestamp_ns()},
         {BlockNumber(part.first_block()), BlockNumber(part.last_block())},
         part.level(),
         part.min_insert_time_ns(),
         part.max_insert_time_ns()});
  }
  return list;
}

template <class Function>
double measure_nanoseconds(Function function) {
  const auto start = std::chrono::steady_clock::now();
  size_t call_count = 0;
  for (; std::chrono::steady_clock::now() - start < 200ms; call_count += 64) {
    for (int index = 0; index < 64; ++index) {
      auto value = function();
      asm volatile("" : : "r"(&value) : "memory");
    }
  }
  return 1e9 * convert_to_seconds(std::chrono::steady_clock::now() - start) / call_count;
}

template <class Message>
void compare_encodings(std::string_view name, const Message& value) {
  const auto encode_own = [&] { return SharedBytes(encode_value(value)); };
  const auto encode_proto = [&] { return SharedBytes(convert_to_proto(value).SerializeAsString()); };
  const SharedBytes own_bytes = encode_own();
  const SharedBytes proto_bytes = encode_proto();
  const auto decode_own = [&] { return decode_value<Message>(own_bytes); };
  const auto decode_proto = [&] {
    decltype(convert_to_proto(value)) message;
    WINTRAIL_CHECK(message.ParseFromArray(proto_bytes.data(), proto_bytes.size()), "cannot parse {}", name);
    return convert_from_proto(message);
  };
  WINTRAIL_CHECK(
      encode_value(decode_own()) == own_bytes.get_view() && encode_value(decode_proto()) == own_bytes.get_view(),
      "{} changed in a round trip", name);
  fmt::print("{:<14} own / protobuf: {} / {} bytes, encode {:.0f} / {:.0f} ns, decode {:.0f} / {:.0f} ns\n", name,
             own_bytes.size(), proto_bytes.size(), measure_nanoseconds(encode_own), measure_nanoseconds(encode_proto),
             measure_nanoseconds(decode_own), measure_nanoseconds(decode_proto));
}

PartList make_part_list(size_t part_count) {
  std::mt19937_64 engine(1);
  PartList list;
  for (size_t index = 0; index < part_count; ++index) {
    const int64_t time_ns = 1'799'000'000'000'000'000 + index * 1'000'000'000;
    const BlockNumber block(100'000 + index);
    list.parts.push_back(
        {PartId(engine()), {engine(), 800'000, 33'333, time_ns, time_ns + 999}, {block, block}, 0, time_ns, time_ns});
  }
  return list;
}

InsertPieceRequest make_piece(size_t byte_count) {
  return {ShardId(41),
          {{0x9e3779b9, 0x7f4a7c15, 0xf39cc060}, SharedBytes(std::string(byte_count, 'x'))},
          0xc2b2ae3d27d4eb4f};
}

}  // namespace
}  // namespace wintrail

int main() {
  using namespace wintrail;
  compare_encodings("8 KB piece", make_piece(8000));
  compare_encodings("1 MB piece", make_piece(1'000'000));
  compare_encodings("piece reply", InsertPieceReply{Position(123'456)});
  compare_encodings("1 part", make_part_list(1));
  compare_encodings("5,000 parts", make_part_list(5000));
}
