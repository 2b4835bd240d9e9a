// The command that follows an archive as lines of JSON.
#include <fmt/core.h>
#include <poll.h>
#include <unistd.h>

#include <climits>
#include <future>

#include "common/base/error.h"
#include "common/base/text.h"
#include "exhibits.h"
#include "host/os/host_clock.h"
#include "inquiry/intake/readings.h"
#include "inquiry/intake/retirement.h"
#include "mirror/bookmarks.h"
#include "output.h"
#include "stream/doubts.h"
#include "stream/first_tries.h"

namespace meshtime::cli {
namespace {

using namespace stream;

constexpr int kLookEveryMs = 20;
constexpr int kStalledMs = 1000;
constexpr Nanos kWaitForArchive = 30 * kSecond;
/// The archive is judged for no more than one part in this many of the time.
constexpr Nanos kJudgingShare = 5;

Position start_of(const Arguments& arguments, const inquiry::Archive& archive) {
  if (archive.excerpt() || !archive.snapshot()->exists) {
    throw BadInput(
        archive.path().string() +
        " has no order of arrival: `meshtime collect` it into a new archive, or use `meshtime timeline`");
  }
  if (!arguments.has("--after")) return {};
  std::string text;
  std::istringstream(arguments.text("--after")) >> text;
  if (text == "end") return {archive.snapshot()->cursor()};
  const auto position = parse_position(text);
  if (!position) throw BadInput("--after takes the `cursor` of an earlier line, or `end`");
  return *position;
}

class Follower {
 public:
  explicit Follower(const Arguments& arguments)
      : arguments_(arguments),
        threads_(jobs_of(arguments)),
        archive_(open_archive(arguments, "ARCHIVE")),
        position_(start_of(arguments, archive_)) {}

  /// False at the end.
  bool tell_next() {
    Batch batch = read_batch(archive_, position_.after, threads_, *covers_);
    tell_of_damage();
    // The next commit may be whole, and yet wait for a writer to take it up.
    if (batch.end == position_.after && position_.within.count > 0 &&
        archive_.snapshot()->knows({position_.after.count + 1, position_.within.salt}))
      return false;
    require_same_entry(batch);
    if (batch.end == position_.after) return false;
    if (batch.skipped > 0) {
      warn(fmt::format("{} items after {} are retired, lost or unreadable, and their events are left out",
                       batch.skipped, to_string(position_)));
      is_whole_ = false;
    }
    const auto [firsts, rivals] = tries_.take(batch);
    for (Arrived& each : std::span(batch.stamps).subspan(position_.within.count)) {
      position_ = each.position;
      if (const auto first = firsts.find(each.id); first != firsts.end()) {
        tell_news(line_of("try", each).set("event", to_string(first->second)));
      } else {
        for (auto [rival, end] = rivals.equal_range(each.id); rival != end; ++rival)
          heed_rival(archive_, *covers_, rival->second, each);
        each.is_fork ? tell_news(line_of("fork", each)) : print(line_of("event", each));
      }
    }
    position_ = {batch.end};
    return true;
  }

  void tell_doubts(Doubts doubts) {
    for (const auto& [id, caution] : doubted_) {
      if (!doubts.contains(id)) print(head_of("cleared", id));
    }
    for (const auto& [id, caution] : doubts) {
      if (!doubted_.contains(id)) print(head_of("doubt", id).set("caution", caution));
    }
    doubted_ = std::move(doubts);
  }

  int run_to_the_end() {
    while (tell_next()) flush();
    if (arguments_.has("--news")) tell_doubts(find_doubts(archive_, threads_));
    flush();
    return is_whole_ ? kYes : kNo;
  }

  /// Until its reader has gone.
  int follow() {
    for (pollfd reader{.fd = STDOUT_FILENO}; reader.revents == 0; poll(&reader, 1, kLookEveryMs)) {
      refresh();
      while (tell_next()) flush();
      if (arguments_.has("--news")) keep_judging();
      flush();
    }
    return kYes;
  }

 private:
  void refresh() {
    has_new_sources_ = archive_.refresh() || has_new_sources_;
    covers_ = std::make_unique<inquiry::CoverBook>(archive_);
  }

  void print(const Json& line) { lines_ += line.dump() + '\n'; }

  /// A reader that has stalled must not keep retired files on the disk.
  void flush() {
    for (std::string_view rest = lines_; !rest.empty();) {
      if (pollfd reader{.fd = STDOUT_FILENO, .events = POLLOUT}; poll(&reader, 1, kStalledMs) <= 0) {
        if (arguments_.has("--follow")) refresh();
        continue;
      }
      const ssize_t written =
          ::write(STDOUT_FILENO, rest.data(), std::min<std::size_t>(rest.size(), PIPE_BUF));
      if (written < 0 && errno != EINTR && errno != EAGAIN) throw_errno("cannot write the events");
      rest.remove_prefix(static_cast<std::size_t>(std::max<ssize_t>(written, 0)));
    }
    lines_.clear();
  }

  void tell_of_sources() {
    for (const auto& source : inquiry::failed_readings(archive_)) {
      if (!source.problem.ends_with(inquiry::kLacksRetired) &&
          !source.name.starts_with(mirror::kGatewaySource))
        continue;
      // Whoever has a later cursor has been told, or has asked only for what is new.
      const auto lack = inquiry::lack_behind(source, archive_.sources());
      if (lack && lack->count < start_ && std::filesystem::exists(archive_.path() / inquiry::kMirrorLock))
        continue;
      if (told_.insert(source.name + (lack ? lack->places : source.problem)).second)
        warn(fmt::format("events may be left out. {}: {}", source.name, source.problem));
      is_whole_ = false;
    }
  }

