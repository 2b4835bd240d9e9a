#include "inquiry/seal.h"

#include "archive/draft.h"
#include "common/base/error.h"
#include "common/base/text.h"
#include "host/os/files.h"
#include "inquiry/inventory.h"

namespace meshtime::inquiry {
namespace {

namespace fs = std::filesystem;

constexpr const char* kAccountFile = "account";
constexpr const char* kItemsFile = "items.db";
constexpr const char* kReplySumFile = "manifest.tsr.sha256";
constexpr std::size_t kMaxManifestBytes = std::size_t{1} << 30U;
constexpr std::size_t kItemsInRow = 1024;

/// Absent if it cannot be read.
std::optional<Bytes> read_if_sound(const fs::path& file, std::size_t most) {
  try {
    const MappedFile read = map_file(file, most);
    return Bytes(read.bytes.begin(), read.bytes.end());
  } catch (const BadInput&) {
    return std::nullopt;
  }
}

Seal read_seal(const fs::path& folder) {
  Seal seal{folder};
  // One byte is no reply, so the audit calls it damaged.
  if (fs::exists(folder / kReplyFile))
    seal.countersignature = read_if_sound(folder / kReplyFile, kMaxCountersignatureBytes).value_or(Bytes(1));
  const Bytes text = read_if_sound(folder / kManifestFile, kMaxManifestBytes).value_or(Bytes());
  if (to_hex(sha256(text)) != folder.filename()) return seal;
  Manifest manifest = parse_manifest(as_text(text));
  const Bytes account = read_if_sound(folder / kAccountFile, kMaxManifestBytes).value_or(Bytes());
  if (take_account(as_text(account), manifest)) seal.manifest = std::move(manifest);
  return seal;
}

bool is_whole(const Seal& seal) {
  return seal.manifest && std::ranges::all_of(seal.manifest->shares, [&](const auto& each) {
           return !each.second.items || sealed_items(seal, each.first, *each.second.items);
         });
}

/// As `sha256sum` writes it.
Bytes sum_of(ByteView reply) {
  const std::string line = to_hex(sha256(reply)) + "  " + kReplyFile + '\n';
  return {line.begin(), line.end()};
}

void copy_file_of(const Seal& seal, const char* name, const fs::path& folder) {
  if (const auto bytes = read_if_sound(seal.folder / name, ~std::size_t{0}))
    publish_file(folder / name, *bytes, Publish::replace);
}

void mend_seal(const Seal& seal, const Seal& copy) {
  if (reply_is_intact(seal) < reply_is_intact(copy)) {
    fs::remove(seal.folder / kReplySumFile);
    for (const char* name : {kReplyFile, kReplySumFile}) copy_file_of(copy, name, seal.folder);
  }
  if (is_whole(seal) || !is_whole(copy)) return;
  for (const char* name : {kManifestFile, kAccountFile, kRequestFile, kItemsFile})
    copy_file_of(copy, name, seal.folder);
}

void put_items(VolumeWriter& file, DeviceId device, std::span<const Summary> items) {
  for (std::size_t first = 0; first < items.size(); first += kItemsInRow) {
    Writer key;
    key.raw(device_key(kProofTable, device));
    key.word(std::uint64_t{first});
    Writer value;
    for (const Summary& item : items.subspan(first, std::min(kItemsInRow, items.size() - first)))
      write_summary(value, item);
    file.put(Row{key.take(), value.take()});
  }
}

}  // namespace

Intact reply_is_intact(const Seal& seal) {
  const Digest root =
      Reader(from_hex(seal.folder.filename().string()).value_or(Bytes())).array<sizeof(Digest)>();
  const Intact by_itself = is_intact(seal.countersignature, root);
  const auto sum = read_if_sound(seal.folder / kReplySumFile, 4096);
  if (!sum || by_itself == Intact::no) return by_itself;
  return sum == sum_of(seal.countersignature) ? Intact::as_checked : Intact::no;
}

void keep_reply(Seal& seal, const Bytes& reply) {
  fs::remove(seal.folder / kReplySumFile);
  publish_file(seal.folder / kReplyFile, reply, Publish::replace);
  publish_file(seal.folder / kReplySumFile, sum_of(reply), Publish::replace);
  seal.countersignature = reply;
}

Seal make_seal(const Archive& archive, std::size_t threads) {
  const fs::path seals = archive.folder() / kSealsFolder;
  const Draft draft(seals / "draft");
  make_folder(draft.path(), Owner::of_parent);
  publish_file(draft.path() / kItemsFile, {}, Publish::new_secret);
  Stocktake stock;
  Manifest& manifest = stock.manifest;
  {
    VolumeWriter items(draft.path() / kItemsFile, archive.roster()->scheme());
    std::mutex mutex;
    stock = take_stock(
        Judge(archive, threads), threads,
        [&](DeviceId device, Rows& /*volume*/, const Inventory& inventory, const Dossier& /*dossier*/) {
          const std::lock_guard lock(mutex);
          put_items(items, device, inventory.items);
        });
    items.commit();
  }
  archive.require_current_roster();
  // A seal is dated by its sources, and a gateway's line is as old as its start.
  const auto is_same = [&](const Seal& seal) { return seal.manifest && stock.is_covered_by(*seal.manifest); };
  if (std::ranges::none_of(seals_of(archive), is_same) && archive.is_a_gateways()) {
    manifest.add_source(taken_now("sealed", "all that its gateway had added"));
    archive.add_sources({manifest.sources.back()});
  }
  const Digest root = root_of(manifest);
  const fs::path folder = seals / to_hex(root);
  if (!fs::exists(folder)) {
    publish_file(draft.path() / kManifestFile, bytes_of(to_text(manifest)), Publish::replace);
    publish_file(draft.path() / kAccountFile, bytes_of(account_text(manifest)), Publish::replace);
    publish_file(draft.path() / kRequestFile, countersignature_request(root), Publish::replace);
    rename_durably(draft.path(), folder);
  }
  return read_seal(folder);
}

std::vector<Seal> seals_of(const Archive& archive) {
  std::vector<Seal> seals;
  if (archive.excerpt()) return seals;
  for (const fs::path& folder : files_in(archive.folder() / kSealsFolder)) {
    if (from_hex(folder.filename().string()).value_or(Bytes()).size() == sizeof(Digest))
      seals.push_back(read_seal(folder));
  }
  return seals;
}

void copy_seals(const Archive& from, const Archive& to, bool all) {
  for (const Seal& seal : seals_of(from)) {
    const fs::path folder = to.folder() / kSealsFolder / seal.folder.filename();
    if (fs::exists(folder)) mend_seal(read_seal(folder), seal);
    if (fs::exists(folder) || !all) continue;
    const Draft draft(folder.parent_path() / "draft");
    make_folder(draft.path(), Owner::of_parent);
    for (const char* name :
         {kManifestFile, kAccountFile, kRequestFile, kReplyFile, kReplySumFile, kItemsFile})
      copy_file_of(seal, name, draft.path());
    rename_durably(draft.path(), folder);
  }
}

std::vector<std::string> roots_of(const Archive& archive) {
  std::vector<std::string> roots;
  if (const Cut* cut = archive.cut()) roots.push_back(to_hex(root_of(cut->manifest)));
  for (const Seal& seal : seals_of(archive)) roots.push_back(seal.folder.filename());
  return roots;
}

std::optional<std::vector<Summary>> sealed_items(const Seal& seal, DeviceId device, const Summary& root) {
  std::vector<Summary> items;
  StoredRows(seal.folder / kItemsFile).scan(device_key(kProofTable, device), [&](const Row& row) {
    Reader in(row.value);
    for (std::size_t each = 0; each < kItemsInRow && !in.rest().empty(); ++each)
      items.push_back(read_summary(in));
  });
  return root_of(items) == root ? std::optional(std::move(items)) : std::nullopt;
}

}  // namespace meshtime::inquiry
