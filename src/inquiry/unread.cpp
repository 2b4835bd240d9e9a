#include "inquiry/unread.h"

#include <fmt/core.h>

#include <algorithm>

namespace meshtime::inquiry {
namespace {

constexpr std::string_view kLacks = " lacks";
constexpr std::string_view kIs = " is ";
/// A reading may have failed because a writer that is stuck has the volume.
constexpr std::chrono::seconds kPatience(5);
constexpr const char* kArchive = "archive ";
constexpr const char* kSettled = "settled";

Digest digest_of(const Provenance& source) { return sha256(bytes_of(to_line(source))); }

std::optional<std::string> after(std::string_view word, const Provenance& line) {
  const std::size_t at = line.kind.find(word);
  return at == std::string::npos ? std::nullopt : std::optional(line.kind.substr(at + word.size()));
}

/// Versions up to 0.3 wrote kinds of one word, and let a reading stand in for an earlier one at its path.
bool stands_in_for(const Provenance& later, const Provenance& earlier) {
  if (earlier.kind.empty() || earlier.kind.find(' ') != std::string::npos || earlier.name != later.name)
    return false;
  if (earlier.kind == "disk") return later.kind.starts_with("disk") && earlier.digest == later.digest;
  return earlier.kind == later.kind;
}

std::vector<Provenance> unsettled(const std::vector<Provenance>& all) {
  std::vector<Provenance> unread;
  std::set<std::optional<Digest>> settled;
  for (const Provenance& source : all) {
    std::erase_if(unread, [&](const Provenance& earlier) { return stands_in_for(source, earlier); });
    if (!source.problem.empty()) unread.push_back(source);
    if (source.kind == kSettled) settled.insert(source.digest);
  }
  std::erase_if(unread, [&](const Provenance& each) { return settled.contains(digest_of(each)); });
  return unread;
}

}  // namespace

std::string kind_of_archive(const ListState& read) { return kArchive + to_hex(read.digest); }

Contents lacking(Archive archive, Contents contents) {
  archive.set_patience(kPatience);
  for (const DeviceId device : contents.devices()) {
    try {
      StoredRows volume = archive.volume(device);
      contents.strike_out(volume, device, archive.roster()->scheme());
    } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): what cannot be read is not held.
    }
  }
  return contents;
}

void mark_unread(Provenance& line, const std::string& problem, const Missed& missed, const Archive& archive) {
  std::string cure = "Nothing shows what it held, so start a new archive from the sound sources";
  if (missed.contents) {
    const Contents lacks = lacking(archive, *missed.contents);
    line.kind += fmt::format("{}{}", kLacks, lacks.text());
    cure = lacks.empty() ? "The archive has all that it held"
                         : "Collect it again, or other sources with all that it had: " + lacks.description();
  } else if (missed.identity) {
    line.kind += fmt::format("{}{}", kIs, to_hex(*missed.identity));
    cure = "Collect the very same in full, or start a new archive from the sound sources";
  } else {
    line.kind += " unknown";
  }
  line.problem = fmt::format("{}. {}", problem, cure);
}

std::vector<Provenance> settlements(const std::vector<Provenance>& all, const Archive& archive,
                                    const std::set<Digest>& read) {
  std::set<std::optional<std::string>> identities;
  for (const Digest& each : read) identities.insert(to_hex(each));
  for (const Provenance& line : all) {
    if (line.kind.starts_with(kArchive)) identities.insert(after(kArchive, line));
  }
  const auto is_made_good = [&](const Provenance& line) {
    const auto words = after(kLacks, line);
    const auto contents = words ? Contents::parse(*words) : std::nullopt;
    return contents ? lacking(archive, *contents).empty() : identities.contains(after(kIs, line));
  };
  std::vector<Provenance> settled;
  for (const Provenance& line : unsettled(all)) {
    if (is_made_good(line)) settled.push_back(taken_now(kSettled, line.name, digest_of(line)));
  }
  return settled;
}

std::vector<Provenance> unread_sources(const std::vector<Provenance>& all) {
  std::vector<Provenance> unread = unsettled(all);
  std::set<std::pair<std::string, std::string>> told;
  std::erase_if(unread,
                [&](const Provenance& each) { return !told.emplace(each.name, each.problem).second; });
  return unread;
}

}  // namespace meshtime::inquiry
