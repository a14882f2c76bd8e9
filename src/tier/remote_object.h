// How the log describes a part whose rows are in object storage. These structs are part of the log's format.
#pragma once

#include <string>

#include "common/ids.h"

namespace wintrail {

// It is complete, so that no setting is needed to read the object, and no change of a setting can misdirect a deletion.
struct ObjectAddress {
  // For open_object_store.
  std::string location;
  // "<cluster directory>/<shard>/<id of the stub part>". No name is used twice.
  std::string name;

  auto operator<=>(const ObjectAddress&) const = default;
};

// See stub_format.h.
struct RemoteObject {
  ObjectAddress address;
  uint64_t byte_count = 0;
  uint64_t checksum = 0;
  // The local part that was uploaded. The object starts with its file.
  PartId source_id;
  uint64_t source_byte_count = 0;
  uint64_t source_checksum = 0;
  // The stub has every granule with a row from this time on.
  int64_t local_time_ns = INT64_MAX;
  // No request of its upload has failed, so none can write it again later. Only from format version 5 on.
  bool is_write_final = false;

  bool operator==(const RemoteObject&) const = default;
};

}  // namespace wintrail
