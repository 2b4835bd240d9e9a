#include "inquiry/intake/kept_heads.h"

#include <fmt/format.h>

#include <fstream>

#include "archive/holdings.h"
#include "common/base/text.h"
#include "host/os/files.h"
#include "inquiry/intake/intake.h"

namespace meshtime::inquiry {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kLargestHead = 1 << 20;
constexpr std::size_t kMostHeads = 32;

std::optional<Entry> head_in(const fs::path& file) try {
  if (!fs::is_regular_file(file) || fs::file_size(file) > kLargestHead) return std::nullopt;
  std::ifstream in(file, std::ios::binary);
  const auto items = archive::decode_pack(Bytes(std::istreambuf_iterator<char>(in), {}));
  return items && items->size() == 1 ? archive::entry_of(items->front()) : std::nullopt;
} catch (const std::runtime_error&) {
  return std::nullopt;
}

}  // namespace

void HeadKeeper::read_folder(const fs::path& folder) {
  std::multimap<std::int64_t, std::string> by_date;
  for (const fs::path& file : files_in(folder))
    by_date.emplace(archive::FileMark::of(file).changed_ns, file.filename());
  for (const auto& [date, name] : by_date) {
    if (const auto device = parse_number<DeviceId>(name.substr(0, name.find('-'))))
      names_[*device].push_back(name);
  }
}

void HeadKeeper::keep(const Archive& archive, const archive::Items& items) try {
  std::map<LogId, const archive::Item*> last;
  for (const archive::Item& item : items) {
    const LogId log = archive::log_in(item.key);
    if (item.blobs.empty() || log.stream != Stream::stamps) continue;
    if (const archive::Item*& known = last[log]; known == nullptr || known->key < item.key) known = &item;
  }
  const fs::path folder = archive.path() / kHeadsFolder;
  if (!last.empty() && !fs::exists(folder)) make_folder(folder, Owner::of_parent);
  if (!last.empty() && names_.empty()) read_folder(folder);
  for (const auto& [log, item] : last) {
    const fs::path file = folder / fmt::format("{}-{:016x}", log.device, log.boot);
    std::deque<std::string>& names = names_[log.device];
    std::erase(names, file.filename());
    for (; names.size() >= kMostHeads; names.pop_front()) fs::remove(folder / names.front());
    names.push_back(file.filename());
    if (const auto kept = head_in(file); !kept || kept->seq < parse_place(item->key).value().seq)
      overwrite_file(file, archive::encode_pack({item, 1}));
  }
} catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch): the entries themselves are safe.
}

archive::Items lost_heads(const Archive& archive, const RosterPtr& roster) {
  archive::Items lost;
  archive::Holdings holdings;
  holdings.follow(archive.snapshot());
  const Verifier verifier(roster);
  std::error_code none;
  for (const fs::directory_entry& file : fs::directory_iterator(archive.path() / kHeadsFolder, none)) {
    const auto head = head_in(file);
    if (!head || holdings.holding(head->log).held.contains(head->seq)) continue;
    holdings.follow(archive.store().snapshot());
    if (!holdings.holding(head->log).held.contains(head->seq) && is_signed(verifier, *head))
      add_entry(lost, *head, false);
  }
  return lost;
}

}  // namespace meshtime::inquiry
