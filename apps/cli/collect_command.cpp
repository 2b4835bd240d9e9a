// The command that gathers logs into an archive.
#include <fmt/core.h>

#include <map>
#include <set>

#include <sodium.h>
#include "archive/keepers.h"
#include "collect_sources.h"
#include "common/base/error.h"
#include "device/roster/signed_roster.h"
#include "exhibits.h"
#include "files.h"
#include "host/monitor/ask_mine.h"
#include "host/os/folder.h"
#include "host/os/workers.h"
#include "host/provision/folder.h"
#include "host/store/raw_file.h"
#include "host/store/store.h"
#include "inquiry/custody/seal.h"
#include "inquiry/intake/archive_intake.h"
#include "inquiry/intake/kept_lists.h"
#include "inquiry/intake/live_source.h"
#include "inquiry/intake/settlement.h"
#include "mirror/bookmarks.h"
#include "output.h"

namespace meshtime::cli {
namespace {

namespace fs = std::filesystem;
using namespace inquiry;

SourceSearch find_sources(const Arguments& arguments) {
  const fs::path target = (fs::weakly_canonical(fs::absolute(arguments.text("ARCHIVE"))) / "").parent_path();
  SourceSearch search(target);
  for (const fs::path named :
       arguments.has("SOURCE") ? arguments.list("SOURCE") : std::vector{arguments.device()})
    search.add(named);
  if (is_device(target) || Archive::owns(target))
    throw BadInput(
        fmt::format("{} is evidence itself: an archive needs a folder of its own", target.string()));
  for (const fs::path& source : arguments.has("--keep-days") ? search.sources : std::set<fs::path>()) {
    if (std::ranges::mismatch(source, target).in1 == source.end())
      throw BadInput(fmt::format("--keep-days needs an archive that lies outside {}", source.string()));
  }
  if (search.sources.empty())
    throw BadInput(search.passed_over.empty() ? "an archive cannot be collected into itself"
                                              : *search.passed_over.begin());
  return search;
}

/// Zeros stand for a bad sector, as they do for the store's reader.
Digest digest_of_disk_file(const fs::path& path) {
  constexpr std::uint64_t kStepBytes = 256 << 10;
  const RawFile file(path);
  crypto_hash_sha256_state state;
  crypto_hash_sha256_init(&state);
  for (std::uint64_t at = 0; at < file.size(); at += kStepBytes) {
    const Bytes bytes = file.read(at, std::min(kStepBytes, file.size() - at));
    crypto_hash_sha256_update(&state, bytes.data(), bytes.size());
  }
  Digest digest{};
  crypto_hash_sha256_final(&state, digest.data());
  return digest;
}

/// Empty if a daemon runs there.
Descriptor lock_unless_running(const fs::path& source) {
  try {
    return lock_folder(source, Hold::shared);
  } catch (const BadInput&) {
    if (!has_socket(source)) throw;
    return {};
  }
}

/// Null if it has none that can be read, which leaves its logs to be checked against the archive's.
RosterPtr roster_in(const fs::path& source) {
  constexpr Nanos kPatience = 5 * kSecond;
  try {
    // A daemon signs under an update before it has saved it.
    if (has_socket(source) && !lock_unless_running(source)) {
      ipc::Connection daemon(source);
      return monitor::running_roster(daemon, kPatience);
    }
  } catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch): earlier releases do not answer that.
  }
  try {
    return roster_or_its_copy(source);
  } catch (const BadInput&) {
    return nullptr;
  }
}

void ensure_archive(const Arguments& arguments, const std::set<fs::path>& sources) {
  if (Archive::exists(arguments.text("ARCHIVE"))) return;
  RosterPtr roster = given_roster(arguments);
  for (auto source = sources.begin(); !roster && source != sources.end(); ++source)
    roster = roster_in(*source);
  if (!roster) throw BadInput("no source holds a roster: give --roster");
  check_authority(arguments, *roster);
  Archive::create(arguments.text("ARCHIVE"), *roster);
}

/// Archives first, as each has the threads to itself.
std::vector<fs::path> in_order(const std::set<fs::path>& sources) {
  std::vector<fs::path> ordered(sources.begin(), sources.end());
  std::stable_partition(ordered.begin(), ordered.end(), is_archive);
  return ordered;
}

