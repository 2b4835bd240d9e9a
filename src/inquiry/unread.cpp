#include "inquiry/unread.h"

#include <fmt/core.h>

#include <algorithm>
#include <span>

#include "common/base/text.h"
#include "inquiry/archive.h"

namespace meshtime::inquiry {
namespace {

using Lines = std::span<const Provenance>;

constexpr const char* kList = "sources";
/// Says that the archive's sources account for all that it held.
constexpr const char* kAsListed = "listed";

std::string sort_of(const Provenance& source) { return split_text(source.kind, ' ')[0]; }
bool is_gateway(const Provenance& source) { return source.kind == "gateway"; }
Digest digest_of(const Provenance& source) { return sha256(bytes_of(to_line(source))); }

std::string tag_of(Lines lines) {
  std::string text;
  for (const Provenance& line : lines) text += to_line(line) + '\n';
  return to_hex(sha256(bytes_of(text))).substr(0, 16);
}

bool holds_only_what_it_lists(const ArchiveReading& reading) {
  return reading.whole_list && !reading.listed.empty() && !reading.has_gateway &&
         !is_fed_by_a_gateway(reading.listed);
}

/// The words of an unread part's kind.
struct Part {
  std::optional<DeviceId> volume;  ///< Absent for the list of sources.
  std::size_t lines = 0;
  std::string tag;
  bool as_listed = false;
  std::uint64_t written = 0;  ///< Zero if it is not known.
};

std::optional<Part> part_of(const Provenance& source) {
  const std::vector<std::string> words = split_text(source.kind, ' ');
  if (words.size() < 5 || words[0] != "part") return std::nullopt;
  return Part{parse_number<DeviceId>(words[1]), parse_number<std::size_t>(words[2]).value_or(0), words[3],
              words.back() == kAsListed, parse_number<std::uint64_t>(words[4]).value_or(0)};
}

/// Whether it is a copy of the same archive that is no older, in which that part is whole.
bool has_all_of(const ArchiveReading& copy, const Part& part, const std::string& name) {
  const Lines listed = copy.listed;
  if (!copy.whole_list || listed.size() < part.lines || tag_of(listed.first(part.lines)) != part.tag ||
      (part.lines == 0 && copy.name != name))
    return false;
  // An archive that was collected from that one starts with the same lines, and lacks what it could not read.
  const Lines later = listed.subspan(part.lines);
  const auto is_about_it = [&](const Provenance& line) {
    const auto other = part_of(line);
    return other && other->volume == part.volume;
  };
  if (std::ranges::any_of(unread_sources({later.begin(), later.end()}), is_about_it)) return false;
  if (!part.volume) return !later.empty();
  if (copy.problems.contains(*part.volume)) return false;
  // A gateway that has started since may have been given an older copy, and so may `collect`.
  const bool no_new_source =
      std::ranges::all_of(later, [](const Provenance& line) { return line.kind == "sealed"; });
  const auto written = copy.written.find(*part.volume);
  if (part.written == 0 || written == copy.written.end()) return part.as_listed && no_new_source;
  return written->second == part.written || (has_only_grown(part.written, written->second) && no_new_source);
}

/// An archive that no gateway fed holds nothing but what its own sources did.
bool are_all_read_again(Lines lines, const std::set<Digest>& digests) {
  const bool fed = std::ranges::any_of(lines, is_gateway);
  return std::ranges::all_of(lines, [&](const Provenance& line) {
    const std::string sort = sort_of(line);
    const bool held_logs =
        sort.empty() || sort == "disk" || sort == "device" || sort == "logs" || (sort == "archive" && fed);
    return !held_logs || (line.digest && digests.contains(*line.digest));
  });
}

std::string name_of(const LogId& log) {
  return fmt::format("{}-{}-{}", log.device, to_hex(log.boot), static_cast<int>(log.stream));
}

/// The device was read in full later. A new unit or an older image has its number too, so the archive must
/// also have each log from its own disk, as far as it had come.
bool was_read_as_far(const Provenance& cut_short, Lines all, const Readings& readings) {
  const std::vector<std::string> words = split_text(cut_short.kind, ' ');
  if (words[0] != "logs" || words.size() < 2) return false;
  const auto device = parse_number<DeviceId>(split_text(words[1], '-')[0]);
  const auto is_later_reading = [&](const Provenance& line) {
    return line.problem.empty() && line.taken > cut_short.taken &&
           (line.kind == kind_of_source("disk", device) || line.kind == kind_of_source("device", device));
  };
  if (!device || std::ranges::none_of(all, is_later_reading)) return false;
  const std::vector<LogSpan> held = readings.own_disk(*device);
  return std::all_of(words.begin() + 1, words.end(), [&](const std::string& word) {
    const std::vector<std::string> log = split_text(word, ':');
    return std::ranges::any_of(held, [&](const LogSpan& span) {
      return name_of(span.log) == log[0] && span.end >= parse_number<Seq>(log.back());
    });
  });
}

/// Other disks, devices and archives may be at the same path later, so a path alone serves only where nothing
/// else is known.
bool is_read_again(const Provenance& earlier, const Provenance& later) {
  const std::vector<std::string> was = split_text(earlier.kind, ' ');
  const std::vector<std::string> is = split_text(later.kind, ' ');
  if (was[0] == "device" && was.size() > 1)
    return is.size() > 1 && (is[0] == "device" || is[0] == "disk") && is[1] == was[1];
  if (was[0] != is[0] || earlier.name != later.name) return false;
  if (was[0] == "disk") return !earlier.digest || earlier.digest == later.digest;
  return was.size() == 1 || was == is;
}

}  // namespace

std::vector<Provenance> unread_parts(const ArchiveReading& reading) {
  std::vector<Provenance> parts;
  const std::string list = fmt::format("{} {}", reading.listed.size(), tag_of(reading.listed));
  const auto add = [&](const std::string& part, const std::string& state, std::string problem) {
    parts.push_back(taken_now(fmt::format("part {} {} {}", part, list, state), reading.name));
    parts.back().problem = std::move(problem);
  };
  if (!reading.whole_list) add(kList, "0", "its list of sources is damaged");
  for (const auto& [device, problem] : reading.problems) {
    const std::uint64_t written = reading.written.contains(device) ? reading.written.at(device) : 0;
    add(std::to_string(device),
        holds_only_what_it_lists(reading) ? fmt::format("{} {}", written, kAsListed)
                                          : std::to_string(written),
        fmt::format("device {}: {}", device, problem));
  }
  return parts;
}

std::string kind_of_cut_short(const std::vector<LogSpan>& own_logs) {
  std::string kind = "logs";
  for (const LogSpan& span : own_logs) kind += fmt::format(" {}:{}", name_of(span.log), span.end);
  return kind;
}

std::vector<Provenance> settlements(const std::vector<Provenance>& all, const Readings& readings) {
  const auto is_made_good = [&](const Provenance& unread) {
    const auto part = part_of(unread);
    if (!part) return was_read_as_far(unread, all, readings);
    const auto has_it = [&](const ArchiveReading& copy) { return has_all_of(copy, *part, unread.name); };
    return std::ranges::any_of(readings.archives, has_it) ||
           (part->as_listed &&
            are_all_read_again({all.begin(), std::ranges::find(all, unread)}, readings.digests));
  };
  std::vector<Provenance> settled;
  for (const Provenance& unread : unread_sources(all)) {
    if (is_made_good(unread)) settled.push_back(taken_now("settled", unread.name, digest_of(unread)));
  }
  return settled;
}

std::vector<Provenance> unread_sources(std::vector<Provenance> all) {
  // A merged archive brings readings from before those that were listed already.
  std::ranges::stable_sort(all, {}, &Provenance::taken);
  std::vector<Provenance> unread;
  std::set<std::optional<Digest>> settled;
  for (const Provenance& source : all) {
    std::erase_if(unread, [&](const Provenance& earlier) { return is_read_again(earlier, source); });
    if (!source.problem.empty()) unread.push_back(source);
    if (source.kind == "settled") settled.insert(source.digest);
  }
  std::erase_if(unread, [&](const Provenance& each) { return settled.contains(digest_of(each)); });
  return unread;
}

}  // namespace meshtime::inquiry
