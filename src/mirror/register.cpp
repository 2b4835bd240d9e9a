#include "mirror/register.h"

#include <fmt/core.h>

#include "common/base/text.h"
#include "device/roster/signed_roster.h"

namespace meshtime::mirror {
namespace {

constexpr const char* kMirrorsFile = "mirrors";
constexpr std::chrono::seconds kSaveEvery(60);
constexpr std::chrono::seconds kWaitForSave(2);

}  // namespace

Register::Register(const std::filesystem::path& folder, const std::filesystem::path& archive)
    : records_(archive / inquiry::kSegmentsFolder),
      mirrors_({folder / kMirrorsFile, records_ / kMirrorsFile}),
      keepers_({folder / archive::kKeepersFile, records_ / archive::kKeepersFile}) {}

void Register::keep_saving(const std::stop_token& stop) {
  for (std::unique_lock lock(mutex_); !stop.stop_requested();) {
    const std::uint64_t wanted = wanted_;
    lock.unlock();
    mirrors_.save();
    {
      const std::lock_guard alone(keepers_mutex_);
      keepers_.save();
    }
    lock.lock();
    saved_ = wanted;
    changed_.notify_all();
    changed_.wait_for(lock, stop, kSaveEvery, [this] { return wanted_ > saved_; });
  }
}

std::uint64_t Register::save_soon() {
  const std::lock_guard lock(mutex_);
  changed_.notify_all();
  return ++wanted_;
}

void Register::hear(const Roster& roster, const PublicKey& key, const Ask& ask) {
  // A stray one only keeps a place for the archive that is meant.
  if (ask.is_stray && mirrors_.knows(key)) return;
  if (!mirrors_.hear(roster, {key, ask.place},
                     ask.is_stray ? archive::Cursor{} : ask.stored.value_or(ask.after)))
    return;
  const std::uint64_t wanted = save_soon();
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, kWaitForSave, [&] { return saved_ >= wanted; });
}

std::optional<Senior> Register::slowest_senior(const archive::Snapshot& files, const Roster& roster,
                                               const PublicKey& key, const Ask& ask) {
  const archive::Keeper& keeper = ask.keeper.value();
  const std::lock_guard alone(keepers_mutex_);
  return mirrors_.slowest_senior(files, roster, {key, ask.place}, ask.date_s, keeper,
                                 keepers_.forerunners_of(keeper));
}

std::string Register::admit(const Roster& roster, const inquiry::Retention& retention, const PublicKey& key,
                            const archive::Keeper& keeper) {
  const DeviceId collector = roster.holder(key).value();
  const std::lock_guard alone(keepers_mutex_);
  if (!retention.relievers.empty() &&
      std::ranges::count(retention.relievers, roster.entry(collector).value().name) == 0)
    return "gateway.relieved_by does not name its key";
  for (const std::string& scope :
       retention.relievers.empty() ? keepers_.scopes() : std::vector<std::string>()) {
    const auto first = parse_number<DeviceId>(scope);
    if (first == collector) break;
    if (const auto entry = first ? roster.entry(*first) : std::nullopt;
        entry && entry->collector && !entry->revoked)
      return fmt::format("the key of {} relieves it. Name those that may in gateway.relieved_by",
                         describe_device(roster, *first));
  }
  return keepers_.admit(keeper, records_, std::to_string(collector));
}

}  // namespace meshtime::mirror