/// Whether `other` was filled from where `ours` is, or `ours` has read no disk, device or archive but through
/// `other`. A mirror may have begun to fill it again.
bool is_backup_or_restored(const Archive& ours, const Archive& other) try {
  const std::vector<Provenance> lines = other.sources();
  const std::set<Provenance> theirs(lines.begin(), lines.end());
  const auto is_through_other = [&](const Provenance& line) {
    const std::string kind = line.kind.substr(0, line.kind.find(' '));
    return (kind != "archive" && kind != "disk" && kind != "device") || theirs.contains(line) ||
           (kind == "archive" && line.name == fs::canonical(other.path())) ||
           (line.name.starts_with(mirror::kGatewaySource) && !other.is_a_gateways());
  };
  return is_backup_of(other, ours) ||
         (!ours.is_a_gateways() && std::ranges::all_of(ours.sources(), is_through_other));
} catch (const BadInput&) {
  return false;
}

/// The lines that one source adds to the archive's list.
using Reading = std::vector<Provenance>;

class Collection {
 public:
  Collection(const Arguments& arguments, const SourceSearch& found)
      : arguments_(arguments),
        archive_(arguments.text("ARCHIVE")),
        intake_(archive_, [this](const std::string& source) { require_same_roster(source); }),
        sources_(in_order(found.sources)),
        passed_over_(found.passed_over),
        is_new_(archive_.sources().empty()),
        failures_(sources_.size()),
        taken_(sources_.size()) {
    check_authority(arguments, *archive_.roster());
    // Two gateways could each give up what the other was then taken to hold.
    if (arguments.has("--keep-days") && archive_.is_a_gateways())
      throw BadInput("--keep-days needs an archive that is no gateway's");
    archive_.keep_roster(given_roster(arguments));
    archive_.prepare_to_add();
    if (arguments.has("--free") || arguments.has("--keep-days"))
      identity_ = Archive::keeper_at(archive_.path()).identity;
    if (!archive_.is_large() ||
        std::ranges::any_of(sources_, [&](const auto& each) { return is_a_backup(each); }))
      archive_.check_files(jobs_of(arguments));
    else if (std::ranges::any_of(sources_, is_archive))
      unread_s_ = date_now() - archive_.upkeep().reread_in_turn(archive_.snapshot()->segments);
    settlement_.emplace(archive_);
    archive_.upkeep().mend();
    archive_.add({});
    for (const fs::path& source : sources_) rosters_.try_emplace(source);
    for (std::size_t each = 0; each < sources_.size(); ++each)
      attempt(each, [&] { keep_roster_of(sources_[each]); });
    if (arguments.has("--key")) collector_ = find_collector();
  }

  int run() {
    {
      const Progress progress([&] {
        return fmt::format("{} of {} sources, {} new records", done_.load(), sources_.size(),
                           intake_.counts().records.load());
      });
      const auto take_source = [&](std::size_t each) {
        if (failures_[each].empty()) attempt(each, [&] { take(sources_[each], taken_[each]); });
        ++done_;
      };
      std::size_t first = 0;
      for (; first < sources_.size() && is_archive(sources_[first]); ++first) take_source(first);
      run_jobs(jobs_of(arguments_), sources_.size() - first,
               [&](std::size_t job) { take_source(first + job); });
      for (std::size_t each = 0; each < sources_.size(); ++each) {
        while (rosters_.at(sources_[each]).has_changed.exchange(false)) take_again(each);
      }
    }
    list_sources();
    try {
      archive_.close();
      // The next question then finds the catalogue up to date.
      const Progress progress([] { return "cataloguing what is new"; });
      if (archive_.is_large() && Catalogue::of(archive_)) const Judge judge(archive_, jobs_of(arguments_));
    } catch (const std::runtime_error& error) {
      warn(fmt::format("what was taken is safe, but the archive could not be tidied: {}", error.what()));
    }
    std::erase(failures_, "");
    failures_.insert(failures_.end(), passed_over_.begin(), passed_over_.end());
    show();
    return failures_.empty() && intake_.counts().damaged + intake_.counts().foreign + unsent() == 0 ? kYes
                                                                                                    : kNo;
  }

 private:
  /// Of a source, as it was when the archive took it.
  struct TakenRoster {
    Digest head{};
    std::atomic<bool> has_changed = false;
  };

  /// That is collected to mend this archive, so all damage must be known.
  [[nodiscard]] bool is_a_backup(const fs::path& source) const try {
    return is_archive(source) && is_backup_of(Archive(source, archive_.roster()), archive_);
  } catch (const std::runtime_error&) {
    return false;
  }

  [[nodiscard]] std::uint64_t unsent() const {
    std::uint64_t stamps = 0;
    for (const auto& [entry, count] : unsent_) stamps += count;
    return stamps;
  }

