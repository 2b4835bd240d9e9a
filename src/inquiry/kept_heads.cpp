#include "inquiry/kept_heads.h"

#include "device/record/archive_rows.h"
#include "device/record/record.h"
#include "host/os/files.h"
#include "inquiry/volume.h"

namespace meshtime::inquiry {
namespace {

namespace fs = std::filesystem;

std::optional<Entry> read_head(const fs::path& file) try {
  return decode_record(map_file(file, kMaxRecordBytes).bytes).entry;
} catch (const std::runtime_error&) {
  return std::nullopt;
}

}  // namespace

void keep_head(const fs::path& folder, const Entry& entry) try {
  const fs::path file = folder / to_hex(entry.log.boot);
  if (const auto kept = read_head(file); kept && kept->log == entry.log && kept->seq >= entry.seq) return;
  make_folder(folder, Owner::of_parent);
  overwrite_file(file, encode_record(entry, 0));
} catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch): the next entry is tried in its turn.
}

KeptHeads::KeptHeads(const fs::path& folder, DeviceId device, const RosterPtr& roster) {
  const Verifier verifier(roster);
  std::error_code none;
  for (const fs::path& file : fs::directory_iterator(folder, none)) {
    const auto entry = read_head(file);
    if (!entry || entry->log.device != device || !is_signed(verifier, *entry)) continue;
    const std::vector<Blob> blobs = blobs_of(*entry, roster->scheme());
    rows_[memory_key(entry_key(entry->log, entry->seq))] = pack_entry(*entry, blobs);
    for (const Blob& blob : blobs)
      rows_[memory_key(blob_key(entry->log, entry->seq, blob.tag))] = *blob.bytes;
  }
}

}  // namespace meshtime::inquiry
