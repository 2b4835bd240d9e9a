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
  /// Asks whether the daemon takes second keys.
  std::function<bool(Nanos timeout)> signs_names;
};

/// The stamps of one key and content are numbered, so that any later try can list them. The first has the
/// plain key of the libraries. In a batch each also has a key that covers its file's name, and is that file's
/// alone. A file that has no stamp gets a new one only if each of the others is shown to be another's. Else
/// it is in doubt.
std::vector<client::Outcome> stamp_under_key(client::Client& device, std::vector<ipc::Event> events,
                                             const std::vector<std::string>& files, const CommandKey& key,
                                             Nanos timeout);

}  // namespace meshtime::cli
