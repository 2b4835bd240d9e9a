#include "host/gateway/mending.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "common/base/text.h"
#include "host/os/files.h"
#include "host/os/folder.h"
#include "host/store/old_formats.h"
#include "host/store/raw_file.h"
#include "host/store/salvage.h"
#include "host/store/store.h"
#include "inquiry/draft.h"
#include "inquiry/intake.h"

namespace meshtime {
namespace {

namespace fs = std::filesystem;

constexpr const char* kDamagedFolder = "damaged";

bool is_still_in_use(const inquiry::Archive& archive, const SetAside& old) {
  const fs::path volume = archive.volume_file(old.device);
  return fs::exists(old.file) && fs::exists(volume) && fs::equivalent(old.file, volume);
}

void link_or_copy(const fs::path& from, const fs::path& to) {
  std::error_code no_links;
  fs::create_hard_link(from, to, no_links);
  if (!no_links) return;
  const inquiry::Draft draft(to);
  copy_raw(from, draft.path());
  const Descriptor copy(open(draft.path().c_str(), O_RDWR | O_CLOEXEC));
  if (fsync(copy.get()) != 0) throw_errno("cannot write " + to.string());
  rename_durably(draft.path(), to);
}

/// Gives the volume's files second names, which takes no room and leaves them in use.
SetAside set_aside(const inquiry::Archive& archive, DeviceId device) {
  const fs::path volume = archive.volume_file(device);
  for (int count = 1;; ++count) {
    const fs::path folder = archive.path() / kDamagedFolder / fmt::format("{}-{}", device, count);
    SetAside old{device, folder / kStoreFile};
    if (fs::exists(folder) && !fs::is_empty(folder) && !is_still_in_use(archive, old)) continue;
    make_folder(folder);
    for (const fs::path& each : {volume, log_of(volume)}) {
      if (fs::exists(each) && !fs::exists(folder / each.filename()))
        link_or_copy(each, folder / each.filename());
    }
    sync_folder(folder);
    return old;
  }
}

void remove_store(const fs::path& file) {
  for (const fs::path& each : files_of_store(file)) fs::remove(each);
}

}  // namespace

SetAside mend_volume(const inquiry::Archive& archive, DeviceId device) {
  const Descriptor alone = archive.lock_volume(device);
  const fs::path volume = archive.volume_file(device);
  const fs::path draft = fs::path(volume) += ".new";
  SetAside old = set_aside(archive, device);
  std::string found;
  remove_store(draft);
  try {
    Database fresh(draft, Database::Access::write);
    fresh.begin();
    found = salvage(volume, fresh);
    fresh.commit();
    fresh.empty_log();
  } catch (const std::runtime_error&) {
    remove_store(draft);
    throw;
  }
  // The old log must be gone for good, or it would be played into the new file.
  fs::remove(log_of(volume));
  sync_folder(volume.parent_path());
  rename_durably(draft, volume);
  remove_store(draft);
  spdlog::error("the archive's logs of device {} were damaged: {}. The old files are in {}", device, found,
                old.file.parent_path().string());
  return old;
}

void finish_commit(const inquiry::Archive& archive, DeviceId device) try {
  const fs::path log = log_of(archive.volume_file(device));
  if (fs::exists(log) && !fs::is_empty(log) && !archive.lost_volume(device) &&
      read_old_wal(log).hidden_commits == 0)
    archive.writer(device).commit();
} catch (const std::exception& error) {
  spdlog::debug("device {}'s volume is left for scrubbing: {}", device, error.what());
}

std::vector<SetAside> volumes_set_aside(const inquiry::Archive& archive) {
  std::vector<SetAside> all;
  if (!fs::exists(archive.path() / kDamagedFolder)) return all;
  for (const fs::path& folder : fs::directory_iterator(archive.path() / kDamagedFolder)) {
    const std::string name = folder.filename();
    const auto device = parse_number<DeviceId>(name.substr(0, name.find('-')));
    if (device && fs::exists(folder / kStoreFile)) all.push_back({*device, folder / kStoreFile});
  }
  return all;
}

void take_back(const inquiry::Archive& archive, const SetAside& old, const std::string& name) {
  if (is_still_in_use(archive, old)) mend_volume(archive, old.device);
  inquiry::StoredRows rows(old.file, {}, StoreReader::Check::whole);
  inquiry::Intake(archive).merge(rows, old.device, name);
}

}  // namespace meshtime
