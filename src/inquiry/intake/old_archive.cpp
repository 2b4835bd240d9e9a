#include "inquiry/intake/old_archive.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <fstream>

#include "archive/proof.h"
#include "common/base/error.h"
#include "common/base/text.h"
#include "host/os/entropy.h"
#include "host/os/files.h"
#include "host/store/store.h"
#include "inquiry/intake/intake.h"

namespace meshtime::inquiry {
namespace {

namespace fs = std::filesystem;

constexpr const char* kDamagedFolder = "damaged";
constexpr std::size_t kItemsInCommit = 4096;

fs::path folder_of(const fs::path& archive, DeviceId device) {
  return archive / kOldLogsFolder / std::to_string(device);
}

fs::path contents_of(const fs::path& archive, DeviceId device) {
  return archive / kOldContentsFolder / std::to_string(device);
}

/// Empty if there is no such folder.
Descriptor lock_volume(const fs::path& folder, int how) {
  Descriptor lock(open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock && errno != ENOENT)
    throw BadInput(fmt::format("cannot open {}: {}", folder.string(), errno_text()));
  while (lock && flock(lock.get(), how) != 0) {
    if (errno == EWOULDBLOCK)
      throw archive::Busy(fmt::format("another program keeps {} open", folder.string()));
    if (errno != EINTR) break;  // A share that cannot lock folders has no writer of such volumes.
  }
  return lock;
}

/// Every item that a seal may cover keeps its bytes, sound or not.
void move_volume(Rows& old, DeviceId device, const std::function<void(archive::Items)>& add) {
  archive::Items items;
  const auto commit_some = [&] {
    if (items.size() >= kItemsInCommit) add(std::exchange(items, {}));
  };
  for (const LogSpan& span : old.logs(device)) {
    std::optional<Seq> last;
    const auto on_entry = [&](const Entry& entry) {
      commit_some();
      add_entry(items, entry, std::exchange(last, entry.seq) == entry.seq);
    };
    const auto on_damage = [&](const LogId& log, Seq seq, const std::string& why) {
      add_row(items, damage_row(log, {seq, why + " in the archive"}, {}));
    };
    old.walk(span.log,
             {on_entry, [&](const Receipt& each) { items.push_back(archive::item_of(each)); }, on_damage});
  }
  for (const Table table : {Table::checkpoints, kDamageTable, kOwnDiskTable}) {
    old.scan(device_key(table, device), [&](const Row& row) {
      add_row(items, row);
      commit_some();
    });
  }
  add(std::move(items));
}

/// A gateway that was mending a volume may have left its only copy there.
void take_back_those_set_aside(const Archive& archive) {
  Intake intake(archive);
  for (const fs::path& folder : files_in(archive.path() / kDamagedFolder)) {
    const std::string name = folder.filename();
    const auto device = parse_number<DeviceId>(name.substr(0, name.find('-')));
    if (!device || !fs::is_directory(folder) || !fs::exists(folder / kStoreFile)) continue;
    StoredRows rows(folder / kStoreFile, {}, StoreReader::Check::whole);
    intake.merge(rows, *device, folder, {});
  }
  intake.commit();
}

}  // namespace

std::set<DeviceId> old_devices(const fs::path& archive) {
  std::set<DeviceId> devices;
  for (const char* folder : {kOldLogsFolder, kOldContentsFolder}) {
    for (const fs::path& each : files_in(archive / folder)) {
      const std::string name = each.filename();
      if (const auto device = parse_number<DeviceId>(name); device && std::to_string(*device) == name)
        devices.insert(*device);
    }
  }
  return devices;
}

std::unique_ptr<StoredRows> old_volume(const fs::path& archive, DeviceId device, StoreReader::Check check) {
  const fs::path folder = folder_of(archive, device);
  Descriptor lock = lock_volume(folder, LOCK_SH);
  return lock && fs::exists(folder)
             ? std::make_unique<StoredRows>(folder / kStoreFile, std::move(lock), check)
             : nullptr;
}

archive::Items lost_ends(const fs::path& archive, DeviceId device, Rows& volume) {
  archive::Items lost;
  for (const fs::path& list : {contents_of(archive, device), folder_of(archive, device) / "store.list"}) {
    std::ifstream file(list);
    std::array<std::string, 3> lines;
    for (std::string& line : lines) std::getline(file, line);
    if (lines[2] != to_hex(sha256(bytes_of(lines[0] + '\n' + lines[1]))).substr(0, 2 * sizeof(Tag))) continue;
    for (const std::string& word : split_text(lines[0], ' ')) {
      // DEVICE:BOOT:STREAM:KIND, and the first and the end of each run of places.
      const std::vector<std::string> fields = split_text(word, ':');
      if (fields.size() < 6 || fields[0] != std::to_string(device) || fields[2] != "0" || fields[3] != "e")
        continue;
      const LogId log{device, parse_number<BootId>(fields[1], 16).value_or(0)};
      const Seq end = parse_number<Seq>(fields.back()).value_or(0);
      if (end > 0 && end <= kMaxSeq && !volume.entry(log, end - 1))
        lost.push_back(archive::had_item(log, end, true));
    }
  }
  return lost;
}

bool has_lost_old_volume(const fs::path& archive, DeviceId device) {
  const fs::path file = folder_of(archive, device) / kStoreFile;
  // A writer made the folder, then locked it, and only then made the file.
  const Descriptor folder = lock_volume(file.parent_path(), LOCK_SH);
  return ((folder && !files_in(file.parent_path()).empty()) || fs::exists(contents_of(archive, device))) &&
         (!fs::exists(file) || fs::is_empty(file));
}

void migrate(const Archive& archive, const std::function<void()>& step) {
  const fs::path& path = archive.path();
  if (!fs::exists(path / kOldLogsFolder) && !fs::exists(path / kOldContentsFolder)) return;
  const Descriptor alone =
      archive::lock_within(archive.store().folder() / "migrating.lock", archive.store().options().patience);
  if (!alone) throw archive::Busy(fmt::format("another program is migrating {}", path.string()));
  const auto add = [&](archive::Items items) {
    archive.add(std::move(items));
    archive.tidy(step);
    step();
  };
  for (const DeviceId device : old_devices(path)) {
    const fs::path folder = folder_of(path, device);
    std::string damage = has_lost_old_volume(path, device) ? "it is gone or empty" : "";
    StoredRows old(folder / kStoreFile, lock_volume(folder, LOCK_EX | LOCK_NB), StoreReader::Check::whole);
    archive::Places moved;
    move_volume(old, device, [&](archive::Items items) {
      for (const archive::Item& item : items) {
        if (const auto place = parse_place(item.key); place && !item.blobs.empty())
          moved[place->log].add({place->seq, place->seq + 1});
      }
      add(std::move(items));
    });
    archive.add(lost_ends(path, device, old));
    if (!archive::includes(archive::proven_among(archive.upkeep(step), moved), moved))
      throw std::runtime_error(fmt::format("{} does not give back what was migrated into it", path.string()));
    damage += old.breakage();
    fs::path away = folder.string() + ".moved-" + to_hex(random_word());
    if (!damage.empty()) {
      archive.note_loss(fmt::format("the volume of device {} was damaged: {}", device, damage),
                        {device, Seq{device} + 1});
      make_folder(path / kDamagedFolder, Owner::of_parent);
      away = path / kDamagedFolder / away.filename();
    }
    fs::remove_all(contents_of(path, device));
    if (fs::exists(folder)) rename_durably(folder, away);
    if (damage.empty()) fs::remove_all(away);
  }
  take_back_those_set_aside(archive);
  for (const fs::path& left : files_in(path / kOldLogsFolder)) {
    if (left.extension().string().starts_with(".moved-") || is_litter(left)) fs::remove_all(left);
  }
  std::error_code has_others_files;
  for (const char* folder : {kOldContentsFolder, kOldLogsFolder}) fs::remove(path / folder, has_others_files);
}

}  // namespace meshtime::inquiry