  void require_same_roster(const fs::path& source) {
    TakenRoster& taken = rosters_.at(source);
    if (const RosterPtr roster = roster_in(source); !roster || roster->head() == taken.head) return;
    taken.has_changed = true;
    throw BadInput("its roster was updated while it was read");
  }

  void take_again(std::size_t source) {
    failures_[source].clear();
    taken_[source] = {};
    attempt(source, [&] {
      keep_roster_of(sources_[source]);
      take(sources_[source], taken_[source]);
    });
  }

  void list_sources() {
    std::vector<Provenance> lines;
    for (const Reading& each : taken_) lines.insert(lines.end(), each.begin(), each.end());
    const auto archives = static_cast<std::size_t>(std::ranges::count_if(sources_, is_archive));
    for (std::size_t each = 0; each < archives; ++each) mend_list(archive_, sources_[each], taken_[each]);
    archive_.add_sources(settlement_->complete(lines));
    for (std::size_t each = 0; each < archives; ++each) {
      // A seal names its sources, so it must not be here before they are listed.
      const auto other = sealed_.extract(sources_[each]);
      if (!other) continue;
      attempt(each, [&] {
        take_seals(other.mapped().first, !forked_.contains(other.key()), other.mapped().second);
        if (failures_[each].empty()) keep_list(archive_, other.mapped().first, taken_[each]);
      });
    }
  }

  [[nodiscard]] Collector find_collector() const {
    const auto [device, key] = given_collector(arguments_, *archive_.roster());
    return {device, key};
  }

  /// A source with another history of this mine's roster may hold copies from both, so it is read too.
  void keep_roster_of(const fs::path& source) {
    const RosterPtr roster = roster_in(source);
    rosters_.at(source).head = roster ? roster->head() : Digest{};
    try {
      archive_.keep_roster(roster);
    } catch (const BadInput&) {
      if (!roster || !archive_.is_of_another_history(*roster)) throw;
      forked_.insert(source);
    }
  }

  void require_same_history(const fs::path& source) const {
    if (forked_.contains(source))
      throw BadInput("its roster is of another history. Run `meshtime roster merge`, and collect it again");
  }

  void attempt(std::size_t source, const std::function<void()>& step) {
    try {
      step();
    } catch (const std::exception& error) {
      failures_[source] = fmt::format("{}: {}", sources_[source].string(), error.what());
    }
  }

  void take(const fs::path& source, Reading& taken) {
    if (is_archive(source)) return take_other_archive(source, taken);
    const Descriptor lock = lock_unless_running(source);
    if (!lock) return take_live(source, taken);
    const std::set<fs::path> files = store_files(source);
    for (const fs::path& file : files) taken.push_back(taken_now("disk", file));
    if (files.empty())
      throw BadInput(fmt::format("there is no file {}. If it was packed or renamed, undo that", kStoreFile));
    noting_problem(taken.front(), [&] {
      for (Provenance& file : taken) file.digest = digest_of_disk_file(file.name);
      take_disk(source, taken.front());
    });
  }

  void take_disk(const fs::path& source, Provenance& line) {
    StoredRows disk(source / kStoreFile, {}, StoreReader::Check::whole);
    const std::optional<DeviceId> owner = intake_.owner_of(disk);
    line.kind = kind_of_source("disk", owner);
    try {
      intake_.take(disk, source);
      settlement_->note_disk(disk, owner, line);
      if (!disk.breakage().empty()) throw BadInput(disk.breakage());
    } catch (const std::exception&) {
      require_same_history(source);
      throw;
    }
    require_same_history(source);
  }

  /// The archive remembers a source that was not read in full, for the audit to name.
  static void noting_problem(Provenance& source, const std::function<void()>& read) {
    try {
      read();
    } catch (const std::exception& error) {
      source.problem = error.what();
      throw;
    }
  }

  void take_other_archive(const fs::path& source, Reading& taken) {
    std::string damage;
    std::optional<Archive> other;
    Reading whole;
    taken = {taken_now("archive", source)};
    noting_problem(taken[0], [&] {
      whole = take_archive(intake_, other.emplace(open_source(source, damage)), jobs_of(arguments_));
      settlement_->note_archive(*other, whole.back());
    });
    taken = std::move(whole);
    if (other) sealed_.insert_or_assign(source, std::pair(*other, is_backup_or_restored(archive_, *other)));
    noting_problem(taken.back(), [&] { require_same_history(source); });
    if (!taken.back().problem.empty()) throw BadInput(taken.back().problem);
    if (!damage.empty()) throw BadInput(damage + ". All else in it was taken");
    if (other && other->is_a_gateways() && arguments_.has("--keep-days")) {
      require_admitted(other->store().folder() / archive::kKeepersFile, other->store().folder());
      retired_ += relieve(intake_, *other, days_to_keep(arguments_)).segments;
    }
  }