  void tell_of_damage() {
    std::vector<std::string> losses = archive_.snapshot()->losses();
    if (archive_.snapshot()->is_mixed())
      losses.emplace_back("it has the files of two archives. Run `meshtime segments mend`");
    if (inquiry::is_cut_short(archive_)) losses.emplace_back(inquiry::kCutShort);
    if (archive_.has_old_volumes())
      losses.emplace_back("its migration has not ended. Run `meshtime segments mend`");
    for (const std::string& loss : losses) {
      if (told_.insert(loss).second) warn("the archive is damaged, so events may be left out: " + loss);
      is_whole_ = false;
    }
    // Nothing shows which entries of a damaged file were given, so their later arrivals count too.
    const auto is_damaged = [](const auto& each) { return each->health().damaged; };
    if (losses.empty() && std::ranges::any_of(archive_.snapshot()->segments, is_damaged) &&
        told_.emplace("a damaged file").second)
      warn("the archive has a damaged file, so events may come again. Pass over the ids that you have");
    if (std::exchange(has_new_sources_, false)) tell_of_sources();
    const std::uint64_t scars = mirror::scars_of(*archive_.snapshot());
    if (std::exchange(scars_, scars) != scars && position_ != Position{})
      warn(
          "the archive has lost items. Any that it gets back come again, so pass over the ids that you have");
  }

  /// The archive may have been put back to just before the entry in which the consumer stopped.
  void require_same_entry(const Batch& batch) {
    const std::uint64_t done = position_.within.count;
    if (done == 0 || (done < batch.stamps.size() && batch.stamps[done - 1].position == position_)) return;
    if (batch.skipped == 0)
      throw archive::UnknownCursor(
          fmt::format("the cursor {} is in an entry that this archive lacks", to_string(position_)));
    position_.within = {};
  }

  /// On another thread, so that events do not wait for it.
  void keep_judging() {
    if (judging_.valid() && judging_.wait_for(std::chrono::seconds(0)) == std::future_status::ready) {
      Doubts doubts = judging_.get();
      refresh();
      while (tell_next()) flush();
      tell_doubts(std::move(doubts));
      judge_at_ = host_now() + kSecond + (host_now() - judge_at_) * (kJudgingShare - 1);
    }
    const auto state = std::pair(position_.after, archive_.roster()->head());
    if (judging_.valid() || host_now() < judge_at_ || std::exchange(judged_, state) == state) return;
    judge_at_ = host_now();
    judging_ = std::async(std::launch::async,
                          [this] { return find_doubts(open_archive(arguments_, "ARCHIVE"), threads_); });
  }

  [[nodiscard]] Json head_of(std::string_view kind, const StampId& id) const {
    return Json::object().set("kind", kind).set("cursor", to_string(position_)).set("id", to_string(id));
  }

  [[nodiscard]] Json line_of(std::string_view kind, const Arrived& each) const {
    const Stamp& stamp = each.stamp;
    Json line = with_cargo(head_of(kind, each.id), stamp.data, stamp.urgent);
    line.set("label", stamp.label)
        .set("digest", to_hex(stamp.digest))
        .set("device", each.issuer)
        .set("name", archive_.roster()->entry(each.issuer).value_or(RosterEntry{}).name)
        .set("caution", each.caution)
        .set("in_doubt", each.in_doubt)
        .take_fields(to_json(stamp.answer));
    return line;
  }

  void tell_news(const Json& line) {
    if (arguments_.has("--news")) print(line);
  }

  const Arguments& arguments_;
  std::size_t threads_;
  inquiry::Archive archive_;
  std::unique_ptr<inquiry::CoverBook> covers_ = std::make_unique<inquiry::CoverBook>(archive_);
  std::string lines_;
  Position position_;
  std::uint64_t start_ = position_.after.count;
  FirstTries tries_{archive_, position_.after, threads_};
  bool is_whole_ = true;
  std::set<std::string> told_;
  std::uint64_t scars_ = 0;
  bool has_new_sources_ = true;

  Doubts doubted_;
  std::pair<archive::Cursor, Digest> judged_;
  HostTime judge_at_;  ///< While it is judging, when that began.
  std::future<Doubts> judging_;
};

/// A mirror that was started at the same time makes its archive only once a gateway has answered.
void await_archive(const std::filesystem::path& path) {
  const HostTime deadline = host_now() + kWaitForArchive;
  for (bool told = false;
       !is_regular_file(path) && !inquiry::Archive::exists(path) && host_now() < deadline;) {
    if (!std::exchange(told, true)) warn(fmt::format("waiting for the archive {} to be made", path.string()));
    poll(nullptr, 0, kLookEveryMs);
  }
}

int run_events(const Arguments& arguments) try {
  if (arguments.has("--follow")) await_archive(arguments.text("ARCHIVE"));
  Follower follower(arguments);
  return arguments.has("--follow") ? follower.follow() : follower.run_to_the_end();
} catch (const archive::UnknownCursor& error) {
  throw BadInput(error.what());
}

}  // namespace

void add_events_command(Commands& commands) {
  commands.push_back(
      {"events", "Print each event of an archive once, as a line of JSON, in the order of arrival",
       with_trust(
           {archive_parameter(),
            {"--after", Parameter::optional, "The cursor of the last line that was dealt with, or `end`"},
            {"--follow", Parameter::flag, "Go on as more arrive"},
            {"--news", Parameter::flag, "Also print later news of events: doubts, other tries and forks"},
            jobs_parameter()}),
       run_events});
}

}  // namespace meshtime::cli
