#include "receipts_file.h"

#include <fmt/core.h>

#include "common/base/error.h"
#include "device/record/record.h"
#include "host/os/files.h"
#include "output.h"

namespace meshtime::cli {

namespace fs = std::filesystem;

fs::path receipts_beside(const fs::path& record) { return fs::path(record).concat(".receipts"); }

std::vector<Receipt> read_receipts(const fs::path& file) {
  auto receipts = decode_receipts(map_file(file, kMaxRecordBytes).bytes);
  if (!receipts) throw BadInput(fmt::format("{} is damaged, or is not a file of receipts", file.string()));
  return std::move(*receipts);
}

std::vector<Receipt> read_receipts_beside(const fs::path& record) {
  std::error_code error;
  const fs::path file = receipts_beside(fs::weakly_canonical(record, error));
  return !error && fs::exists(file, error) ? read_receipts(file) : std::vector<Receipt>();
}

/// A file that cannot be read is moved aside, as it may hold a receipt that nobody else has.
static std::vector<Receipt> receipts_to_keep(const fs::path& record) {
  try {
    return read_receipts_beside(record);
  } catch (const BadInput& error) {
    const fs::path file = receipts_beside(fs::weakly_canonical(record));
    if (!fs::is_regular_file(file)) throw;
    fs::path aside = fs::path(file) += ".damaged";
    for (int count = 2; fs::exists(aside); ++count)
      aside = fs::path(file) += fmt::format(".damaged-{}", count);
    rename_durably(file, aside);
    warn(fmt::format("{}, and is kept as {}", error.what(), aside.string()));
    return {};
  }
}

std::optional<Record> record_at(const fs::path& file) {
  if (!fs::exists(file) || fs::is_empty(file) || fs::file_size(file) > kMaxRecordBytes) return std::nullopt;
  const MappedFile held = map_file(file, kMaxRecordBytes);
  try {
    return decode_record(held.bytes);
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }
}

void make_way(const Destination& place, const std::string& id, bool say_so) {
  if (!fs::exists(place.path()) || fs::is_empty(place.path())) return;
  const std::optional<Record> older = record_at(place.path());
  if (older && to_string(older->id()) == id) return;
  constexpr std::size_t kLongestStem = 150;
  const std::string stem = place.path().stem();
  const auto named = [&](std::string_view mark) {
    return place.path().parent_path() /
           fmt::format("{}{}.record", stem.size() > kLongestStem ? "" : stem + ".", mark);
  };
  // A damaged one may yet be mended.
  fs::path name = named(older ? to_string(older->id()) : "damaged");
  for (int count = 2; !older && fs::exists(name); ++count) name = named(fmt::format("damaged-{}", count));
  const Destination aside(name);
  for (const auto beside : {receipts_beside, cover_beside}) {
    if (fs::exists(beside(place.path()))) rename_durably(beside(place.path()), beside(aside.path()));
  }
  rename_durably(place.path(), aside.path());
  if (!say_so) return;
  warn(fmt::format("{} held {} record, which is now {}", place.path().string(),
                   older ? "another event's" : "a damaged", aside.path().string()));
}

void save_with_receipts(const fs::path& record_file, ByteView record, ByteView fetched) {
  DraftFile draft(record_file, record);
  std::vector<Receipt> receipts = decode_receipts(fetched).value_or(std::vector<Receipt>{});
  for (const Receipt& kept : receipts_to_keep(record_file)) {
    const Entry entry = decode_record(record).entry;
    const bool known = std::find(receipts.begin(), receipts.end(), kept) != receipts.end();
    if (!known && kept.log == entry.log && kept.seq == entry.seq) receipts.push_back(kept);
  }
  DraftFile beside(receipts_beside(record_file), encode_receipts(receipts));
  draft.publish();
  beside.publish();
}

fs::path cover_beside(const fs::path& record) { return fs::path(record).concat(".cover"); }

std::optional<CoverProof> read_cover_beside(const fs::path& record) {
  std::error_code error;
  const fs::path file = cover_beside(fs::weakly_canonical(record, error));
  if (error || !fs::exists(file, error)) return std::nullopt;
  auto proof = decode_cover_proof(map_file(file, kMaxRecordBytes).bytes);
  if (!proof) throw BadInput(fmt::format("{} is damaged: export the record again", file.string()));
  return proof;
}

}  // namespace meshtime::cli
