#include "inquiry/custody/seal.h"

#include <fstream>

#include "archive/draft.h"
#include "common/base/error.h"
#include "common/base/text.h"
#include "host/os/files.h"
#include "inquiry/custody/inventory.h"

namespace meshtime::inquiry {
namespace {

namespace fs = std::filesystem;

constexpr const char* kAccountFile = "account";
constexpr const char* kReplySumFile = "manifest.tsr.sha256";
constexpr std::size_t kMaxManifestBytes = std::size_t{1} << 30U;

/// Absent if it cannot be read.
std::optional<Bytes> read_if_sound(const fs::path& file, std::size_t most) {
  try {
    const MappedFile read = map_file(file, most);
    return Bytes(read.bytes.begin(), read.bytes.end());
  } catch (const BadInput&) {
    return std::nullopt;
  }
}

SealHead read_head(const fs::path& folder, const Digest& root) {
  std::ifstream file(folder / kManifestFile);
  std::string text;
  for (std::string line;
       std::getline(file, line) && !line.starts_with("device\t") && !line.starts_with("account\t");)
    text += line + '\n';
  try {
    const Manifest start = parse_manifest(text);
    return {folder, root, start.version, start.roster, start.source_list.digest, start.extends};
  } catch (const NotProven&) {
    return {folder, root};
  }
}

Seal seal_in(const Archive& archive, const fs::path& folder) {
  const std::vector<SealHead> heads = heads_of_seals(archive);
  const auto head = std::ranges::find(heads, folder, &SealHead::folder);
  return head != heads.end() ? read_seal(*head) : Seal{folder};
}

bool is_whole(const Seal& seal) {
  return seal.manifest && std::ranges::all_of(seal.manifest->shares, [&](const auto& each) {
           return !each.second.items || sealed_items(seal, each.first);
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

/// Those that the seal which it extends does not have.
void put_new_pages(const Archive& archive, Manifest& manifest, Database& items) {
  const Manifest::Extension before = manifest.extends.value_or(Manifest::Extension{});
  Manifest earlier =
      seal_in(archive, archive.folder() / kSealsFolder / to_hex(before.root)).manifest.value_or(Manifest{});
  for (auto& [device, share] : manifest.shares) {
    std::map<Digest, std::size_t> seals;
    for (const Page& page : earlier.shares[device].pages) seals[page.root.digest] = page.seal;
    for (Page& page : share.pages) {
      const auto [holder, is_new] = seals.emplace(page.root.digest, before.seals);
      page.seal = holder->second;
      if (is_new) items.put(ItemLog::row_for(device, page));
    }
  }
}

}  // namespace

std::vector<SealHead> heads_of_seals(const Archive& archive) {
  std::vector<SealHead> heads;
  for (const fs::path& folder :
       archive.excerpt() ? std::set<fs::path>() : files_in(archive.folder() / kSealsFolder)) {
    if (const auto root = from_hex(folder.filename().string()); root && root->size() == sizeof(Digest))
      heads.push_back(read_head(folder, Reader(*root).array<sizeof(Digest)>()));
  }
  std::ranges::stable_sort(heads, {},
                           [](const SealHead& each) { return each.extends ? each.extends->seals : 0; });
  std::map<Digest, ItemLog> logs;
  for (SealHead& head : heads) {
    const ItemLog earlier = head.extends ? logs[head.extends->root] : ItemLog();
    if (!head.extends || (earlier.size() > 0 && earlier.size() == head.extends->seals))
      logs[head.root] = head.log = earlier.followed_by(head.folder);
  }
  return heads;
}

std::string memo_of_seal(const fs::path& folder) {
  return "seal " + stamp_of_files({folder / kManifestFile, folder / kAccountFile, folder / kItemsFile});
}

Seal read_seal(const SealHead& head, bool with_statements) {
  const fs::path& folder = head.folder;
  Seal seal{.folder = folder, .log = head.log};
  // One byte is no reply, so the audit calls it damaged.
  if (fs::exists(folder / kReplyFile))
    seal.countersignature = read_if_sound(folder / kReplyFile, kMaxCountersignatureBytes).value_or(Bytes(1));
  const Bytes text = read_if_sound(folder / kManifestFile, kMaxManifestBytes).value_or(Bytes());
  if (to_hex(sha256(text)) != folder.filename()) return seal;
  Manifest manifest = parse_manifest(as_text(text));
  const Bytes account = read_if_sound(folder / kAccountFile, kMaxManifestBytes).value_or(Bytes());
  if (take_account(as_text(account), manifest, with_statements)) seal.manifest = std::move(manifest);
  return seal;
}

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
  const Judge judge(archive, threads);
  Stocktake stock;
  Manifest& manifest = stock.manifest;
  {
    Database items(draft.path() / kItemsFile, Database::Access::device);
    items.begin();
    std::mutex mutex;
    const auto put = [&](const Row& row) {
      const std::lock_guard lock(mutex);
      items.put(row);
    };
    const auto put_index = [&](DeviceId device, Rows& /*volume*/, const Inventory& inventory,
                               const Dossier& /*dossier*/) {
      put(inventory.sealed.index_row(device, inventory.unsealed));
    };
    stock = take_stock(judge, threads, put_index, put);
    put_new_pages(archive, manifest, items);
    items.commit();
  }
  fs::remove(journal_of(draft.path() / kItemsFile));
  archive.require_current_roster();
  // A seal is dated by its sources, and a gateway's line is as old as its start.
  const auto is_same = [&](const SealHead& head) {
    const auto sealed = head.may_cover(manifest) ? read_seal(head).manifest : std::nullopt;
    return sealed && stock.is_covered_by(*sealed);
  };
  if (std::ranges::none_of(heads_of_seals(archive), is_same) && archive.is_a_gateways()) {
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
    note_sealed(judge, folder);
  }
  return seal_in(archive, folder);
}

std::vector<Seal> seals_of(const Archive& archive) {
  std::vector<Seal> seals;
  for (const SealHead& head : heads_of_seals(archive)) seals.push_back(read_seal(head));
  return seals;
}

void copy_seals(const Archive& from, const Archive& to, bool all) {
  for (const Seal& seal : seals_of(from)) {
    // A later one covers records that were not read.
    if (!from.shows_seal(seal.folder)) continue;
    const fs::path folder = to.folder() / kSealsFolder / seal.folder.filename();
    if (fs::exists(folder)) mend_seal(seal_in(to, folder), seal);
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
  for (const SealHead& seal : heads_of_seals(archive)) roots.push_back(seal.folder.filename());
  return roots;
}

bool has_its_pages(const Seal& seal, DeviceId device) {
  const auto is_there = [&](const Page& page) {
    return page.seal + 1 < seal.log.size() || !seal.log.text_of(device, page).empty();
  };
  return seal.manifest && (!seal.manifest->shares.contains(device) ||
                           std::ranges::all_of(seal.manifest->shares.at(device).pages, is_there));
}

bool sealed_items(const Seal& seal, DeviceId device, const ItemVisitor& visit) {
  if (!seal.manifest || seal.log.size() == 0) return false;
  const auto share = seal.manifest->shares.find(device);
  const auto root = share == seal.manifest->shares.end() ? std::nullopt : share->second.items;
  // The next seal will go by its index.
  if (seal.manifest->version > 2 && seal.log.root(device, {}) != root) return false;
  if (!has_its_pages(seal, device)) return false;
  return seal.log.last_items(device, root, visit);
}

}  // namespace meshtime::inquiry
