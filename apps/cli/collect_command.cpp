// The command that gathers logs into an archive.
#include <fmt/core.h>

#include <set>

#include "common/base/error.h"
#include "device/roster/signed_roster.h"
#include "exhibits.h"
#include "host/os/folder.h"
#include "host/os/workers.h"
#include "host/provision/folder.h"
#include "host/store/store.h"
#include "inquiry/intake.h"
#include "inquiry/live_source.h"
#include "output.h"

namespace meshtime::cli {
namespace {

namespace fs = std::filesystem;
using namespace inquiry;

bool is_device(const fs::path& folder) {
  std::error_code unreadable;
  return fs::exists(folder / kStoreFile, unreadable) || fs::exists(folder / ipc::kSocketFile, unreadable);
}

/// Each folder that is named, and each just inside it, that is a device's. A device keeps the files that it
/// found damaged in such inner folders.
std::vector<fs::path> find_sources(const Arguments& arguments) {
  std::set<fs::path> sources;
  for (const fs::path named :
       arguments.has("SOURCE") ? arguments.list("SOURCE") : std::vector{arguments.device()}) {
    std::error_code unlisted;
    bool any = is_device(named);
    if (any) sources.insert(fs::canonical(named));
    for (const fs::directory_entry& inner : fs::directory_iterator(named, unlisted)) {
      if (!is_device(inner)) continue;
      sources.insert(fs::canonical(inner));
      any = true;
    }
    if (!any) {
      throw BadInput(fmt::format("{} is neither a device's folder nor a folder of them: {}", named.string(),
                                 unlisted ? unlisted.message() : fmt::format("there is no {}", kStoreFile)));
    }
  }
  return {sources.begin(), sources.end()};
}

/// Null if it has none that can be read, which leaves its logs to be checked against the archive's.
RosterPtr roster_in(const fs::path& source) {
  try {
    return load_roster(source / kRosterFile);
  } catch (const BadInput&) {
    return nullptr;
  }
}

void ensure_archive(const Arguments& arguments, const std::vector<fs::path>& sources) {
  if (Archive::exists(arguments.text("ARCHIVE"))) return;
  RosterPtr roster = given_roster(arguments);
  for (auto source = sources.begin(); !roster && source != sources.end(); ++source)
    roster = roster_in(*source);
  if (!roster) throw BadInput("no source holds a roster: give --roster");
  check_authority(arguments, *roster);
  Archive::create(arguments.text("ARCHIVE"), *roster);
}

class Collection {
 public:
  Collection(const Arguments& arguments, std::vector<fs::path> sources)
      : arguments_(arguments),
        archive_(arguments.text("ARCHIVE")),
        intake_(archive_),
        sources_(std::move(sources)),
        failures_(sources_.size()) {
    check_authority(arguments, *archive_.roster());
    archive_.keep_roster(given_roster(arguments));
    for (std::size_t each = 0; each < sources_.size(); ++each)
      attempt(each, [&] { archive_.keep_roster(roster_in(sources_[each])); });
    if (arguments.has("--key")) collector_ = find_collector(given_key(arguments));
  }

  int run() {
    {
      const Progress progress([&] {
        return fmt::format("{} of {} sources, {} new records", done_.load(), sources_.size(),
                           intake_.counts().records.load());
      });
      run_jobs(jobs_of(arguments_), sources_.size(), [&](std::size_t each) {
        if (failures_[each].empty()) attempt(each, [&] { take(sources_[each]); });
        ++done_;
      });
    }
    std::erase(failures_, "");
    show();
    return failures_.empty() ? kYes : kNo;
  }

 private:
  [[nodiscard]] Collector find_collector(const KeyPair& key) const {
    const auto device = find_device(*archive_.roster(), key.public_key);
    if (!device || !archive_.roster()->entry(*device).value_or(RosterEntry{}).collector)
      throw BadInput(
          "--key is not a collector's in the roster: see `meshtime roster enrol --role collector`");
    return {*device, key};
  }

