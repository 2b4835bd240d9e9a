#include "inquiry/intake/retention.h"

#include <fmt/format.h>

#include <fstream>

#include "archive/reserve.h"
#include "common/base/text.h"
#include "host/os/files.h"
#include "host/os/host_clock.h"
#include "inquiry/intake/retirement.h"

namespace meshtime::inquiry {
namespace {

namespace fs = std::filesystem;

constexpr const char* kRetentionFile = "keep-days";

struct Moment {
  std::int64_t date_s = 0;
  std::uint64_t host = 0;  ///< See `host_id`. Zero if only the date counts.
  std::int64_t running_s = 0;

  static Moment now() { return {date_now(), host_id(), host_now().ns / kSecond}; }
};

fs::path file_of(const fs::path& archive, Word word) {
  return archive / kSegmentsFolder / (word == Word::released ? "released" : "confirmed");
}

std::map<std::string, Moment> read_word(const fs::path& archive, Word word, std::chrono::seconds longer) {
  // The second is enough for a daily `collect` that is a little late.
  const std::int64_t life_s = (std::chrono::hours(word == Word::released ? 1 : 30) - longer).count();
  const Moment now = Moment::now();
  std::map<std::string, Moment> standing;
  std::ifstream file(file_of(archive, word));
  std::string name;
  for (Moment given; file >> name >> given.date_s >> given.host >> given.running_s;) {
    if (given.date_s > now.date_s - life_s && given.date_s < now.date_s + life_s &&
        (given.host == 0 || (given.host == now.host && given.running_s > now.running_s - life_s)))
      standing[name] = given;
  }
  return standing;
}

}  // namespace

void set_retention(const Archive& archive, const std::optional<Retention>& retention) {
  const fs::path file = archive.store().folder() / kRetentionFile;
  if (!retention) return void(fs::remove(file));
  std::string text = fmt::format("{}\n", retention->age.count());
  for (const std::string& name : retention->relievers) text += to_hex(bytes_of(name)) + '\n';
  try {
    if (archive::text_in(file) != text) publish_file(file, bytes_of(text), Publish::replace);
  } catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch): the next upkeep tries again.
  }
}

bool give_word(const Archive& archive, Word word, Speaker speaker, const archive::Segment& segment) try {
  std::map<std::string, Moment> standing = read_word(archive.path(), word, {});
  standing[segment.name().text()] = speaker == Speaker::outlet ? Moment::now() : Moment{date_now()};
  std::string text;
  for (const auto& [name, given] : standing)
    text += fmt::format("{} {} {} {}\n", name, given.date_s, given.host, given.running_s);
  try {
    // A word that is lost or garbled only lapses early, and most often this needs no room.
    overwrite_file(file_of(archive.path(), word), bytes_of(text));
  } catch (const std::runtime_error&) {
    archive::publish_note(file_of(archive.path(), word), bytes_of(text));
  }
  return true;
} catch (const std::runtime_error&) {
  return false;
}

std::set<std::string> standing_word(const fs::path& archive, Word word, std::chrono::seconds longer) {
  std::set<std::string> names;
  for (const auto& [name, given] : read_word(archive, word, longer)) names.insert(name);
  return names;
}

void retire_released(const fs::path& archive, std::chrono::days age,
                     const std::function<std::set<std::string>()>& released,
                     const std::function<void()>& step) {
  constexpr std::chrono::seconds kLockPatience(2);
  const std::set<std::string> names = released();
  if (std::ranges::none_of(names, [&](const std::string& name) {
        return fs::exists(archive / kSegmentsFolder / (name + archive::kDataEnding));
      }))
    return;
  const auto require_standing = [&](const archive::Segment& segment) {
    if (!released().contains(segment.name().text()))
      throw std::runtime_error("a mirror's word has lapsed meanwhile");
  };
  retire(Archive(archive, nullptr, {archive::OnDamage::refuse, kLockPatience}),
         {.age = age,
          .secure = require_standing,
          .is_meant = [&](const archive::Segment& each) { return names.contains(each.name().text()); },
          .step = step});
}

}  // namespace meshtime::inquiry