  /// `note` is where the giver of the records in `folder` remembers its keepers.
  void require_admitted(const fs::path& note, const fs::path& folder) {
    const std::lock_guard lock(mutex_);
    const archive::Keeper keeper = Archive::keeper_at(archive_.path());
    std::string objection = keeper.identity == identity_ || !keeper.fault.empty()
                                ? archive::objection_of_its_host(keeper)
                                : "another folder has taken its place";
    if (objection.empty()) objection = archive::Keepers({note}).admit(keeper, folder);
    if (!objection.empty())
      throw BadInput(
          fmt::format("it was read, but gives nothing up to {}, as {}", archive_.path().string(), objection));
  }

  void take_seals(const Archive& other, bool same_history, bool is_a_copy) {
    std::vector<std::string> theirs = roots_of(other);
    std::erase_if(theirs, [&](const std::string& root) {
      return !other.excerpt() && !other.shows_seal(other.path() / kSealsFolder / root);
    });
    const std::vector<std::string> ours = roots_of(archive_);
    const auto is_theirs = [&](const std::string& root) { return std::ranges::count(theirs, root) > 0; };
    if (same_history) {
      copy_seals(other, archive_,
                 is_new_ || (!ours.empty() && std::ranges::all_of(ours, is_theirs)) || is_a_copy);
    }
    const std::vector<std::string> kept = roots_of(archive_);
    for (const std::string& root : theirs) {
      if (std::ranges::count(kept, root) == 0) seals_left_.insert(root);
    }
  }

  /// If its own roster or the mark of its format is damaged, this archive's roster stands in.
  [[nodiscard]] Archive open_source(const fs::path& source, std::string& damage) const {
    try {
      return Archive(source);
    } catch (const std::runtime_error& error) {
      damage = error.what();
      return Archive(source, archive_.roster());
    }
  }

  void take_live(const fs::path& source, std::vector<Provenance>& taken) {
    if (!collector_) throw BadInput("the device is running, so it needs a collector's --key");
    LiveSource device(source, *collector_);
    // A device that refuses outright was never a source.
    (void)device.logs();
    std::vector<LogSpan> safe;
    Provenance& read = taken.emplace_back(taken_now(kind_of_source("device", device.device()), source));
    noting_problem(read, [&] {
      safe = intake_.take(device, source);
      settlement_->note_disk(device, device.device(), read);
      require_same_history(source);
    });
    read.digest = device.digest();
    if (!arguments_.has("--free")) return;
    require_admitted(given_key_file(arguments_) += ".keepers", source);
    const Freed freed = device.free(safe, archive_, arguments_.has("--free-unsent"));
    acknowledged_ += freed.spans;
    kept_ += freed.kept;
    const std::lock_guard lock(mutex_);
    unsent_.insert(freed.unsent.begin(), freed.unsent.end());
    if (freed.is_short_of_room)
      throw BadInput(
          "it is still short of room, as it keeps stamps that have yet to reach a gateway. Mend its way "
          "to one, or add --free-unsent");
  }

