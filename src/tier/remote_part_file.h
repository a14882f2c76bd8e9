#pragma once

#include "part/part_input.h"
#include "tier/object_client.h"

namespace wintrail {

// Presents a stub and its object as the file of the part that was uploaded. It reads the stub, else the cache, else the
// object, which needs a RemoteReadScope. Bytes of the object are verified before they are used, so kCorrupt always
// means the stub.
std::unique_ptr<PartInput> make_remote_input(PartId id, uint64_t salt, const RemoteObject& object,
                                             std::shared_ptr<ObjectClient> client, PartInput::FileOpener open_stub);

}  // namespace wintrail
