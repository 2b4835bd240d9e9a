#include "mirror/depot.h"

#include <fmt/core.h>

#include "common/base/error.h"
#include "device/roster/signed_roster.h"
#include "inquiry/intake/readings.h"
#include "inquiry/intake/retirement.h"
#include "mirror/cargo.h"

namespace meshtime::mirror {
namespace {

class Turns {
 public:
  Turns(std::counting_semaphore<>& turns, std::mutex& queue, std::ptrdiff_t count)
      : turns_(turns), count_(count) {
    const std::lock_guard waiting(queue);
    for (; count > 0; --count) turns.acquire();
  }
  ~Turns() { turns_.release(count_); }
  Turns(const Turns&) = delete;
  Turns& operator=(const Turns&) = delete;

 private:
  std::counting_semaphore<>& turns_;
  std::ptrdiff_t count_;
};

struct GivenUp : std::exception {};

std::string source_name(DeviceId gateway) { return fmt::format("the archive of gateway {}", gateway); }

}  // namespace

Depot::Depot(const std::filesystem::path& path, std::size_t threads)
    : archive_(path), threads_(static_cast<std::ptrdiff_t>(threads)) {
  if (exists(archive_.folder() / inquiry::kGatewayFile))
    throw BadInput(path.string() + " is a gateway's archive: a mirror needs one of its own");
  lock_ = archive::lock_within(path / inquiry::kMirrorLock, std::chrono::seconds(2));
  if (!lock_)
    throw BadInput(
        fmt::format("another mirror is filling {}: give each an archive of its own", path.string()));
  intake_.tidies = false;
  archive_.prepare_to_add();
  archive_.upkeep().mend();
  archive_.add({});
  scars_ = scars_of(archive_);
  progress_.bookmarks = read_bookmarks(archive_);
  for (const auto& [gateway, time] : inquiry::reach_of(archive_)) {
    const auto mark = progress_.bookmarks.find(gateway);
    if (mark != progress_.bookmarks.end() && mark->second.cursor.count > 0) progress_.reached[gateway] = time;
  }
  inquiry::note_reached(archive_, progress_.reached);
  follow_roster();
}

void Depot::follow_roster() {
  const std::lock_guard lock(mutex_);
  roster_ = archive_.roster();
  gateways_.clear();
  for (DeviceId device = 0; device < roster_->size(); ++device) {
    if (const auto entry = roster_->entry(device); entry && entry->gateway && !entry->revoked)
      gateways_.push_back(device);
  }
}

RosterPtr Depot::roster() const {
  const std::lock_guard lock(mutex_);
  return roster_;
}

void Depot::keep_roster(Bytes file) {
  if (file.empty()) return;
  const RosterPtr offered = open_roster(std::move(file));
  if (offered->head() == roster()->head()) return;
  const Turns all(turns_, queue_, threads_);
  archive_.keep_roster(offered);
  follow_roster();
}

std::vector<DeviceId> Depot::gateways() const {
  const std::lock_guard lock(mutex_);
  return gateways_;
}

std::optional<DeviceId> Depot::gateway_with(const PublicKey& key) const {
  const std::lock_guard lock(mutex_);
  const auto found =
      std::ranges::find_if(gateways_, [&](DeviceId each) { return is_live(*roster_, each, key); });
  return found == gateways_.end() ? std::nullopt : std::optional(*found);
}

std::optional<Address> Depot::last_address(DeviceId gateway) const try {
  const std::lock_guard lock(mutex_);
  const auto found = progress_.bookmarks.find(gateway);
  return found == progress_.bookmarks.end() ? std::nullopt
                                            : std::optional(Address::parse(found->second.address, 0));
} catch (const BadInput&) {
  return std::nullopt;
}

Standing Depot::standing() const {
  const std::lock_guard lock(mutex_);
  return {.roster = roster_,
          .remarks = std::vector(trouble_.empty() ? 0U : 1U, trouble_),
          .records = intake_.counts().records,
          .set_aside = intake_.counts().damaged};
}

Depot::Reading Depot::begin(DeviceId gateway, const Address& address) {
  const std::lock_guard lock(mutex_);
  Bookmark& bookmark = progress_.bookmarks[gateway];
  bookmark.address = address.text();
  return {gateway, bookmark.address, bookmark.cursor, scars_};
}

void Depot::keep(Haul& haul, const PublicKey& sender, DeviceId gateway) {
  keep_roster(std::move(haul.roster));
  if (!is_live(*roster(), gateway, sender)) throw std::runtime_error("its key has ended");
  if (haul.packs.empty()) return;
  const Turns one(turns_, queue_, 1);
  unload(std::move(haul.packs), source_name(gateway), intake_);
}

bool Depot::holds(const archive::Places& places) const {
  archive_.add({});
  if (const std::lock_guard lock(mutex_); scars_of(archive_) != scars_) return false;
  return !archive::Upkeep::needs_mending(*archive_.snapshot()) && inquiry::holds_all(archive_, places);
}

void Depot::take(Haul& haul, const PublicKey& sender, Reading& reading) {
  keep(haul, sender, reading.gateway);
  reading.cursor = haul.cursor;
  reading.at_end = haul.at_end;
  if (reading.problem.empty()) reading.problem = haul.problem;
  if (!haul.retired.empty() || (!reading.lacked.empty() && host_now() >= reading.look_at)) {
    if (!haul.retired.empty()) reading.lacked = std::move(haul.retired);
    if (holds(reading.lacked)) reading.lacked.clear();
    reading.look_at = host_now() + kSaveEvery;
  }
  const std::lock_guard lock(mutex_);
  if (reading.scars != scars_)
    throw std::runtime_error("this archive has lost something, so it is read again");
  if (reading.at_end || !reading.problem.empty()) progress_.problems[reading.gateway] = reading.problem;
  if (!reading.problem.empty()) return;
  progress_.bookmarks[reading.gateway] = {reading.cursor, reading.address};
  if (!reading.at_end) return;
  MeshTime& reached = progress_.reached[reading.gateway];
  reached = reading.lacked.empty() ? std::max(reached, haul.reached) : MeshTime{};
  if (!reading.lacked.empty()) progress_.problems[reading.gateway] = inquiry::kLacksRetired;
}

void Depot::save() {
  std::unique_lock lock(mutex_);
  const std::uint64_t scars = scars_of(archive_);
  if (std::exchange(scars_, scars) != scars) {
    for (auto& [gateway, bookmark] : progress_.bookmarks) bookmark.cursor = {};
    for (auto& [gateway, time] : progress_.reached) time = {};
  }
  Progress now = progress_;
  lock.unlock();
  // How far a gateway was read comes before the line that says that it was.
  if (now.reached != saved_.reached) inquiry::note_reached(archive_, now.reached);
  std::vector<inquiry::Provenance> lines;
  for (const auto& [gateway, problem] : now.problems) {
    if (saved_.problems.contains(gateway) && saved_.problems[gateway] == problem) continue;
    std::ranges::move(inquiry::lines_of_gateway(gateway), std::back_inserter(lines));
    lines.emplace_back(inquiry::taken_now("archive", source_name(gateway))).problem = problem;
  }
  if (!lines.empty()) archive_.add_sources(lines);
  if (now.bookmarks != saved_.bookmarks) save_bookmarks(archive_, scars, now.bookmarks);
  saved_ = std::move(now);
}

void Depot::keep_up(const std::function<bool()>& gives_up) {
  std::string trouble;
  try {
    save();
    archive_.tidy([&, saved = host_now()]() mutable {
      if (gives_up()) throw GivenUp();
      if (host_now() - saved < kSaveEvery) return;
      save();
      saved = host_now();
    });
    if (archive::Upkeep::needs_mending(*archive_.store().snapshot())) {
      archive_.upkeep().mend();
      archive_.add({});
    }
  } catch (const GivenUp&) {
    return;
  } catch (const std::runtime_error& error) {
    trouble = fmt::format("the archive cannot be kept up: {}", error.what());
  }
  const std::lock_guard lock(mutex_);
  trouble_ = std::move(trouble);
}

}  // namespace meshtime::mirror