  void show() const {
    const IntakeCounts& counts = intake_.counts();
    const std::size_t offered = sources_.size() + passed_over_.size();
    const std::string authority = to_hex(archive_.roster()->authority());
    if (arguments_.json()) {
      Json failed = Json::array();
      for (const std::string& failure : failures_) failed.push(failure);
      Json seals_left = Json::array();
      for (const std::string& root : seals_left_) seals_left.push(root);
      return print(Json::object()
                       .set("sources", offered)
                       .set("failed", failed)
                       .set("new_records", counts.records.load())
                       .set("new_entries", counts.entries.load())
                       .set("new_receipts", counts.receipts.load())
                       .set("new_checkpoints", counts.checkpoints.load())
                       .set("known_entries", counts.known.load())
                       .set("set_aside", counts.damaged.load())
                       .set("other_mines_logs", counts.foreign.load())
                       .set("seals_not_copied", seals_left)
                       .set("retired_segments", retired_)
                       .set("oldest_check_s", unread_s_ ? Json(*unread_s_) : Json())
                       .set("acknowledged_spans", acknowledged_.load())
                       .set("kept_for_gateways", kept_.load())
                       .set("freed_unsent", unsent())
                       .set("authority", authority));
    }
    for (const std::string& failure : failures_) warn(failure);
    print_row("Sources", fmt::format("{} of {} read in full", offered - failures_.size(), offered));
    print_row("New", fmt::format("{} records, {} entries, {} receipts, {} checkpoints", counts.records.load(),
                                 counts.entries.load(), counts.receipts.load(), counts.checkpoints.load()));
    print_row("Already held", fmt::format("{} copies of entries", counts.known.load()));
    if (counts.damaged > 0)
      print_row("Set aside",
                fmt::format("{} damaged or forged; see `meshtime audit`", counts.damaged.load()));
    if (counts.foreign > 0)
      print_row("Left out", fmt::format("{} logs of another mine", counts.foreign.load()));
    for (const std::string& root : seals_left_)
      print_row("Seal not copied",
                root + "; only a new archive, or a backup, takes over the seals of its sources");
    if (acknowledged_ > 0)
      print_row("Acknowledged", fmt::format("{} spans, which devices have freed", acknowledged_.load()));
    if (kept_ > 0)
      print_row("Not freed", fmt::format("{} stamps, which have yet to reach a gateway", kept_.load()));
    if (unsent() > 0)
      warn(
          fmt::format("{} stamps were freed for room before they reached a gateway. Collect this archive "
                      "into any mirror's",
                      unsent()));
    if (unread_s_)
      print_row("Own files", fmt::format("each was read or written in the last {} days; run `meshtime audit "
                                         "--full` before this is the only copy",
                                         *unread_s_ / 86'400 + 1));
    if (retired_ > 0)
      print_row("Retired", fmt::format("{} segments, which their gateways no longer keep", retired_));
    print_row("Authority", fmt::format("{}, roster version {}", authority, archive_.roster()->version()));
  }

  const Arguments& arguments_;
  Archive archive_;
  Intake intake_;
  std::optional<Settlement> settlement_;
  std::vector<fs::path> sources_;
  std::set<std::string> passed_over_;
  bool is_new_;
  std::uint64_t identity_ = 0;  ///< The archive's, if anything may be given up to it.
  std::set<fs::path> forked_;
  std::map<fs::path, TakenRoster> rosters_;
  std::vector<std::string> failures_;  ///< For each source; empty while it has none.
  std::vector<Reading> taken_;         ///< For each source.
  /// The archives that were read, each with whether this was its backup or is restored from it.
  std::map<fs::path, std::pair<Archive, bool>> sealed_;
  std::set<std::string> seals_left_;
  std::optional<Collector> collector_;
  std::optional<std::int64_t> unread_s_;  ///< The longest that any of its files has gone without being read.
  std::size_t retired_ = 0;
  std::atomic<std::size_t> done_ = 0;
  std::atomic<std::size_t> acknowledged_ = 0;
  std::atomic<std::uint64_t> kept_ = 0;
  std::mutex mutex_;
  decltype(Freed::unsent) unsent_;
};

int collect(const Arguments& arguments) {
  if (arguments.has("--free") && !arguments.has("--key")) throw BadInput("--free needs a collector's --key");
  if (arguments.has("--free-unsent") && !arguments.has("--free"))
    throw BadInput("--free-unsent needs --free");
  const SourceSearch found = find_sources(arguments);
  ensure_archive(arguments, found.sources);
  return Collection(arguments, found).run();
}

}  // namespace

void add_collect_command(Commands& commands) {
  commands.push_back(
      {"collect",
       "Gather logs and copies from running devices, disks or other archives; safe to stop and run again",
       with_trust({{"ARCHIVE", Parameter::required, "The archive's folder, which is made if need be"},
                   {"SOURCE", Parameter::any_number,
                    "A device's folder, another archive, or a folder of them (default: --device)"},
                   {"--key", Parameter::optional, "A collector's private key, which running devices ask for"},
                   // It keeps devices that reach no gateway from filling up; that was not measured. Off, as
                   // the archive becomes the last copy. Use it once the archive is on a disk that is backed
                   // up. See journal/switches-off-by-default.md.
                   {"--free", Parameter::flag, "Let running devices free the space of what is now archived"},
                   // It lets a device that is cut off go on stamping. Off, as those stamps then miss the
                   // stream. Use it where no gateway will be reached before the disk is full. See
                   // journal/archive/giving-up-a-copy.md.
                   {"--free-unsent", Parameter::flag,
                    "With --free: where room is short, also what no gateway has yet"},
                   // It bounds a gateway's disk. Off, as this archive becomes the last copy of what is older.
                   // Use it once this archive is backed up. See journal/archive/retention.md.
                   {"--keep-days", Parameter::optional,
                    "Have gateways' archives give up what is older, once it is read back from this one"},
                   jobs_parameter()}),
       collect});
}

}  // namespace meshtime::cli
