// Stamps files under one retry key, so that each is stamped once and none gets another's stamp.
#pragma once

#include <functional>

#include "client/cpp/client.h"
#include "device/record/record.h"

namespace meshtime::cli {

/// A record in the folder of a batch.
struct FiledRecord {
  std::string name;  ///< Of the file that it was made for.
  std::filesystem::path path;
  Record record;
};

struct CommandKey {
  std::string text;
  /// The record that lies where a file's is to go. Unset unless the command has a folder.
  std::function<std::optional<Record>(std::size_t place)> recorded;
  /// Visits every record in that folder.
  std::function<void(const std::function<void(FiledRecord)>&)> each_filed;
};

/// The key and the content name an event, as in the libraries, and so the first file of each content is
/// stamped under that plain key. Its twins are stamped under keys that cover their names too. A file that has
/// no stamp is given a new one only if each that is known under the key is shown to be another's. Else it is
/// in doubt.
std::vector<client::Outcome> stamp_under_key(client::Client& device, std::vector<ipc::Event> events,
                                             const std::vector<std::string>& files, const CommandKey& key,
                                             Nanos timeout);

}  // namespace meshtime::cli