  void attempt(std::size_t source, const std::function<void()>& step) {
    try {
      step();
    } catch (const std::exception& error) {
      failures_[source] = fmt::format("{}: {}", sources_[source].string(), error.what());
    }
  }

  void take(const fs::path& source) {
    Descriptor lock;
    try {
      lock = lock_folder(source, Hold::shared);
    } catch (const BadInput&) {
      if (!fs::exists(source / ipc::kSocketFile)) throw;
      return take_live(source);
    }
    StoredRows disk(source / kStoreFile, {}, StoreReader::Check::whole);
    intake_.take(disk, source);
    if (!disk.breakage().empty())
      throw BadInput(disk.breakage() + "; every row that could be reached was taken");
  }

  void take_live(const fs::path& source) {
    if (!collector_) throw BadInput("the device is running, so it needs a collector's --key");
    LiveSource device(source, *collector_);
    const std::vector<LogSpan> safe = intake_.take(device, source);
    if (!arguments_.has("--free")) return;
    for (const LogSpan& span : safe) device.acknowledge(span);
    acknowledged_ += safe.size();
  }

  void show() const {
    const IntakeCounts& counts = intake_.counts();
    const std::string authority = to_hex(archive_.roster()->authority());
    if (arguments_.json()) {
      Json failed = Json::array();
      for (const std::string& failure : failures_) failed.push(failure);
      return print(Json::object()
                       .set("sources", sources_.size())
                       .set("failed", failed)
                       .set("new_records", counts.records.load())
                       .set("new_entries", counts.entries.load())
                       .set("new_receipts", counts.receipts.load())
                       .set("new_checkpoints", counts.checkpoints.load())
                       .set("known_entries", counts.known.load())
                       .set("set_aside", counts.damaged.load())
                       .set("acknowledged_spans", acknowledged_.load())
                       .set("authority", authority));
    }
    for (const std::string& failure : failures_) warn(failure);
    print_row("Sources",
              fmt::format("{} of {} read in full", sources_.size() - failures_.size(), sources_.size()));
    print_row("New", fmt::format("{} records, {} entries, {} receipts, {} checkpoints", counts.records.load(),
                                 counts.entries.load(), counts.receipts.load(), counts.checkpoints.load()));
    print_row("Already held", fmt::format("{} copies of entries", counts.known.load()));
    if (counts.damaged > 0)
      print_row("Set aside",
                fmt::format("{} damaged or forged; see `meshtime audit`", counts.damaged.load()));
    if (acknowledged_ > 0)
      print_row("Acknowledged", fmt::format("{} spans, which devices may now free", acknowledged_.load()));
    print_row("Authority", fmt::format("{}, roster version {}", authority, archive_.roster()->version()));
  }

  const Arguments& arguments_;
  Archive archive_;
  Intake intake_;
  std::vector<fs::path> sources_;
  std::vector<std::string> failures_;  ///< For each source; empty while it has none.
  std::optional<Collector> collector_;
  std::atomic<std::size_t> done_ = 0;
  std::atomic<std::size_t> acknowledged_ = 0;
};

int collect(const Arguments& arguments) {
  if (arguments.has("--free") && !arguments.has("--key")) throw BadInput("--free needs a collector's --key");
  std::vector<fs::path> sources = find_sources(arguments);
  ensure_archive(arguments, sources);
  return Collection(arguments, std::move(sources)).run();
}

}  // namespace

void add_collect_command(Commands& commands) {
  commands.push_back(
      {"collect",
       "Gather logs and copies from running devices or recovered disks; safe to stop and run again",
       with_trust(
           {{"ARCHIVE", Parameter::required, "The archive's folder, which is made if need be"},
            {"SOURCE", Parameter::any_number, "A device's folder, or a folder of them (default: --device)"},
            {"--key", Parameter::optional, "A collector's private key, which running devices ask for"},
            {"--free", Parameter::flag, "Let running devices free the space of what is now archived"},
            jobs_parameter()}),
       collect});
}

}  // namespace meshtime::cli
