// The logs on this device's disk, its own and its copies, with an index of them in memory.
#pragma once

#include <set>

#include "device/log/store/index_reader.h"
#include "device/log/store/store_room.h"

namespace meshtime {

/// It alone changes the index, and saves each change when convenient.
class LogStore {
 public:
  /// A part of the disk that fails for this long, while the rest can be read, is passed over.
  static constexpr Nanos kPassOverAfter = 30 * kSecond;

  struct Events {
    std::function<void()> on_loaded;
    /// One of the device's own entries is ready to go further.
    std::function<void(const LogId&)> on_entry;
    std::function<void(const LogId&)> on_damage;
    std::function<void(const LogId&)> on_erased;
    /// Another device no longer has entries that it had.
    std::function<void()> on_copy_lost;
    /// A neighbour turns out to have receipts that this disk may lack.
    std::function<void()> on_copy_found;
    std::function<void()> on_died_or_revived;
  };

  struct Logs {
    LogIndex::const_iterator first;
    LogIndex::const_iterator last;

    [[nodiscard]] auto begin() const { return first; }
    [[nodiscard]] auto end() const { return last; }
    [[nodiscard]] bool empty() const { return first == last; }
    [[nodiscard]] std::size_t size() const { return static_cast<std::size_t>(std::distance(first, last)); }
  };

  /// `seq` is the first place in the span that has a row, or the span's end. With no `stored` there, it is
  /// damaged, unless the disk has a `read_failure`.
  using Loaded = std::function<void(Seq seq, std::optional<StoredEntry> stored)>;

  LogStore(Context& context, CopyLimits limits, Events events)
      : context_(context), room_(context, limits), events_(std::move(events)) {}

  /// Reads the index, as often as it takes. No copy may be taken and no stamp logged until `loaded`.
  void open();
  [[nodiscard]] bool loaded() const { return loaded_; }
  /// False while a part of the index is passed over, so that a log may be on the disk and not be listed.
  [[nodiscard]] bool lists_all() const { return loaded_ && index_error_.empty(); }
  [[nodiscard]] bool is_rereading() const { return rereading_; }
  /// Why the index, or some entry, cannot be read; empty if all can.
  [[nodiscard]] std::string_view read_trouble() const;
  /// Nothing at all can be read, so the device vouches for no copy, and can send none.
  [[nodiscard]] bool is_dead() const { return dead_; }
  /// Reads again what could not be read.
  void run();
  [[nodiscard]] Deadline next_timer() const { return std::min({retry_at_, note_at_, reread_at_, probe_at_}); }
  /// Takes every result before the disk's queue does. True if the disk has just lost rows.
  bool note_losses(const DiskResult& result);
  [[nodiscard]] bool has_lost_rows() const { return losses_ > 0; }
  /// Follows every result. True if entries that were held up have just been written.
  bool note_held_up_written();
  /// Writes all that waits, as a collector may be about to read the disk, and may miss any receipt that comes
  /// later.
  void begin_collection();

  /// It had no row at this start, so the device is new or has lost its disk.
  [[nodiscard]] bool was_empty() const { return was_empty_; }
  /// The device remembers its neighbours, so that it can tell who is missing after a power cut.
  [[nodiscard]] const std::vector<DeviceId>& neighbours() const { return neighbours_; }
  void set_neighbours(std::vector<DeviceId> neighbours);
  /// And those that it has heard by a way that the survey lacks, as the way outlasts them.
  [[nodiscard]] const std::vector<DeviceId>& strays() const { return strays_; }
  void set_strays(const std::vector<DeviceId>& strays) {
    if (std::exchange(strays_, strays) != strays) owner_saved_ = false;
  }
  /// Where a long check of the disk had got to when the device last ran.
  [[nodiscard]] const RowPlace& checked_to() const { return checked_to_; }
  /// Writes the timekeeper's row, even if the rows that would share its write do not fit.
  void save_state(Row row, std::function<void(bool durable)> saved);
  /// The largest that the store has had room to be. Absent if the disk has been full for as long as is known.
  [[nodiscard]] std::optional<std::uint64_t> capacity() const {
    return capacity_ > 0 ? std::optional(capacity_) : std::nullopt;
  }

