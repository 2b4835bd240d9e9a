// Looks on this disk for an earlier try of a keyed event.
#pragma once

#include <list>

#include "device/log/keys/catch_up.h"
#include "device/log/keys/key_book.h"

namespace meshtime {

/// One that is neither `stored` nor `archived` is signed, and held up by a failing disk.
struct EarlierTry {
  StampId id;
  std::optional<StoredEntry> stored;
  bool archived = false;
};

std::vector<RetryKey> keys_of(const StampRequest& request);
/// One for each of its keys.
std::vector<EventName> names_of(const StampRequest& request);

/// A search holds up all later stamps. So a miss is looked up again only while entries are coming back, and
/// for at most `CatchUp::kLongestWait`, unless the event is no alarm, and the whole log may soon be back or
/// is held up within reach.
class TryFinder {
 public:
  /// With no try, `unsure` says that one may exist all the same.
  using Found = std::function<void(const std::optional<EarlierTry>&, bool unsure)>;
  static constexpr Nanos kRetriesWithin = KeyBook::kRetriesWithin;

  TryFinder(Context& context, LogStore& store, KeyBook& keys, Restorer& restorer, const CatchUp& catch_up)
      : context_(context), store_(store), keys_(keys), restorer_(restorer), catch_up_(catch_up) {}

  /// Once the store is open.
  void open();
  /// The running disk has lost rows.
  void note_loss();
  /// `found` is called once, and later.
  void find(const StampRequest& request, Found found);
  /// An alarm may not overtake a much earlier request, so the searches for those end with their next look.
  void make_way() { cut_off_ = context_.now - kInDoubtAfter; }
  /// Nothing suggests that the device has made a stamp which it cannot find.
  [[nodiscard]] bool knows_all() const;

  /// Why entries that are in reach cannot be fetched back; empty if there are none, or they can.
  [[nodiscard]] std::string_view obstacle() const;

  /// Whether a try of this request may be among the entries that holders in reach have yet to return.
  [[nodiscard]] bool may_yet_find(const StampRequest& request) const;

  void run();
  [[nodiscard]] Deadline next_timer() const { return look_at_; }

 private:
  struct Search {
    StampRequest request;
    Found found;
    Uptime began;
    Uptime give_up_at;
    Uptime looked_at;
    Nanos stall = 0;  ///< The longest that the disk has held up a look. Nothing could be logged meanwhile.
    bool settled = false;    ///< Nothing was coming back when this look began.
    bool rechecked = false;  ///< It has met damage, and had that looked into.
    bool has_key = false;    ///< Of an erased entry that may be in no archive, or another event's.
  };

  [[nodiscard]] bool is_settled() const;
  [[nodiscard]] bool may_have_missed() const;
  /// A holder has erased entries that this disk lacks, which is news.
  [[nodiscard]] bool has_just_missed_some() const;
  /// The row outlasts restarts, until the device has run for `kRetriesWithin` since the loss. It also lists
  /// `heeded_`, as holders say the same after each start.
  void keep_forgetful_row();
  void look(Search search);
  void on_rows(Search search, const std::vector<KeyRange>& reads, const DiskResult& result);
  /// A row of version 0.4 does not show the label, so only its record can tell that it is this event's.
  void load(Search search, const StampId& id, bool is_exact);
  void on_miss(Search search, bool met_damage);

  Context& context_;
  LogStore& store_;
  KeyBook& keys_;
  Restorer& restorer_;
  const CatchUp& catch_up_;
  std::list<Search> waiting_;
  Deadline look_at_;
  Uptime cut_off_;
  bool opened_ = false;
  bool loss_noted_ = false;                     ///< That with which this start began.
  bool has_heeded_ = false;                     ///< In this start. A liar could make up ends for ever.
  std::vector<std::pair<BootId, Seq>> heeded_;  ///< See `Restorer::erased_ends`. The latest are last.
  Bytes row_{0};
  Uptime forgetful_until_;
};

}  // namespace meshtime
