#include "device/log/stamps/journal.h"

#include "device/record/accusation.h"
#include "device/timekeeper/timekeeper.h"

namespace meshtime {
namespace {

constexpr std::size_t kMaxUnsynced = 32;
constexpr std::size_t kDenseTrailsPerWrite = 15;
constexpr Nanos kAccusationEvery = 300 * kSecond;
constexpr Nanos kAccusationsAtOnce = 8;
/// Each head costs an upload. See journal/archive/a-head-after-the-last-stamp.md.
constexpr Nanos kQuietOnMains = 11 * kSecond;
constexpr Nanos kQuietOnBattery = 60 * kSecond;

}  // namespace

void Journal::inherit_trails() {
  context_.disk.read({keys_under(table_key(Table::unsigned_trails), 1)}, [this](DiskResult& result) {
    if (!result.rows.empty() && !result.rows[0].empty() && trails_.inherit(result.rows[0][0].value))
      write_trails();
  });
}

void Journal::take_trails(KeeperOutput& output) {
  if (auto links = std::exchange(output.early_links, std::nullopt)) {
    early_links_ = std::move(*links);
    save_trails(DiskQueue::kIdleFlush);  // A stamp's write takes them along.
  }
  if (!output.trails.empty()) early_links_.clear();
  for (Bytes& body : std::exchange(output.trails, {})) add_trail({NoteKind::trail, std::move(body)});
  for (Bytes& body : std::exchange(output.dense_trails, {})) add_trail({NoteKind::links, std::move(body)});
  if (std::exchange(output.dense_trails_end, false) && trails_.count(NoteKind::links) > 0) write_trails();
}

void Journal::add_trail(Note trail) {
  trails_.add(std::move(trail));
  save_trails();
  write_trails(trails_.count(NoteKind::links) < kDenseTrailsPerWrite ? kTrailsPerWrite : 0);
}

// A lazy row joins the next write, so trails leave it in the same step that puts them in an entry.
void Journal::save_trails(Nanos within) {
  if (!inherited_) return;
  static_cast<void>(context_.disk.write_lazily({table_key(Table::unsigned_trails), trails_.row(early_links_)},
                                               context_.now, within));
}

void Journal::write_trails(std::size_t least) {
  if (trails_.empty() || trails_.count(NoteKind::trail) < least || !writable()) return;
  std::vector<Note> waiting = std::exchange(trails_, {}).notes();
  save_trails();
  // An entry must fit one message.
  std::vector<Note> notes;
  std::size_t bytes = 0;
  for (Note& note : waiting) {
    if (bytes + note.body.size() > kMaxNoteBytes || notes.size() + 1 == kMaxNotes) {
      add(std::exchange(notes, {}), false);
      bytes = 0;
    }
    bytes += note.body.size();
    notes.push_back(std::move(note));
  }
  if (!closed_) notes.push_back(head_note({.size = stamped()}));
  add(std::move(notes), false);
}

void Journal::sign_head(SignedHead::Occasion occasion) {
  write_trails();
  if (closed_) return;
  closed_ = occasion == SignedHead::Occasion::closing;
  // Any local client may ask, and must not wear out the flash.
  const bool is_a_repeat =
      last_asked_ && last_asked_->second == stamped() && context_.now - last_asked_->first < kSecond;
  if ((is_a_repeat && !closed_) || !writable()) return;
  last_asked_ = {context_.now, stamped()};
  const Answer now = context_.head_confirmed ? context_.time.answer(context_.time.counter()) : Answer{};
  add({head_note({occasion, stamped(), now.interval ? now.interval->earliest : MeshTime{},
                  now.true_interval ? now.true_interval->earliest : TrueTime{}})},
      false);
}

bool Journal::follow_last_stamp() {
  const LogState& stamps = store_.state({context_.self(), context_.boot()});
  if (std::exchange(stamped_, stamps.end) != stamps.end)
    quiet_at_ = context_.now + (context_.on_battery() ? kQuietOnBattery : kQuietOnMains);
  if (!quiet_at_.due(context_.now) || !stamps.archived().contains(stamps.end - 1) || closed_ || !writable())
    return false;
  quiet_at_.clear();
  sign_head(SignedHead::Occasion::routine);
  return true;
}

Uptime Journal::Accused::can_pay_at() const { return paid_at - (kAccusationsAtOnce - 1) * kAccusationEvery; }

void Journal::add_accusation(const Accusation& accusation, const Answer& answer) {
  LoggedAccusation logged{accusation, answer.interval};
  if (encode_accusation(logged).size() > kMaxNoteBytes) logged.accusation.statement.clear();
  Note note{NoteKind::accusation, encode_accusation(logged)};
  Accused& accused = accused_[accusation.accused];
  if (accusation.cleared) {
    if (accused.logged_as_flagged || accused.accusation) accused.clearing = std::move(note);
  } else {
    accused.clearing.reset();
    if (!accused.accusation && (!accused.logged_as_flagged || context_.now >= accused.can_pay_at()))
      accused.accusation = std::move(note);
  }
  due_ = context_.now;
  run();
}

bool Journal::run() {
  if (store_.loaded() && !std::exchange(inherited_, true)) inherit_trails();
  if (!due_.due(context_.now)) return false;
  due_.clear();
  const Seq before = writer_.size();
  const auto write = [&](std::optional<Note>& note) {
    if (!note || !writable()) return false;
    write_trails();
    add({*std::exchange(note, std::nullopt)}, true);
    return true;
  };
  for (auto& [device, accused] : accused_) {
    if (write(accused.accusation)) {
      accused.logged_as_flagged = true;
      accused.paid_at = std::max(accused.paid_at, context_.now) + kAccusationEvery;
    }
    if (!accused.accusation && context_.now >= accused.can_pay_at() && write(accused.clearing))
      accused.logged_as_flagged = false;
    const Uptime retry_at = context_.now + DiskQueue::kRetryAfter;
    if (accused.accusation) due_.no_later_than(retry_at);
    if (accused.clearing) due_.no_later_than(std::max(retry_at, accused.can_pay_at()));
  }
  std::erase_if(accused_, [&](const auto& one) {
    return !one.second.logged_as_flagged && !one.second.accusation && context_.now >= one.second.paid_at;
  });
  return writer_.size() > before;
}

bool Journal::writable() const {
  return store_.loaded() && unsynced_ < kMaxUnsynced && context_.disk.failure(context_.now).empty();
}

void Journal::add(std::vector<Note> notes, bool far) {
  ++unsynced_;
  const OpenedEntry open = writer_.seal({.notes = std::move(notes)}, {});
  store_.put(open, {}, false, [this](DiskResult&) { --unsynced_; });
  if (!far) store_.note_far(writer_.log(), {open.entry.seq, open.entry.seq + 1});
}

}  // namespace meshtime