  /// Stores an entry with its receipts and whichever of its blobs the block lacks, all or nothing. The
  /// device's own entries are written again until they stay. A `fork` goes beside the entry already in its
  /// place.
  void put(const OpenedEntry& open, const std::vector<Receipt>& receipts, bool fork, DiskQueue::Done done);
  /// Notes any damage that it meets on the way, and any entry that proves whole after all.
  void load(const LogId& log, RangeSet::Range span, Check check, Loaded then);
  /// Keeps a verified checkpoint, if it is the largest so far of a log that is here.
  void keep(const Checkpoint& checkpoint);
  /// The heads of the device's earlier logs that no later entry has named. They count as named from now on.
  std::vector<Head> take_unlinked_heads();

  // Each of these does nothing for a log that is not here.
  void await_receipts(const LogId& log, Seq seq);
  /// Ends that wait, with the receipts of the neighbours that have the entry now. None replaces one of those
  /// that the disk `had`, which date the entry better.
  void note_receipts(const LogId& log, Seq seq, const std::vector<Receipt>& receipts,
                     const std::vector<Receipt>& had);
  /// The entry is about to be read for an archive, with all its receipts.
  void note_sending(const LogId& log, Seq seq);
  /// Replaces what was known of that device's copy. What it has lost is owed again.
  void note_copy(const LogId& log, Copy copy);
  /// Sets `Copy::said` of each of its copies.
  void date_copies(const LogId& log, const std::function<Uptime(const Copy&)>& date);
  /// Forgets the copies of devices that are revoked, or have lost the role in which they held them.
  void drop_unqualified();
  void note_released(const LogId& log, const RangeSet& places);
  /// A gateway lacks these, which it had. A collector may have put them in that very archive.
  void note_withdrawn(const LogId& log, const RangeSet& places);
  /// These are owed all their copies in the mine again.
  void doubt_copies(const LogId& log, const RangeSet& places);
  /// A vehicle forgets which of the holders that it has left have these. They still count as copied.
  void forget_holders(const LogId& log, const RangeSet& places, const std::function<bool(DeviceId)>& is_left);
  /// These are owed to an archive again, whatever it says that it has.
  void owe_archives(const LogId& log, const RangeSet& places);
  void note_far(const LogId& log, const RangeSet& places);
  /// A holder of this vehicle's has far copies of these, and of no others.
  void note_assured(const LogId& log, DeviceId holder, const RangeSet& places);
  /// No gateway in reach lacks these alarms.
  void end_urgency(const LogId& log, const RangeSet& places);
  void note_past_ration(const LogId& log, Seq seq);
  /// Its issuer says that the places before `end` are clear, and perhaps that no others are. That is saved
  /// with the log's next change.
  void relieve(const LogId& log, Seq end, bool rest_is_owed);
  /// Its issuer asks for its receipt again, so whatever the archives said of it may no longer be true.
  void entrust(const LogId& log, const RangeSet& places);
  /// This device has no receipt of its own for the entry, so no far holder would take that from it.
  void disown(const LogId& log, Seq seq);
  /// An archive has had all the receipts of these places, and says this of them.
  void note_thin(const LogId& log, const RangeSet& places, const Thinness& thin);
  /// A holder has only one receipt, so it cannot tell a thin entry from one that has lost that.
  void forget_thin_copies();
  void note_oversize(const LogId& log, Seq seq);
  /// Takes these places of a collector's verified acknowledgement, and keeps it for the holders of an own
  /// log.
  void note_collected(const Acknowledgement& acknowledgement, const RangeSet& places);
  /// The row of the index that would be true once these places were erased.
  [[nodiscard]] Row row_without(const LogId& log, const RangeSet& places, std::uint64_t bytes) const;
  void note_erased(const LogId& log, const RangeSet& places, std::uint64_t bytes);
  /// The disk has so many rows of a log's retry keys, and is owed no more. Erasing others freed `bytes`.
  void note_keys(const LogId& log, std::uint64_t keys, std::uint64_t bytes = 0);
  /// Drops a log from the index, and returns the keys to erase.
  std::vector<Bytes> forget(const LogId& log);
  /// Some of a log's blobs are gone, so the next entry must bring all of its own.
  void forget_blobs(const LogId& log) { recent_.erase(log); }

