// The command that follows an archive as lines of JSON.
#include <fmt/core.h>
#include <poll.h>
#include <unistd.h>

#include <climits>
#include <future>

#include "common/base/error.h"
#include "common/base/text.h"
#include "exhibits.h"
#include "host/os/entropy.h"
#include "host/os/host_clock.h"
#include "inquiry/catalogue/memo_file.h"
#include "inquiry/intake/readings.h"
#include "inquiry/intake/retirement.h"
#include "mirror/bookmarks.h"
#include "output.h"
#include "stream/revisions.h"

namespace meshtime::cli {
namespace {

using namespace stream;

constexpr int kLookEveryMs = 20;
constexpr int kStalledMs = 1000;
constexpr Nanos kWaitForArchive = 30 * kSecond;
/// The archive is judged for no more than one part in this many of the time.
constexpr Nanos kJudgingShare = 5;
/// At its start a consumer waits this long for the verdicts on what is already there, and for a lock.
constexpr std::chrono::seconds kWaitForVerdicts(10);
/// After its first judgement, it leaves the other cores to the mirror.
constexpr std::size_t kJudgingThreads = 2;
/// After an arrival it is judged again so often, until a stamp that nothing has followed has its lasting
/// caution.
constexpr Nanos kLastStampsDueWithin = 45 * kSecond;
/// In a cursor, before `Told::sum`.
constexpr char kSumMark = '_';

struct Start {
  Position position;
  std::optional<std::uint64_t> told = 0;
};

Start start_of(const Arguments& arguments, const inquiry::Archive& archive) {
  if (archive.excerpt() || !archive.snapshot()->exists) {
    throw BadInput(
        archive.path().string() +
        " has no order of arrival: `meshtime collect` it into a new archive, or use `meshtime timeline`");
  }
  if (!arguments.has("--after")) return {};
  std::string text;
  std::istringstream(arguments.text("--after")) >> text;
  if (text == "end") return {{archive.snapshot()->cursor()}, std::nullopt};
  const std::size_t mark = text.find(kSumMark);
  const auto position = parse_position(text.substr(0, mark));
  const auto told = parse_number<std::uint64_t>(mark == std::string::npos ? "0" : text.substr(mark + 1));
  if (!position || !told) throw BadInput("--after takes the `cursor` of an earlier line, or `end`");
  return {*position, told};
}

std::vector<std::filesystem::path> told_files(const inquiry::Archive& archive) {
  std::vector files{archive.path() / kToldFile};
  if (const auto cache = inquiry::cache_folder(); !cache.empty()) files.push_back(cache / kToldFile);
  return files;
}

class Follower {
 public:
  explicit Follower(const Arguments& arguments)
      : arguments_(arguments),
        threads_(jobs_of(arguments)),
        archive_(open_archive(arguments, "ARCHIVE")),
        start_(start_of(arguments, archive_)) {}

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
    // What the archive has got back comes later.
    if (batch.skipped > 0 && (batch.skipped != batch.mended || !revisions_.is_refilled())) {
      warn(fmt::format("{} items after {} are retired, lost or unreadable, and their events are left out",
                       batch.skipped, to_string(position_)));
      is_whole_ = false;
    }
    const OtherTries others = tries_.value().take(batch);
    for (Arrived& each : std::span(batch.stamps).subspan(position_.within.count)) {
      revisions_.judge(each);
      if (const auto first = others.firsts.find(each.id); first != others.firsts.end()) {
        tell_try(each, first->second);
        continue;
      }
      position_ = each.position;
      revisions_.tell(each, others, *covers_);
      if (wants_news_ || !each.is_fork) print(line_of(each.is_fork ? "fork" : "event", each));
    }
    position_ = {batch.end};
    return true;
  }

  int run_to_the_end() {
    begin_judging();
    // Whoever reads it all waits for every verdict. One that polls must not have its alarms held up.
    if (arguments_.has("--after") && judging_.wait_for(kWaitForVerdicts) != std::future_status::ready)
      tell_events();
    const bool is_judged = take_judgement();
    tell_events();
    if (is_judged) review();
    while (!revisions_.is_done()) tell_revisions();
    return is_whole_ && is_judged ? kYes : kNo;
  }

