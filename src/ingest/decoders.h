// The protocol decoders. Each reads a decompressed body, which is followed by a NUL and kBodyPadding readable bytes,
// and adds its rows to the sink. They throw Failure(kBadRequest) for a body whose records cannot be told apart.
#pragma once

#include "ingest/field_list.h"
#include "ingest/json_line_encoder.h"
#include "ingest/row_sink.h"

namespace wintrail {

// Buffers that a thread reuses from request to request.
struct DecodeContext {
  RowSink sink;
  JsonCursor cursor;
  JsonCursor map_cursor;  // For OTLP maps, while `cursor` is in use.
  FieldList row_fields;
  // What several rows have in common: a Loki stream's labels, an OTLP resource, or a bulk action.
  FieldList shared_fields;
  JsonLineEncoder::Buffers line_buffers;
  // The next three are part of the batch key.
  // Events were read from an array or an object that has an irregular layout or invalid UTF-8.
  bool has_repaired = false;
  // The body is BodyFormat::kText, and may give other rows as kLines.
  bool has_json_as_text = false;
  // A Loki stream's service is a member of a label that is an object.
  bool has_nested_service = false;
};

void decode_lines(std::string_view body, const InsertRequest& request, DecodeContext& context);
void decode_elasticsearch_bulk(std::string_view body, const InsertRequest& request, DecodeContext& context);
void decode_elasticsearch_document(std::string_view body, const InsertRequest& request, DecodeContext& context);
void decode_otlp_protobuf(std::string_view body, const DecodeParameters& parameters, DecodeContext& context);
void decode_otlp_json(std::string_view body, const DecodeParameters& parameters, DecodeContext& context);
void decode_loki_protobuf(std::string_view body, const DecodeParameters& parameters, DecodeContext& context);
void decode_loki_json(std::string_view body, const DecodeParameters& parameters, DecodeContext& context);

}  // namespace wintrail
