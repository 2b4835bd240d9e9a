#include "inquiry/catalogue/bookmarks.h"

#include "common/base/wide.h"

namespace meshtime::inquiry {
namespace {

constexpr Nanos kSettling = 60 * kSecond;
constexpr Seq kMostUnsettled = 4096;

Bytes key_of(DeviceId device, BootId boot) { return log_key(Table::entries, {device, boot}); }

std::optional<Counter> reading_at(Rows& volume, const LogId& log, Seq seq) {
  const auto entry = volume.entry(log, seq);
  return entry && !entry->stamps.empty() ? std::optional(entry->stamps[0].answer.counter) : std::nullopt;
}

}  // namespace

std::vector<Bookmark> bookmarks_of(const Catalogue* catalogue, Pass pass, const Member& start) {
  std::vector<Bookmark> all;
  if (catalogue == nullptr) return all;
  for (MemoFile::Values& row :
       catalogue->file().run("SELECT stamps, journal, state FROM bookmarks WHERE start = ? AND pass = ? "
                             "ORDER BY generation DESC",
                             {key_of(start.device, start.boot), static_cast<std::int64_t>(pass)}))
    all.push_back({number_of(row[0]), number_of(row[1]), std::move(std::get<Bytes>(row[2]))});
  return all;
}

void keep_bookmark(const Catalogue& catalogue, Pass pass, const Member& start, const Bookmark& bookmark) {
  const Bytes key = key_of(start.device, start.boot);
  const auto number = static_cast<std::int64_t>(pass);
  MemoFile& file = catalogue.file();
  const std::uint64_t last =
      number_of(file.run("SELECT max(generation) FROM bookmarks WHERE start = ? AND pass = ?", {key, number})
                    .at(0)
                    .at(0));
  // One whose number ends in more zero bits lives longer.
  file.run(
      "DELETE FROM bookmarks WHERE start = ? AND pass = ? AND ? - generation >= 2 * (generation & "
      "-generation)",
      {key, number, sql_number(last + 1)});
  file.run("INSERT INTO bookmarks VALUES(?, ?, ?, ?, ?, ?)",
           {key, number, sql_number(last + 1), sql_number(bookmark.stamps), sql_number(bookmark.journal),
            bookmark.state});
}

void drop_bookmarks(const Catalogue& catalogue, const LogId& log, Seq seq) {
  catalogue.file().run(log.stream == Stream::stamps ? "DELETE FROM bookmarks WHERE start = ? AND stamps > ?"
                                                    : "DELETE FROM bookmarks WHERE start = ? AND journal > ?",
                       {key_of(log.device, log.boot), sql_number(seq)});
}

void drop_bookmarks(const Catalogue& catalogue, DeviceId device) {
  catalogue.file().run("DELETE FROM bookmarks WHERE start >= ? AND start < ?",
                       {key_of(device, 0), key_of(device + 1, 0)});
}

Seq place_for_bookmark(const Catalogue* catalogue, Rows& volume, const LogId& log) {
  if (catalogue == nullptr) return 0;
  const std::vector<LogSpan> logs = volume.logs(log.device);
  const auto span = std::ranges::find(logs, log, &LogSpan::log);
  if (span == logs.end()) return 0;
  if (log.stream == Stream::journal) return span->end - 1;
  std::optional<Counter> last;
  for (Seq back = 1; back < span->end; back *= 2) {
    const auto reading = reading_at(volume, log, span->end - back);
    if (back >= kMostUnsettled || (last && reading && Wide{last->ns} - reading->ns >= kSettling))
      return span->end - back;
    last = last ? last : reading;
  }
  return 0;
}

void resume(const Catalogue* catalogue, Pass pass, Rows& volume, const LogId& log, const Resumable& work) {
  const Member start{log.device, log.boot};
  const auto place = log.stream == Stream::stamps ? &Bookmark::stamps : &Bookmark::journal;
  Seq from = 0;
  for (const Bookmark& each : bookmarks_of(catalogue, pass, start)) {
    if (!work.restore(each.state)) continue;
    from = each.*place;
    break;
  }
  if (catalogue != nullptr) catalogue->note_reading(log, from);
  if (const Seq pause = place_for_bookmark(catalogue, volume, log); catalogue != nullptr && pause > from) {
    work.read({log, std::exchange(from, pause), pause});
    Bookmark bookmark{.state = work.save()};
    bookmark.*place = pause;
    if (!bookmark.state.empty()) keep_bookmark(*catalogue, pass, start, bookmark);
  }
  work.read({log, from, kMaxSeq + 1});
}

}  // namespace meshtime::inquiry