  /// Until its reader has gone.
  [[noreturn]] void follow() {
    begin_judging();
    if (has_events_to_tell()) judging_.wait_for(kWaitForVerdicts);
    for (pollfd reader{.fd = STDOUT_FILENO}; reader.revents == 0;
         poll(&reader, 1, revisions_.is_done() ? kLookEveryMs : 0)) {
      const bool is_done =
          judging_.valid() && judging_.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
      const bool is_judged = is_done && take_judgement();
      refresh();
      tell_events();
      if (is_judged) review();
      tell_revisions();
      if (!judging_.valid() && revisions_.is_done() && host_now() >= judge_at_ &&
          (judged_ != state() || host_now() >= again_at_))
        begin_judging();
    }
    // A judgement may have minutes to go, and its catalogue outlasts a kill.
    tries_.reset();
    std::_Exit(kYes);
  }

 private:
  /// Trails and heads keep arriving after the last event, and are no reason to hold up the next.
  [[nodiscard]] bool has_events_to_tell() const {
    for (Position at = position_;;) {
      const Batch batch = read_batch(archive_, at.after, threads_, *covers_);
      if (batch.stamps.size() > at.within.count) return true;
      if (batch.end == at.after) return false;
      at = {batch.end};
    }
  }

  void refresh() {
    has_new_sources_ = archive_.refresh() || has_new_sources_;
    if (arguments_.has("--roster")) follow_given_roster();
    covers_ = std::make_unique<inquiry::CoverBook>(archive_);
  }

  void follow_given_roster() {
    const auto mark = archive::FileMark::of(arguments_.text("--roster"));
    try {
      if (std::exchange(given_roster_, mark) != mark) archive_.use_roster(given_roster(arguments_));
    } catch (const std::runtime_error& error) {
      warn(fmt::format("--roster has changed, and the earlier one is kept: {}", error.what()));
    }
  }

  void tell_events() {
    while (tell_next()) flush();
  }

  void print(const Json& line) { lines_ += line.dump() + '\n'; }

  /// A reader that has stalled must not keep retired files on the disk.
  void flush() {
    told_.save();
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
      if (lack && lack->count < start_.position.after.count &&
          std::filesystem::exists(archive_.path() / inquiry::kMirrorLock))
        continue;
      if (warned_.insert(source.name + (lack ? lack->places : source.problem)).second)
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
      if (warned_.insert(loss).second) warn("the archive is damaged, so events may be left out: " + loss);
      is_whole_ = false;
    }
    // Nothing shows which entries of a damaged file were given, so their later arrivals count too.
    const auto is_damaged = [](const auto& each) { return each->health().damaged; };
    if (losses.empty() && std::ranges::any_of(archive_.snapshot()->segments, is_damaged) &&
        warned_.emplace("a damaged file").second)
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

  [[nodiscard]] std::pair<archive::Cursor, Digest> state() const {
    return {archive_.snapshot()->cursor(), archive_.roster()->head()};
  }

  /// On another thread, so that events need not wait for it.
  void begin_judging() {
    const std::size_t threads = judged_ ? std::min(threads_, kJudgingThreads) : threads_;
    const bool is_new = std::exchange(judged_, state()) != state();
    if (is_new) settled_at_ = host_now() + kLastStampsSettle;
    again_at_ = host_now() < settled_at_ ? host_now() + kLastStampsDueWithin : HostTime::never();
    judge_at_ = host_now();
    judging_ = std::async(std::launch::async, [path = archive_.path(), roster = archive_.roster(), threads] {
      inquiry::Archive archive(path, roster);
      archive.catalogue_patience = kWaitForVerdicts;
      return Docket(archive, threads);
    });
  }

  /// False if it failed.
  bool take_judgement() {
    judging_.wait();
    judge_at_ = host_now() + kSecond + (host_now() - judge_at_) * (kJudgingShare - 1);
    try {
      revisions_.take(judging_.get());
      return true;
    } catch (const std::runtime_error& error) {
      if (warned_.emplace(error.what()).second)
        warn(fmt::format("the archive cannot be judged, so doubts may be left out: {}", error.what()));
      judged_.emplace();
      return false;
    }
  }

  void tell_try(const Arrived& again, const StampId& event) {
    // With news, the line of the try itself moves the cursor on.
    if (!wants_news_) position_ = again.position;
    if (auto revision = revisions_.on_try(again, event, *covers_)) print(news_of(std::move(*revision)));
    position_ = again.position;
    if (wants_news_) print(line_of("try", again).set("event", to_string(event)));
  }

