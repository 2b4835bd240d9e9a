#include "mirror/bookmarks.h"

#include <fmt/core.h>

#include <fstream>

#include "common/base/text.h"
#include "host/os/files.h"

namespace meshtime::mirror {
namespace {

std::filesystem::path file_in(const inquiry::Archive& archive) {
  return archive.path() / inquiry::kTakenFolder / "gateways";
}

}  // namespace

std::uint64_t scars_of(const inquiry::Archive& archive) {
  const archive::SnapshotPtr now = archive.snapshot();
  std::uint64_t scars = now->holes().count();
  for (const auto& segment : now->segments) scars += segment->cover().mendings;
  return scars;
}

Bookmarks read_bookmarks(const inquiry::Archive& archive) {
  std::ifstream file(file_in(archive));
  std::string cursor;
  std::uint64_t scars = 0;
  file >> cursor >> scars;
  const auto own = archive::parse_cursor(cursor);
  const bool has_only_grown = own && archive.snapshot()->knows(*own) && scars == scars_of(archive);
  Bookmarks bookmarks;
  std::string address;
  for (DeviceId gateway = 0; file >> gateway >> cursor >> address;)
    bookmarks[gateway] = {archive::parse_cursor(has_only_grown ? cursor : "").value_or(archive::Cursor{}),
                          address};
  return bookmarks;
}

void save_bookmarks(const inquiry::Archive& archive, std::uint64_t scars, const Bookmarks& bookmarks) {
  std::string text = fmt::format("{} {}\n", to_string(archive.snapshot()->cursor()), scars);
  for (const auto& [gateway, each] : bookmarks)
    text += fmt::format("{} {} {}\n", gateway, to_string(each.cursor), each.address);
  make_folder(file_in(archive).parent_path(), Owner::of_parent);
  publish_file(file_in(archive), bytes_of(text), Publish::replace);
}

}  // namespace meshtime::mirror
