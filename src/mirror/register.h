// What a gateway knows of its mirrors, and of the keepers among them. It has a copy in its own folder and one
// in its archive, so that outlives the loss of either.
#pragma once

#include <condition_variable>
#include <thread>

#include "archive/keepers.h"
#include "inquiry/intake/retention.h"
#include "mirror/messages.h"
#include "mirror/seniority.h"

namespace meshtime::mirror {

/// Safe from any thread. It saves on one of its own, as the news must not wait for a disk that has stalled.
class Register {
 public:
  Register(const std::filesystem::path& folder, const std::filesystem::path& archive);

  /// See `Mirrors::hear`.
  void hear(const Roster& roster, const PublicKey& key, const Ask& ask);
  /// Returns a number that `saved_` will reach.
  std::uint64_t save_soon();
  /// Why nothing may be given up to that mirror. Empty if it may. `key` is a collector's in the roster.
  std::string admit(const Roster& roster, const inquiry::Retention& retention, const PublicKey& key,
                    const archive::Keeper& keeper);
  /// See `Mirrors::slowest_senior`. It asks for a relief.
  std::optional<Senior> slowest_senior(const archive::Snapshot& files, const Roster& roster,
                                       const PublicKey& key, const Ask& ask);

 private:
  void keep_saving(const std::stop_token& stop);

  std::filesystem::path records_;
  Mirrors mirrors_;
  std::mutex keepers_mutex_;
  archive::Keepers keepers_;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::uint64_t wanted_ = 1;
  std::uint64_t saved_ = 0;
  std::jthread saver_{[this](const std::stop_token& stop) { keep_saving(stop); }};
};

}  // namespace meshtime::mirror