  void review() {
    if (!revisions_.review(*covers_))
      warn(
          "the cursor's doubts are not on file, so each that stands is told again, and none that has ended "
          "is taken back");
    // No line may follow, and by the next run the doubts that explain this cursor's sum may have ended.
    told_.save();
  }

  void tell_revisions() {
    for (Revision& each : revisions_.next(*covers_)) print(news_of(std::move(each)));
    flush();
  }

  [[nodiscard]] Json head_of(std::string_view kind, const std::string& id, std::uint64_t sum) const {
    const std::string cursor = to_string(position_) + (sum == 0 ? "" : kSumMark + std::to_string(sum));
    return Json::object().set("kind", kind).set("cursor", cursor).set("id", id);
  }

  [[nodiscard]] Json verdict_of(const Arrived& each) const {
    return Json::object()
        .set("device", each.issuer)
        .set("name", inquiry::issuer_name(*each.entry, *archive_.roster()))
        .set("caution", each.verdict.caution)
        .set("in_doubt", each.verdict.in_doubt)
        .set("judged", each.is_judged);
  }

  [[nodiscard]] Json with_stamp(const Json& head, const Arrived& each) const {
    const Stamp& stamp = each.stamp;
    Json line = with_cargo(head, stamp.data, stamp.urgent);
    line.set("label", stamp.label)
        .set("digest", to_hex(stamp.digest))
        .take_fields(verdict_of(each))
        .take_fields(to_json(stamp.answer))
        .set("may_be_retry", may_be_a_retry(*each.entry, each.id.index));
    return line;
  }

  [[nodiscard]] Json line_of(std::string_view kind, const Arrived& each) const {
    return with_stamp(head_of(kind, to_string(each.id), told_.sum()), each);
  }

  /// A consumer that takes every line for an event finds each field, but no id that it has, and no reading
  /// or alarm to act on again. One that asks for news gets the verdict alone, under the event's id.
  [[nodiscard]] Json news_of(Revision revision) const {
    auto& [kind, event, sum] = revision;
    const std::string id = to_string(event.id);
    if (wants_news_) return head_of(kind, id, sum).take_fields(verdict_of(event)).set("event", id);
    event.stamp.data.reset();
    event.stamp.urgent = false;
    return with_stamp(head_of(kind, fmt::format("{}/{}/{}", id, kind, to_hex(random_word())), sum), event)
        .set("event", id);
  }

  const Arguments& arguments_;
  std::size_t threads_;
  inquiry::Archive archive_;
  std::unique_ptr<inquiry::CoverBook> covers_ = std::make_unique<inquiry::CoverBook>(archive_);
  std::string lines_;
  Start start_;
  bool wants_news_ = arguments_.has("--news");
  Position position_ = start_.position;
  std::optional<FirstTries> tries_{std::in_place, archive_, position_.after, threads_};
  bool is_whole_ = true;
  std::set<std::string> warned_;
  std::uint64_t scars_ = 0;
  bool has_new_sources_ = true;

  archive::FileMark given_roster_;

  Told told_{start_.told.value_or(0), told_files(archive_)};
  Revisions revisions_{archive_, *tries_, told_, {.only_new = !start_.told, .news = wants_news_}};
  std::optional<std::pair<archive::Cursor, Digest>> judged_;
  HostTime judge_at_;  ///< While it is judging, when that began.
  HostTime settled_at_;
  HostTime again_at_;  ///< Though nothing has arrived.
  std::future<Docket> judging_;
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
  if (arguments.has("--follow")) follower.follow();
  return follower.run_to_the_end();
} catch (const archive::UnknownCursor& error) {
  throw BadInput(error.what());
}

}  // namespace

void add_events_command(Commands& commands) {
  commands.push_back(
      {"events",
       "Print each event of an archive once as a line of JSON, in the order of arrival, and any later doubt",
       with_trust(
           {archive_parameter(),
            {"--after", Parameter::optional, "The cursor of the last line that was dealt with, or `end`"},
            {"--follow", Parameter::flag, "Go on as more arrive"},
            {"--news", Parameter::flag,
             "Also print other tries and forks, every doubt that stands, and the cautions on last stamps"},
            jobs_parameter()}),
       run_events});
}

}  // namespace meshtime::cli
