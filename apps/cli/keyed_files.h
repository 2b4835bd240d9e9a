// Stamps files under one retry key, so that each is stamped once and none gets another's stamp.
#pragma once

#include <functional>

#include "client/cpp/client.h"

namespace meshtime::cli {

struct CommandKey {
  std::string text;
  /// Files of equal content in a batch are different events, so there each file's key covers its name.
  bool by_name = false;
  /// The id of the record that lies where a file's is to go.
  std::function<std::optional<std::string>(std::size_t place)> recorded;
};

/// A file's key does not depend on the other files. One that has no stamp under it, but has one under the
/// other form of the key, gets that. Of several that fit it, the one whose record it was does. If nothing
/// shows which that is, they are in doubt.
std::vector<client::Outcome> stamp_under_key(client::Client& device, std::vector<ipc::Event> events,
                                             const std::vector<std::string>& files, const CommandKey& key,
                                             Nanos timeout);

}  // namespace meshtime::cli
