#include "mirror/depot.h"

#include <fmt/core.h>

#include "archive/keepers.h"
#include "archive/proof.h"
#include "common/base/error.h"
#include "common/base/text.h"
#include "device/roster/signed_roster.h"
#include "inquiry/intake/absent.h"
#include "inquiry/intake/readings.h"
#include "inquiry/intake/retirement.h"

namespace meshtime::mirror {
namespace {

constexpr Nanos kShortestPause = 5 * kSecond;
constexpr Nanos kLongestPause = 300 * kSecond;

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

std::string digest_of(const archive::Places& places) {
  Writer out;
  for (const auto& [log, seqs] : places) {
    out.raw(log_key(Table::entries, log));
    archive::write_ranges(out, seqs);
  }
  return to_hex(sha256(out.view())).substr(0, 16);
}

std::string source_name(DeviceId gateway) { return fmt::format("{}{}", kGatewaySource, gateway); }

}  // namespace

Depot::Depot(const std::filesystem::path& path, std::size_t threads)
    : archive_(path), threads_(static_cast<std::ptrdiff_t>(threads)) {
  if (exists(archive_.folder() / inquiry::kGatewayFile))
    throw BadInput(path.string() + " is a gateway's archive: a mirror needs one of its own");
  archive_.upgrade();
  lock_ = archive::lock_within(path / inquiry::kMirrorLock, std::chrono::seconds(2));
  if (!lock_)
    throw BadInput(
        fmt::format("another mirror is filling {}: give each an archive of its own", path.string()));
  const bool is_of_0_5 = was_begun_by_0_5(archive_);
  intake_.tidies = false;
  archive_.prepare_to_add();
  archive::give_late_identity(path, path / inquiry::kSegmentsFolder);
  const archive::Keeper found = keeper();
  if (found.identity == 0)
    throw std::runtime_error(fmt::format("{} is not filled, as {}", path.string(), found.fault));
  place_ = is_of_0_5 ? found.place() & ~kOwnPlace : found.place() | kOwnPlace;
  archive_.upkeep().mend();
  archive_.add({});
  lock_mark_ = archive::FileMark::of(path / inquiry::kMirrorLock);
  scars_ = scars_of(*archive_.snapshot());
  setbacks_ = archive_.snapshot()->setbacks;
  progress_.bookmarks = read_bookmarks(archive_);
  for (const auto& [gateway, time] : inquiry::reach_of(archive_)) {
    const auto mark = progress_.bookmarks.find(gateway);
    if (mark != progress_.bookmarks.end() && mark->second.cursor.count > 0) progress_.reached[gateway] = time;
  }
  inquiry::note_reached(archive_, progress_.reached);
  const std::vector<inquiry::Provenance> sources = archive_.sources();
  for (const inquiry::Provenance& failed : inquiry::failed_readings(sources)) {
    for (const auto& [gateway, mark] : progress_.bookmarks) {
      const auto lack =
          failed.name == source_name(gateway) ? inquiry::lack_behind(failed, sources) : std::nullopt;
      if (lack && mark.cursor.count > 0) progress_.lacks[gateway] = *lack;
    }
  }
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

std::string Depot::objection_to(const archive::Keeper& keeper, const std::filesystem::path& key_file) try {
  using std::filesystem::path;
  if (keeper.trust == archive::Trust::of_0_7 &&
      archive::lacks_disk_of_0_6(archive_.path(), path(key_file) += ".mount-"))
    return archive::kIsUnconfirmed;
  const std::lock_guard lock(keepers_mutex_);
  if (std::string objection = archive::objection_of_its_host(keeper); !objection.empty()) return objection;
  return archive::Keepers({path(key_file) += ".keepers"}).vouch_for(keeper);
} catch (const std::system_error& error) {
  return error.what();
}

RosterPtr Depot::roster() const {
  const std::lock_guard lock(mutex_);
  return roster_;
}

void Depot::keep_roster(Bytes file, std::optional<DeviceId> gateway) {
  if (file.empty()) return;
  const RosterPtr offered = open_roster(std::move(file));
  if (offered->head() == roster()->head()) return;
  const Turns all(turns_, queue_, threads_);
  if (gateway && archive_.is_of_another_history(*offered)) {
    const std::lock_guard lock(mutex_);
    parted_[source_name(*gateway)] = offered;
    return;
  }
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
  std::vector<std::string> remarks;
  if (!trouble_.empty()) remarks.push_back(trouble_);
  return {.roster = roster_,
          .remarks = std::move(remarks),
          .records = intake_.counts().records,
          .set_aside = intake_.counts().damaged};
}

Depot::Reading Depot::begin(DeviceId gateway, const Address& address) {
  const std::lock_guard lock(mutex_);
  Bookmark& bookmark = progress_.bookmarks[gateway];
  bookmark.address = address.text();
  return {.gateway = gateway,
          .address = bookmark.address,
          .cursor = bookmark.cursor,
          .due = bookmark.gaps,
          .roster = roster_->head()};
}

std::string Depot::Reading::trouble() const {
  if (!problem.empty()) return problem;
  if (!lacked.empty()) return inquiry::kLacksRetired;
  return at_end && due.empty() && gaps.empty() ? "" : "it is still being read";
}

archive::Cursor Depot::Reading::stored() const {
  archive::Cursor least = cursor;
  if (problem.empty() && !lacked.empty()) return least;
  for (const std::vector<Gap>* pass : {&due, &gaps}) {
    for (const Gap& gap : *pass) least = gap.after.count < least.count ? gap.after : least;
  }
  return least;
}

void Depot::require_same_history(const std::string& source) const {
  const std::lock_guard lock(mutex_);
  if (const auto theirs = parted_.find(source);
      theirs != parted_.end() && have_parted(*theirs->second, *roster_))
    throw BadInput("its roster is of another history: run `meshtime roster merge`");
}

void Depot::require_same(const archive::Snapshot& now) {
  if (now.setbacks != setbacks_ || scars_of(now) != scars_ ||
      archive::FileMark::of(archive_.path() / inquiry::kMirrorLock) != lock_mark_)
    is_overtaken_ = true;
  if (is_overtaken_) throw std::runtime_error("this archive has lost something, so it is read again");
}

bool Depot::secure(const Haul& haul, DeviceId gateway, const std::function<void()>& step) {
  bool holds = haul.retired.empty() ||
               archive::includes(archive::proven_among(archive_.upkeep(), haul.retired, step), haul.retired);
  // Most often it has them, and then needs no turn, for which news would wait.
  if (!haul.packs.empty() && !archive::proves_all(archive_.upkeep(), haul.packs)) {
    const Turns one(turns_, queue_, 1);
    holds = intake_.secure(haul.packs, source_name(gateway)) && holds;
  }
  const archive::SnapshotPtr now = archive_.store().snapshot();
  require_same(*now);
  // The next question vouches for earlier parts too.
  return holds && !archive::Upkeep::needs_mending(*now);
}

std::optional<archive::Cursor> Depot::next_gap(Reading& reading) const {
  if (!reading.at_end) return std::nullopt;
  if (reading.due.empty() && !reading.gaps.empty() &&
      (std::exchange(reading.roster, roster()->head()) != roster()->head() ||
       host_now() >= reading.again_at)) {
    reading.due = std::exchange(reading.gaps, {});
    reading.is_spoilt = false;
  }
  return reading.due.empty() ? std::nullopt : std::optional(reading.due.front().after);
}

void Depot::take_packs(Haul& haul, DeviceId gateway, bool may_be_old) {
  // It reads a gateway again after a loss, and its disk may hold only the days that it keeps.
  if (may_be_old) inquiry::drop_shelved(archive_, haul.packs);
  if (!haul.packs.empty() || !haul.tries.empty()) {
    const Turns one(turns_, queue_, 1);
    // First, so that no consumer gets a retry without them.
    if (!haul.tries.empty()) archive_.add(inquiry::absent_try_items(archive_, haul.tries));
    std::string refusal = intake_.take_packs(std::move(haul.packs), source_name(gateway));
    if (haul.problem.empty()) haul.problem = std::move(refusal);
  }
}

void Depot::take(Haul& haul, const PublicKey& sender, Reading& reading, bool is_for_a_gap) {
  require_same(*archive_.snapshot());
  keep_roster(std::move(haul.roster), reading.gateway);
  if (!is_live(*roster(), reading.gateway, sender)) throw std::runtime_error("its key has ended");
  take_packs(haul, reading.gateway, !reading.at_end || is_for_a_gap);
  if (!haul.retired.empty() || (!reading.lacked.empty() && (is_for_a_gap || host_now() >= reading.look_at))) {
    for (const auto& [log, places] : haul.retired) reading.lacked[log] = reading.lacked[log] | places;
    archive_.add({});
    if (!haul.retired.empty()) reading.retired_until = haul.retired_until;
    reading.lacked = inquiry::lacking(archive_, std::move(reading.lacked));
    if (reading.lacked.empty()) reading.again_at = {};
    if (!reading.lacked.empty() && haul.retired_until) {
      const Turns one(turns_, queue_, 1);
      archive_.add(inquiry::absent_items(archive_, reading.lacked, *haul.retired_until));
    }
    reading.look_at = host_now() + kSaveEvery;
  }
  require_same(*archive_.snapshot());
  take_shortfall(haul, reading);

  archive::Cursor& cursor = is_for_a_gap ? reading.due.front().after : reading.cursor;
  const archive::Cursor after = std::exchange(cursor, haul.cursor);
  if (!haul.problem.empty() || (haul.skips && !reading.lacked.empty())) {
    if (reading.gaps.empty()) {
      reading.pause = std::clamp(reading.pause * 3 / 2, kShortestPause, kLongestPause);
      reading.again_at = host_now() + reading.pause;
    }
    add_gap(reading.gaps, {after, haul.cursor.count});
  }
  if (!haul.problem.empty()) reading.problem = haul.problem;
  reading.is_spoilt = reading.is_spoilt || !haul.problem.empty();
  reading.has_skipped = reading.has_skipped || haul.skips;
  if (!is_for_a_gap) {
    reading.at_end = haul.at_end;
  } else if (haul.at_end || haul.cursor.count >= reading.due.front().end) {
    reading.due.erase(reading.due.begin());
  }
  if (reading.due.empty() && !reading.is_spoilt) reading.problem.clear();
  note(reading, is_for_a_gap ? MeshTime{} : haul.reached);
}

/// It is listed before the cursor or the notes pass what it bears on.
void Depot::take_shortfall(const Haul& haul, Reading& reading) {
  if (!haul.shortfall) return;
  const bool passes_a_loss = haul.skips && haul.shortfall->owed > MeshTime{};
  if (!passes_a_loss && (!haul.at_end || haul.shortfall == reading.shortfall)) return;
  std::unique_lock lock(mutex_);
  const MeshTime reached =
      progress_.reached.contains(reading.gateway) ? progress_.reached[reading.gateway] : MeshTime{};
  lock.unlock();
  const std::vector<inquiry::Provenance> lines = inquiry::Arrears::lines_of_shortfall(
      archive_.sources(), reading.gateway, *haul.shortfall, reached, passes_a_loss);
  if (!lines.empty()) archive_.add_sources(lines);
  reading.shortfall = haul.shortfall;
}

void Depot::note(Reading& reading, MeshTime reached) {
  Bookmark bookmark{reading.cursor, reading.address, reading.gaps};
  for (const Gap& gap : reading.due) add_gap(bookmark.gaps, gap);
  if (bookmark.gaps.empty()) reading.pause = 0;
  if (reading.at_end) reading.reached = std::max(reading.reached, reached);
  const std::string trouble = reading.trouble();
  const std::lock_guard lock(mutex_);
  progress_.bookmarks[reading.gateway] = std::move(bookmark);
  if (!trouble.empty() && reading.problem.empty() && reading.lacked.empty()) return;
  progress_.problems[reading.gateway] = trouble;
  MeshTime& noted = progress_.reached[reading.gateway];
  const bool is_dated = trouble == inquiry::kLacksRetired && reading.retired_until;
  if (trouble.empty() || (is_dated && reading.due.empty())) noted = std::max(noted, reading.reached);
  if (!reading.lacked.empty() && !reading.retired_until) noted = {};
  if (!is_dated) return void(progress_.lacks.erase(reading.gateway));
  // The gateway goes on retiring, but what this archive has of that makes its lack no later.
  inquiry::Lack& lack = progress_.lacks[reading.gateway];
  if (const std::string places = digest_of(reading.lacked); lack.places != places)
    lack = {*reading.retired_until, places};
}

void Depot::save() {
  std::unique_lock lock(mutex_);
  Progress now = progress_;
  lock.unlock();
  const archive::SnapshotPtr files = archive_.store().snapshot();
  require_same(*files);
  std::vector<inquiry::Provenance> lines;
  std::optional<Turns> all;
  for (const auto& [gateway, problem] : now.problems) {
    const auto lack = now.lacks.find(gateway);
    const std::string places = lack == now.lacks.end() ? "" : lack->second.places;
    const auto was = saved_.lacks.find(gateway);
    const bool is_same_lack = places == (was == saved_.lacks.end() ? "" : was->second.places);
    if (saved_.problems.contains(gateway) && saved_.problems[gateway] == problem && is_same_lack) continue;
    std::ranges::move(inquiry::lines_of_gateway(gateway), std::back_inserter(lines));
    if (lack != now.lacks.end()) {
      // A later cursor says that its holder was told, so nothing may arrive until this is listed.
      if (!all) all.emplace(turns_, queue_, threads_);
      if (lack->second.count == 0) lack->second.count = archive_.store().snapshot()->count();
      lines.push_back(inquiry::line_of(lack->second, source_name(gateway)));
    }
    lines.emplace_back(inquiry::taken_now("archive", source_name(gateway))).problem = problem;
  }
  if (!lines.empty()) archive_.add_sources(lines);
  all.reset();
  // Those lines say what it lacks, and by themselves claim nothing of how far it has read.
  if (now.reached != saved_.reached) inquiry::note_reached(archive_, now.reached);
  if (now.bookmarks != saved_.bookmarks) save_bookmarks(archive_, files->cursor(), scars_, now.bookmarks);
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
    }
    // That also lets go of the files that have been retired.
    archive_.add({});
    require_same(*archive_.snapshot());
  } catch (const GivenUp&) {
    return;
  } catch (const std::runtime_error& error) {
    trouble = fmt::format("the archive cannot be kept up: {}", error.what());
  }
  const std::lock_guard lock(mutex_);
  trouble_ = std::move(trouble);
}

}  // namespace meshtime::mirror