  [[nodiscard]] const StoreRoom& room() const { return room_; }
  [[nodiscard]] std::uint64_t repaired() const { return repaired_; }

  [[nodiscard]] const LogIndex& logs() const { return logs_; }
  /// An empty state if the log is not here.
  [[nodiscard]] const LogState& state(const LogId& log) const;
  [[nodiscard]] Logs logs_of(DeviceId device) const {
    return {logs_.lower_bound({device}), logs_.lower_bound({device + 1})};
  }
  [[nodiscard]] Logs own_logs() const { return logs_of(context_.self()); }

 private:
  struct HeldBlob {
    Tag tag{};
    std::uint64_t followed_by = 0;  ///< Bytes of later entries.
    bool has_twin = false;
  };
  /// The blobs that a log's latest block is known to hold.
  struct Recent {
    Seq block = 0;
    std::vector<HeldBlob> blobs;
  };

  /// A write of an entry that is out, or held up.
  struct Put {
    PackedEntry entry;
    std::vector<Row> left_out;  ///< The blobs that its block was taken to hold.
    std::uint32_t losses = 0;
    std::uint64_t bytes = 0;
    bool had = false;
    bool repair = false;
  };

  void on_index(DiskIndex index);
  void take_logs(LogIndex& logs);
  void read_again();
  void probe();
  /// Lets the owner's row share the next write, if it has changed.
  void save_owner();
  void write_losses();
  void note_room(std::uint64_t free);
  void note_receipts_lost(const LogId& log, Seq seq);
  /// The `order` of a log once this entry is put.
  std::uint64_t order_with(const LogState& state, const Entry& entry);
  /// Keeps the logs that have come back, and follow that of this start, in order after it.
  void order_followers(BootId boot);
  /// Adds the rows of an entry's blobs that must be written with it.
  void add_blobs(Put& put, std::vector<Row>& rows);
  void on_put(Put put, DiskResult& result, const DiskQueue::Done& done);
  void note_written(const Put& put);
  void update(const LogId& log, const std::function<void(LogState&)>& change);
  void save(const LogId& log, LogState& state);
  void save_all();
  void count_in(const LogId& log, const LogState& state, bool in) { room_.count(log.device, state, in); }
  [[nodiscard]] bool is_own_stamps(const LogId& log) const {
    return log.device == context_.self() && log.stream == Stream::stamps;
  }
  [[nodiscard]] Row owner() const;
  void note_unread(const LogId& log, Seq seq);
  void note_read(const LogId& log, const RangeSet& absent, const OpenedEntry* whole);
  void load_blobs(Row row, std::vector<Receipt> receipts, const RowPlace& place, Check check, Loaded done);

  Context& context_;
  StoreRoom room_;
  Events events_;
  bool loaded_ = false;
  std::string index_error_;
  Deadline pass_over_at_;
  Deadline retry_at_;
  Deadline reread_at_;  ///< When an index that was passed over in part is tried again.
  bool rereading_ = false;
  Deadline probe_at_;  ///< After any failure, a read shows whether the whole disk is dead.
  Deadline hung_at_;
  bool unreadable_ = false;
  bool dead_ = false;  ///< Unreadable, hung, or never opened.
  Deadline note_at_;   ///< When the disk is next told what follows from its losses.
  std::set<LogId> with_unread_;
  std::uint32_t losses_ = 0;
  bool owner_saved_ = false;
  bool was_empty_ = false;
  std::vector<DeviceId> neighbours_;
  std::vector<DeviceId> strays_;
  std::uint64_t capacity_ = 0;
  RowPlace checked_to_;
  bool collecting_ = false;
  std::vector<Put> held_up_;
  std::uint64_t states_saved_ = 0;
  std::uint64_t last_order_ = 0;
  std::uint64_t puts_ = 0;
  std::set<std::pair<BootId, BootId>> followers_;  ///< Each `LogState::follows`, and the log that has it.
  std::uint64_t repaired_ = 0;
  LogIndex logs_;
  std::map<LogId, Recent> recent_;
};

}  // namespace meshtime
