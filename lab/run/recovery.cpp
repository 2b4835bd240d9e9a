#include "lab/run/recovery.h"

#include <fmt/core.h>

#include <algorithm>
#include <atomic>
#include <list>
#include <mutex>
#include <set>
#include <unordered_set>

#include "device/record/disk_reader.h"
#include "host/os/workers.h"
#include "host/provision/folder.h"
#include "host/store/store.h"
#include "inquiry/archive.h"
#include "lab/device/cable.h"
#include "lab/run/logbook.h"
#include "lab/run/mine_folder.h"
#include "lab/world/cast.h"
#include "verify/verify.h"

namespace meshtime::lab::processes {
namespace {

constexpr std::size_t kProblemsKept = 5;

/// Shared by the threads, so that a record is verified once however many disks hold it.
class Finds {
 public:
  explicit Finds(RosterPtr roster) : roster_(std::move(roster)) {}

  void read_volume(const inquiry::Archive& archive, DeviceId device, Verifier& verifier) {
    try {
      read(archive.volume(device).view(), verifier);
    } catch (const std::runtime_error& error) {
      problem(fmt::format("the archive: {}", error.what()));
    }
  }
  void read_disk(const std::filesystem::path& device, Verifier& verifier) {
    try {
      const StoreView store(device);
      read([&](const KeyRange& range) { return store.read(range); }, verifier);
    } catch (const std::runtime_error& error) {
      problem(fmt::format("the disk of device {}: {}", device.filename().string(), error.what()));
    }
  }
  Recovery take() { return std::move(result_); }

 private:
  void read(const DiskView& disk, Verifier& verifier) {
    walk_stamp_ids(disk, [&](const StampId& id) {
      const RosterPtr trusting = last_trusting(roster_, id.log.device);
      Verifier earlier(trusting);
      check(disk, to_string(id), trusting == roster_ ? verifier : earlier);
    });
  }
  void check(const DiskView& disk, const std::string& id, Verifier& verifier) {
    const std::optional<Bytes> record = find_record(disk, id);
    if (!record) return;
    const std::uint64_t print = fingerprint(*record);
    if (const std::lock_guard lock(mutex_); !seen_.insert(print).second) return;
    try {
      const Answer stated = verifier.verify(*record).stamp().answer;
      const std::lock_guard lock(mutex_);
      result_.records.push_back(fingerprint(*record, stated));
    } catch (const std::runtime_error& error) {
      problem(fmt::format("record {} does not verify: {}", id, error.what()));
    }
  }
  void problem(std::string text) {
    const std::lock_guard lock(mutex_);
    if (result_.problems.size() < kProblemsKept) result_.problems.push_back(std::move(text));
  }

  RosterPtr roster_;
  std::mutex mutex_;
  std::unordered_set<std::uint64_t> seen_;
  Recovery result_;
};

std::list<inquiry::Archive> open_archives(const std::filesystem::path& surface) {
  std::list<inquiry::Archive> archives;
  if (inquiry::Archive::exists(surface)) {
    archives.emplace_back(surface);
  } else if (is_directory(surface)) {
    for (const auto& own : std::filesystem::directory_iterator(surface)) {
      if (inquiry::Archive::exists(own.path())) archives.emplace_back(own.path());
    }
  }
  return archives;
}

void add_holdings(const DiskView& disk, Custody::Kind kind, DeviceNumber device, std::vector<Custody>& held) {
  const auto on_entry = [&](const meshtime::Entry& entry) {
    held.push_back({kind, entry.log, entry.seq, 0, device});
  };
  const auto on_receipt = [&](const Receipt& receipt) {
    if (kind == Custody::Kind::archived && receipt.reading.age && receipt.holder != receipt.log.device)
      held.push_back({Custody::Kind::dated, receipt.log, receipt.seq, receipt.holder, device});
  };
  for (const LogSpan& span : list_logs(disk)) {
    if (span.log.stream == Stream::stamps) walk_log(disk, span, {on_entry, on_receipt});
  }
}

}  // namespace

std::vector<Custody> unlogged_custody(const std::filesystem::path& folder, DeviceNumber gateway) {
  std::vector<std::function<void(std::vector<Custody>&)>> readers;
  for (const auto& device : std::filesystem::directory_iterator(folder / kDevicesFolder)) {
    if (!exists(device.path() / kStoreFile)) continue;
    readers.emplace_back([path = device.path()](std::vector<Custody>& held) {
      const StoreView store(path);
      add_holdings([&](const KeyRange& range) { return store.read(range); }, Custody::Kind::saved,
                   static_cast<DeviceNumber>(std::stoul(path.filename())), held);
    });
  }
  readers.emplace_back([&](std::vector<Custody>& held) {
    for (const inquiry::Archive& archive : open_archives(folder / kArchiveFolder)) {
      for (const DeviceId device : archive.devices())
        add_holdings(archive.volume(device).view(), Custody::Kind::archived, gateway, held);
    }
  });
  std::vector<std::vector<Custody>> held(readers.size());
  run_jobs(usable_cores(), readers.size(), [&](std::size_t job) {
    try {
      readers[job](held[job]);
    } catch (const std::runtime_error&) {
      held[job].clear();  // What cannot be read proves nothing.
    }
  });

  const auto key_of = [](const Custody& each) {
    return std::tuple(each.kind, each.log, each.seq,
                      each.kind == Custody::Kind::saved ? each.device : each.witness);
  };
  std::set<decltype(key_of({}))> logged;
  read_logbook(folder / kLogbookFile, [&](const Entry& row) {
    if (const auto* kept = std::get_if<entry::Kept>(&row)) logged.insert(key_of(*kept));
  });
  std::vector<Custody> unlogged;
  for (const std::vector<Custody>& some : held)
    std::ranges::copy_if(some, std::back_inserter(unlogged),
                         [&](const Custody& each) { return !logged.contains(key_of(each)); });
  return unlogged;
}

Recovery recover_records(const std::filesystem::path& folder) {
  const RosterPtr roster = load_roster(folder / kRosterFile);
  std::vector<std::filesystem::path> disks;
  for (const auto& device : std::filesystem::directory_iterator(folder / kDevicesFolder)) {
    await_stopped(device.path());
    if (std::filesystem::exists(device.path() / kStoreFile)) disks.push_back(device.path());
  }
  std::sort(disks.begin(), disks.end());
  const std::list<inquiry::Archive> archives = open_archives(folder / kArchiveFolder);
  std::vector<std::pair<const inquiry::Archive*, DeviceId>> volumes;
  for (const inquiry::Archive& archive : archives) {
    for (const DeviceId device : archive.devices()) volumes.emplace_back(&archive, device);
  }
  Finds finds(roster);
  std::atomic<std::size_t> next = 0;
  // A verifier remembers the evidence that it has checked, so each thread keeps one for all its disks.
  const std::size_t threads = usable_cores();
  run_jobs(threads, threads, [&](std::size_t /*thread*/) {
    Verifier verifier(roster);
    for (std::size_t i = next++; i < disks.size() + volumes.size(); i = next++) {
      if (i < disks.size()) {
        finds.read_disk(disks[i], verifier);
      } else {
        const auto& [archive, device] = volumes[i - disks.size()];
        finds.read_volume(*archive, device, verifier);
      }
    }
  });
  return finds.take();
}

}  // namespace meshtime::lab::processes
