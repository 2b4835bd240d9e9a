#include "device/log/store/log_store.h"

#include <algorithm>

#include "device/log/store/first_receipts.h"
#include "device/log/store/retry_keys.h"

namespace meshtime {
namespace {

constexpr std::size_t kMaxRecentLogs = 32;
constexpr std::size_t kMaxRecentTags = 24;
/// A page of the store.
constexpr std::uint64_t kTwinsApart = 4096;
constexpr std::size_t kRowsPerPlace = 8;
constexpr std::size_t kMaxHeadsPerEntry = 4;
/// A row of the index that lists more ranges than this is saved that many times more seldom.
constexpr std::size_t kRangesPerSave = 256;

std::vector<Row> receipt_rows(const std::vector<Receipt>& receipts) {
  std::vector<Row> rows;
  rows.reserve(receipts.size());
  for (const Receipt& receipt : receipts) rows.push_back({receipt_key(receipt), encode_receipt(receipt)});
  return rows;
}

std::uint64_t size_of(const std::vector<Row>& rows) {
  std::uint64_t bytes = 0;
  for (const Row& row : rows) bytes += stored_size(row.key.size(), row.value.size());
  return bytes;
}

/// Makes room for another copy, at the cost of the first on a neighbour, or else of the first of all. What
/// that one held is owed again, except by a vehicle.
Copy& add_copy(LogState& state, const Copy& like, bool vehicle) {
  if (const Copy* known = find_copy(state.copies, like))
    return state.copies[static_cast<std::size_t>(known - state.copies.data())];
  if (state.copies.size() >= kMaxCopies) {
    auto going = std::ranges::find(state.copies, Copy::Kind::near, &Copy::kind);
    if (going == state.copies.end()) going = state.copies.begin();
    if (!vehicle && going->kind == Copy::Kind::near) state.copied = state.copied - going->held;
    if (!vehicle && going->kind == Copy::Kind::far) state.far = state.far - going->held;
    state.copies.erase(going);
  }
  return state.copies.emplace_back(like.with({}));
}

void erase_from(LogState& state, const RangeSet& places, std::uint64_t bytes) {
  for (const auto set : {&LogState::stored, &LogState::lost, &LogState::unread, &LogState::released,
                         &LogState::entrusted, &LogState::urgent})
    state.*set = state.*set - places;
  state.thin.replace(places, {});
  state.erased = state.erased | places;
  state.bytes -= std::min(bytes, state.bytes);
}

/// An archive that has an entry without its receipts is owed it again.
void forget_archived(LogState& state, const RangeSet& places) {
  state.rewitnessed = state.rewitnessed | places;
  state.thin.replace(places, {});
  for (Copy& copy : state.copies) {
    if (copy.kind >= Copy::Kind::archive) copy.held = copy.held - places;
  }
  std::erase_if(state.copies, [](const Copy& copy) { return copy.held.empty(); });
}

void note_shown(LogState& state, const std::vector<DeviceId>& holders, RangeSet::Range place) {
  for (Copy& copy : state.copies) {
    if (copy.kind == Copy::Kind::near && net::contains(holders, copy.device)) copy.shown.add(place);
  }
}

/// A far holder has no receipts but those of the neighbours.
void note_shown_afar(LogState& state) {
  std::vector<Copy> shown;
  shown.reserve(state.copies.size());
  for (const Copy& copy : state.copies) shown.push_back(copy.with(copy.shown));
  const RangeSet twice = held_twice(shown, Copy::Kind::near);
  for (Copy& copy : state.copies) {
    if (copy.kind == Copy::Kind::far) copy.shown = copy.shown | (twice & copy.held);
  }
}

/// Adds what the disk has to a log that was written to while that could not be read.
void take_in(LogState& state, const LogState& read) {
  if (read.end > state.end) state.head = read.head;
  state.end = std::max(state.end, read.end);
  state.bytes = std::max(state.bytes, read.bytes);
  state.stored = state.stored | (read.stored - state.erased - state.lost);
  state.spared = state.spared | read.spared;
  if (read.follows.size() > state.follows.size()) state.follows = read.follows;
  state.urgent = state.urgent | (read.urgent & state.stored);
  state.entrusted = state.entrusted | (read.entrusted & state.stored);
  if (state.keys > 0 || read.keys > 0 || read.keys_in_doubt_from) state.keys_in_doubt_from = 0;
}

void add_bytes(LogState& state, std::uint64_t bytes, bool own, const StoreRoom& room) {
  state.bytes += bytes;
  if (!own && room.was_crowded_out()) state.squeezed_in += bytes;
}

bool is_due_to_be_saved(const LogState& state) { return state.unsaved * kRangesPerSave >= ranges_in(state); }

}  // namespace

void LogStore::open() {
  read_index(context_, [this, losses = losses_](DiskIndex index) {
    // What was read before the disk lost rows is no longer true of it.
    if (losses != losses_) return open();
    if (index.whole || (index.readable && pass_over_at_.due(context_.now))) return on_index(std::move(index));
    index_error_ = context_.disk.read_failure().empty() ? "a part of the disk cannot be read"
                                                        : context_.disk.read_failure();
    pass_over_at_ =
        index.readable ? std::min<Deadline>(pass_over_at_, context_.now + kPassOverAfter) : Deadline();
    retry_at_ = context_.now + DiskQueue::kRetryAfter;
  });
}

void LogStore::take_logs(LogIndex& logs) {
  for (const auto& [log, read] : logs) last_order_ = std::max(last_order_, read.order);
  for (auto& [log, read] : logs) {
    // Receipts wait in memory, where a power cut takes them.
    if (is_own_stamps(log)) read.spared = read.spared | (read.stored - read.copied);
    const bool afresh = std::exchange(read.may_be_cut, false) || read.order == 0;
    if (read.order == 0) read.order = ++last_order_;
    for (const BootId earlier : read.follows) followers_.emplace(earlier, log.boot);
    if (const auto [found, added] = logs_.try_emplace(log, read); added) {
      count_in(log, read, true);
      if (afresh) save(log, found->second);
    } else if (log.boot != context_.boot()) {
      update(log, [&older = read](LogState& changed) { take_in(changed, older); });
    }
  }
  // A power cut may have kept one log's new place from the disk, and not another's.
  for (const auto& [earlier, later] : followers_) order_followers(earlier);
}

void LogStore::read_again() {
  reread_at_.clear();
  rereading_ = true;
  read_index(context_, [this, losses = losses_](DiskIndex index) {
    if (losses != losses_) return read_again();
    rereading_ = false;
    if (!index.whole) return void(reread_at_ = context_.now + kPassOverAfter);
    index_error_.clear();
    take_logs(index.logs);
    drop_unqualified();
    events_.on_loaded();
    for (const auto& [log, state] : own_logs()) events_.on_entry(log);
  });
}

void LogStore::on_index(DiskIndex index) {
  take_logs(index.logs);
  index.whole ? index_error_.clear() : void(reread_at_ = context_.now + kPassOverAfter);
  was_empty_ = !index.owner && !index.has_state && logs_.empty();
  checked_to_ = index.checked_to;
  if (index.owner) {
    neighbours_ = index.owner->neighbours;
    strays_ = index.owner->strays;
    capacity_ = index.owner->capacity;
  }
  if (losses_ > 0) note_at_ = context_.now;
  loaded_ = true;
  drop_unqualified();
  events_.on_loaded();
}

std::string_view LogStore::read_trouble() const {
  if (!index_error_.empty()) return index_error_;
  return with_unread_.empty() ? "" : "some entries cannot be read";
}

void LogStore::write_losses() {
  note_at_.clear();
  context_.disk.flush();
  context_.disk.write({owner()}, DiskQueue::OnFailure::drop, [this, losses = losses_](DiskResult& result) {
    if (result.error.empty()) return context_.disk.note_losses(losses);
    owner_saved_ = false;
    note_at_ = context_.now + kPassOverAfter;
  });
}

void LogStore::probe() {
  probe_at_.clear();
  context_.disk.read({keys_under(table_key(Table::owner), 1)}, [this](DiskResult& result) {
    unreadable_ = !result.error.empty() && !result.skipped_rows;
  });
}

void LogStore::run() {
  room_.run();
  if (room_.has_recovered()) {
    for (const auto& [log, state] : logs_) {
      if (state.squeezed_in > 0) update(log, [](LogState& changed) { changed.squeezed_in = 0; });
    }
  }
  const bool is_overdue =
      context_.disk.has_stalled(context_.now) || (!loaded_ && context_.now.ns > DiskQueue::kStalledAfter);
  // After a pause, the disk's answer may only be next in line.
  is_overdue ? hung_at_.no_later_than(context_.now + kSecond) : hung_at_.clear();
  if (const bool dead = unreadable_ || hung_at_.due(context_.now); std::exchange(dead_, dead) != dead)
    events_.on_died_or_revived();
  if (probe_at_.due(context_.now)) probe();
  if (note_at_.due(context_.now)) write_losses();
  if (reread_at_.due(context_.now)) read_again();
  if (!retry_at_.due(context_.now)) return;
  retry_at_.clear();
  if (!loaded_) return open();
  std::erase_if(with_unread_, [&](const LogId& log) { return state(log).unread.empty(); });
  if (with_unread_.empty()) return;
  // By chance, so that one which never mends keeps no other waiting.
  const auto any = [&](std::uint64_t count) {
    return static_cast<std::ptrdiff_t>(context_.random.next() % count);
  };
  const LogId log = *std::next(with_unread_.begin(), any(with_unread_.size()));
  const std::vector<RangeSet::Range>& runs = state(log).unread.ranges();
  const RangeSet::Range run = *std::next(runs.begin(), any(runs.size()));
  const Seq seq = run.first + context_.random.next() % (run.end - run.first);
  load(log, {seq, seq + 1}, Check::signature, [this](Seq, const std::optional<StoredEntry>&) {
    retry_at_ = context_.now + (context_.disk.read_failure().empty() ? 0 : DiskQueue::kRetryAfter);
  });
}

void LogStore::note_room(std::uint64_t free) {
  const std::uint64_t capacity = room_.own_bytes() + room_.copy_bytes() + free;
  if (capacity <= capacity_ + capacity_ / 8) return;
  capacity_ = capacity;
  owner_saved_ = false;
}

bool LogStore::note_losses(const DiskResult& result) {
  if (loaded_ && !result.error.empty()) probe_at_.no_later_than(context_.now + DiskQueue::kRetryAfter);
  if (loaded_ && result.free_bytes >= StoreRoom::kSomeRoom) note_room(*result.free_bytes);
  if (result.losses <= losses_) return false;
  losses_ = result.losses;
  if (!loaded_) return false;
  recent_.clear();
  // Any row of the index may be among those lost.
  for (auto& [log, state] : logs_) ++state.unsaved;
  save_all();
  note_at_ = context_.now;
  if (reread_at_.is_set()) reread_at_ = context_.now;
  return true;
}

void LogStore::set_neighbours(std::vector<DeviceId> neighbours) {
  neighbours.resize(std::min(neighbours.size(), kMaxRememberedNeighbours));
  if (std::exchange(neighbours_, neighbours) != neighbours) owner_saved_ = false;
}

void LogStore::save_owner() {
  if (owner_saved_) return;
  owner_saved_ = context_.disk.write_lazily(owner(), context_.now);
}

void LogStore::save_state(Row row, std::function<void(bool durable)> saved) {
  if (loaded_) save_owner();
  const auto done = [this, row, saved = std::move(saved), turn = ++states_saved_](DiskResult& result) {
    if (result.error.empty() || turn != states_saved_) return saved(result.error.empty());
    // A full disk may still change the rows that it has.
    owner_saved_ = false;
    context_.disk.write_alone({}, {row}, [saved](DiskResult& alone) { saved(alone.error.empty()); });
  };
  context_.disk.write({std::move(row)}, DiskQueue::OnFailure::drop, done);
}

Row LogStore::owner() const {
  return owner_row({context_.self(), context_.roster().authority(), capacity_, neighbours_,
                    context_.roster().entry(context_.self()).value_or(RosterEntry{}).key, strays_});
}

// It keeps pace with the times of the device's own stamps, so those can place a log that comes back.
std::uint64_t LogStore::order_with(const LogState& state, const Entry& entry) {
  if (!is_own_stamps(entry.log)) return ++last_order_;
  std::uint64_t order = state.order;
  for (const Stamp& stamp : entry.stamps) {
    if (stamp.answer.time && stamp.answer.time->ns > 0)
      order = std::max(order, static_cast<std::uint64_t>(stamp.answer.time->ns));
  }
  last_order_ = std::max(last_order_, order);
  return entry.log.boot != context_.boot() && order > 0 ? order : ++last_order_;
}

// Stamps may have no times, but each log names those that it follows.
void LogStore::order_followers(BootId boot) {
  const DeviceId self = context_.self();
  std::vector<LogId> moved{{self, boot}};
  // No log follows a later one, so this ends well within the limit.
  for (std::size_t left = StoreRoom::kMaxLogsPerIssuer; !moved.empty() && left > 0; --left) {
    const LogId earlier = moved.back();
    moved.pop_back();
    const std::uint64_t least = state(earlier).order + 1;
    for (auto link = followers_.lower_bound({earlier.boot, 0});
         link != followers_.end() && link->first == earlier.boot; ++link) {
      const LogId later{self, link->second};
      if (state(later).order >= least) continue;
      update(later, [&](LogState& changed) { changed.order = least; });
      last_order_ = std::max(last_order_, least);
      moved.push_back(later);
    }
  }
}

void LogStore::put(const OpenedEntry& open, const std::vector<Receipt>& receipts, bool fork,
                   DiskQueue::Done done) {
  const PackedEntry& entry = open.parcel;
  const LogId& log = entry.log;
  const bool own = log.device == context_.self();
  const bool came_back = is_own_stamps(log) && log.boot != context_.boot();
  const RangeSet::Range place{entry.seq, entry.seq + 1};
  const auto [found, added] = logs_.try_emplace(log);
  LogState& state = found->second;
  if (!added) count_in(log, state, false);
  Put put{.entry = entry,
          .losses = losses_,
          .had = state.stored.contains(entry.seq),
          .repair = !fork && state.lost.contains(entry.seq)};
  std::vector<Row> rows =
      own && !fork && !context_.is_anothers(open.entry) ? retry_rows(open.entry) : std::vector<Row>();
  state.keys += put.had || put.repair ? 0 : rows.size();
  for (Row& row : receipt_rows(receipts)) rows.push_back(std::move(row));
  rows.push_back(
      {fork ? fork_key(log, entry.seq, entry.hash) : entry_key(log, entry.seq), *entry.packed.bytes});
  add_blobs(put, rows);

  put.bytes = put.repair ? 0 : size_of(rows);
  // The disk did not know of this entry, so the log may have gone on further than its copies do.
  if (came_back && !fork && !put.had && !put.repair && !state.erased.contains(entry.seq))
    rows.push_back({log_key(Table::refilled, log), {1}});
  for (const Head& head : open.entry.follows) {
    if (came_back && followers_.emplace(head.boot, log.boot).second) state.follows.push_back(head.boot);
  }
  state.order = order_with(state, open.entry);
  state.last_put = ++puts_;
  add_bytes(state, put.bytes, own, room_);
  if (!came_back) room_.note_new(log.device, put.bytes);
  // After a crash, only the entries beyond the saved row's end are looked into.
  const bool would_be_missed = open.entry.is_urgent() && place.first < state.end;
  if (place.end >= state.end && !fork) state.head = entry.hash;
  state.end = std::max(state.end, place.end);
  if (!put.had) state.unwritten.add(place);
  if (is_own_stamps(log) && (log.boot != context_.boot() || put.repair)) state.spare(RangeSet(place));
  if (!own && std::ranges::count(receipts, context_.self(), &Receipt::holder) > 0) state.entrusted.add(place);
  // The newest come back first.
  if (open.entry.is_urgent() && !put.repair && (!came_back || state.urgent.count() < kMostRestoredAlarms)) {
    state.urgent.add(place);
    state.alarm_at = context_.now;
  }
  state.stored.add(place);
  state.lost.remove(place);
  state.erased.remove(place);
  count_in(log, state, true);
  repaired_ += put.repair ? 1 : 0;
  ++state.unsaved;
  if (would_be_missed || is_due_to_be_saved(state)) {
    state.unsaved = 0;
    rows.push_back(index_row(log, state));
  }
  save_owner();
  context_.disk.write(std::move(rows), own ? DiskQueue::OnFailure::keep : DiskQueue::OnFailure::drop,
                      [this, put = std::move(put), done = std::move(done)](DiskResult& result) mutable {
                        on_put(std::move(put), result, done);
                      });
  if (!came_back) return;
  for (const Head& head : open.entry.follows) order_followers(head.boot);
  order_followers(log.boot);
}

// One bad page must not cost all the entries that share a blob, as the device's own may have no other copy.
// Rows lie in the order of their writing, and readers take the first sound row under a blob's key.
void LogStore::add_blobs(Put& put, std::vector<Row>& rows) {
  const PackedEntry& entry = put.entry;
  const auto recent = put.repair ? recent_.end() : recent_.find(entry.log);
  const bool same_block = recent != recent_.end() && recent->second.block == entry.seq / kBlockEntries;
  const std::span<HeldBlob> there = same_block ? recent->second.blobs : std::span<HeldBlob>();
  for (const Blob& blob : entry.blobs) {
    const Row row{blob_key(entry.log, entry.seq, blob.tag), *blob.bytes};
    const auto held = std::ranges::find(there, blob.tag, &HeldBlob::tag);
    (held == there.end() ? rows : put.left_out).push_back(row);
    if (held == there.end() || entry.log.device != context_.self() || held->has_twin) continue;
    // Other parts serve only for seconds, so most are gone before they need one.
    const bool lasts = &blob == entry.blobs.data() || context_.time.is_common(row.value);
    held->has_twin = held->followed_by >= (lasts ? 1 : 2) * kTwinsApart;
    if (held->has_twin) rows.push_back({key_after(row.key), row.value});
  }
}

void LogStore::on_put(Put put, DiskResult& result, const DiskQueue::Done& done) {
  const LogId log = put.entry.log;
  const RangeSet::Range place{put.entry.seq, put.entry.seq + 1};
  const bool own = log.device == context_.self();
  if (result.error.empty() && put.losses != losses_ && !put.left_out.empty()) {
    std::vector<Row> blobs = std::exchange(put.left_out, {});
    return context_.disk.write(
        std::move(blobs), own ? DiskQueue::OnFailure::keep : DiskQueue::OnFailure::drop,
        [this, put = std::move(put), done](DiskResult& again) { on_put(put, again, done); });
  }
  if (result.error.empty()) {
    note_written(put);
  } else if (own) {
    // Its block may lose any blob while it waits.
    context_.disk.keep_too(std::exchange(put.left_out, {}));
    held_up_.push_back(std::move(put));
  } else {
    update(log, [&](LogState& changed) {
      changed.bytes -= std::min(put.bytes, changed.bytes);
      if (!put.had) changed.stored.remove(place);
      if (!put.had) changed.unwritten.remove(place);
      if (put.repair) changed.lost.add(place);
    });
  }
  if (done) done(result);
}

bool LogStore::note_held_up_written() {
  if (held_up_.empty() || !context_.disk.blockage().empty()) return false;
  for (const Put& put : std::exchange(held_up_, {})) note_written(put);
  context_.disk.flush();
  return true;
}

void LogStore::note_written(const Put& put) {
  const PackedEntry& entry = put.entry;
  if (const auto found = logs_.find(entry.log); found != logs_.end())
    found->second.unwritten.remove({entry.seq, entry.seq + 1});
  if (entry.log.device == context_.self()) events_.on_entry(entry.log);
  if (put.losses != losses_) return;
  if (recent_.size() >= kMaxRecentLogs && !recent_.contains(entry.log)) recent_.clear();
  Recent& recent = recent_[entry.log];
  if (recent.block != entry.seq / kBlockEntries) recent = {entry.seq / kBlockEntries};
  for (HeldBlob& held : recent.blobs) held.followed_by += entry.packed.bytes->size();
  for (const Blob& blob : entry.blobs) {
    if (const auto held = std::ranges::find(recent.blobs, blob.tag, &HeldBlob::tag);
        held != recent.blobs.end()) {
      std::rotate(held, held + 1, recent.blobs.end());
    } else {
      if (recent.blobs.size() == kMaxRecentTags) recent.blobs.erase(recent.blobs.begin());
      recent.blobs.push_back({blob.tag});
    }
  }
}

void LogStore::load(const LogId& log, RangeSet::Range span, Check check, Loaded then) {
  // Rows that the disk has yet to take are not lost.
  const RangeSet expected = (RangeSet(span) & state(log).stored) - state(log).unwritten;
  const Loaded done = [this, log, check, expected, copied = expected & state(log).copied,
                       then = std::move(then)](Seq seq, std::optional<StoredEntry> stored) {
    if (context_.disk.read_failure().empty()) {
      if (stored && stored->receipts.size() < kWantedReceipts && copied.contains(seq))
        note_receipts_lost(log, seq);
      const RangeSet read = expected & RangeSet(0, seq + 1);
      if (with_unread_.contains(log) && logs_.contains(log)) logs_[log].unread = logs_[log].unread - read;
      note_read(log, stored ? read - RangeSet(seq, seq + 1) : read,
                stored && check == Check::signature ? &*stored : nullptr);
    } else if (expected.contains(seq)) {
      note_unread(log, seq);
    }
    then(seq, std::move(stored));
  };
  const auto take = [this, span, check, done](DiskResult& result) {
    if (!result.error.empty() || result.rows.empty()) return done(span.first, std::nullopt);
    std::vector<Row>& rows = result.rows[0];
    if (rows.empty()) return done(span.end, std::nullopt);
    const RowPlace first =
        parse_place(rows[0].key).value_or(RowPlace{.seq = span.first, .kind = RowPlace::Kind::receipt});
    if (first.kind == RowPlace::Kind::receipt) return done(first.seq, std::nullopt);
    std::vector<Receipt> receipts = receipts_in(rows, first.seq);
    load_blobs(std::move(rows[0]), std::move(receipts), first, check, done);
  };
  context_.disk.read({place_range(log, span.first, span.end, kRowsPerPlace)}, take);
}

void LogStore::load_blobs(Row row, std::vector<Receipt> receipts, const RowPlace& place, Check check,
                          Loaded done) {
  const auto head = peek_packed(row.value);
  if (!head || head->seq != place.seq || head->log != place.log) return done(place.seq, std::nullopt);
  auto take = [this, check, head = *head, packed = make_blob(std::move(row.value), context_.scheme()),
               receipts = std::move(receipts), done = std::move(done)](DiskResult& result) mutable {
    auto open = open_entry(packed, blobs_from(head, result.rows), context_.roster(), check);
    if (!open) return done(head.seq, std::nullopt);
    std::erase_if(receipts, [&](const Receipt& receipt) { return receipt.hash != open->parcel.hash; });
    done(head.seq, StoredEntry{std::move(*open), std::move(receipts)});
  };
  context_.disk.read(blob_reads(*head), std::move(take));
}

void LogStore::note_receipts_lost(const LogId& log, Seq seq) {
  // No read sees the receipts in a write that is failing.
  if (!context_.disk.trouble(context_.now).empty()) return;
  update(log, [&](LogState& changed) {
    changed.copied.remove({seq, seq + 1});
    changed.spare({seq, seq + 1});
  });
  events_.on_copy_lost();
}

void LogStore::note_unread(const LogId& log, Seq seq) {
  if (!state(log).stored.contains(seq)) return;
  logs_[log].unread.add({seq, seq + 1});
  with_unread_.insert(log);
  retry_at_.no_later_than(context_.now + DiskQueue::kRetryAfter);
}

void LogStore::note_read(const LogId& log, const RangeSet& absent, const OpenedEntry* whole) {
  const PackedEntry* sound = whole != nullptr ? &whole->parcel : nullptr;
  const LogState& known = state(log);
  // Another entry may have brought back the evidence that this one had lost, but not its retry keys.
  if (whole != nullptr && log.device == context_.self() && known.lost.contains(whole->entry.seq) &&
      !context_.is_anothers(whole->entry))
    context_.disk.write(retry_rows(whole->entry), DiskQueue::OnFailure::keep, {});
  const bool is_head = sound != nullptr && sound->seq + 1 == known.end;
  if (sound != nullptr && !known.erased.contains(sound->seq) &&
      (!known.stored.contains(sound->seq) || (is_head && known.head != sound->hash))) {
    update(log, [&](LogState& changed) {
      changed.stored.add({sound->seq, sound->seq + 1});
      changed.lost.remove({sound->seq, sound->seq + 1});
      if (is_head) changed.head = sound->hash;
    });
  }
  const RangeSet lost = absent & known.stored;
  if (lost.empty()) return;
  update(log, [&](LogState& changed) {
    changed.stored = changed.stored - lost;
    changed.lost = changed.lost | lost;
    changed.fresh_damage_until = context_.now + kGoneAfter;
  });
  forget_blobs(log);
  events_.on_damage(log);
}

void LogStore::keep(const Checkpoint& checkpoint) {
  if (!logs_.contains(checkpoint.log) || checkpoint.size <= state(checkpoint.log).checkpoint) return;
  if (!context_.disk.write_lazily(
          {log_key(Table::checkpoints, checkpoint.log), encode_checkpoint(checkpoint)}, context_.now,
          DiskQueue::kPromptFlush))
    return;
  update(checkpoint.log, [&](LogState& changed) { changed.checkpoint = checkpoint.size; });
}

std::vector<Head> LogStore::take_unlinked_heads() {
  std::vector<Head> heads;
  for (const auto& [log, state] : own_logs()) {
    const bool earlier = log.stream == Stream::stamps && log.boot != context_.boot();
    if (!earlier || state.linked == state.end || state.head == Digest{} || !state.unwritten.empty() ||
        heads.size() == kMaxHeadsPerEntry)
      continue;
    heads.push_back({log.boot, state.end, state.head});
    update(log, [](LogState& changed) { changed.linked = changed.end; });
  }
  return heads;
}

void LogStore::await_receipts(const LogId& log, Seq seq) {
  if (logs_.contains(log)) logs_[log].awaited.add({seq, seq + 1});
}

void LogStore::note_receipts(const LogId& log, Seq seq, const std::vector<Receipt>& receipts,
                             const std::vector<Receipt>& had) {
  const RangeSet::Range place{seq, seq + 1};
  // If the disk has no place for the receipts, the entry stays owed, and its holders will give them again.
  std::vector<DeviceId> saved(had.size());
  std::ranges::transform(had, saved.begin(), &Receipt::holder);
  std::size_t signers = 0;
  std::size_t rows_left = kRowsPerPlace - 1 - (state(log).spared.contains(seq) ? 0 : kWantedReceipts);
  rows_left -= std::min(rows_left, had.size());
  std::uint64_t bytes = 0;
  for (const Receipt& receipt : state(log).stored.contains(seq) ? receipts : std::vector<Receipt>()) {
    const bool adds = adds_to(had, receipt);
    if (adds && rows_left > 0) {
      const std::vector<Row> rows = receipt_rows({receipt});
      if (!context_.disk.write_lazily(rows[0], context_.now, DiskQueue::kPromptFlush)) break;
      bytes += size_of(rows);
    }
    // More than one read takes would hide the first. The last rows are kept for first ones that come back.
    if (!adds || rows_left > 0) saved.push_back(receipt.holder);
    rows_left -= adds && rows_left > 0 ? 1 : 0;
    ++signers;
  }
  const bool vehicle = context_.is_vehicle(context_.self());
  const bool bettered = betters(had, receipts);
  update(log, [&](LogState& changed) {
    changed.awaited.remove(place);
    changed.bytes += bytes;
    room_.note_new(log.device, bytes);
    for (const Receipt& receipt : receipts) add_copy(changed, {receipt.holder}, vehicle).held.add(place);
    if (changed.spared.contains(seq)) note_shown(changed, saved, place);
    if (bytes > 0 && collecting_) changed.uncollected.add(place);
    if (bytes > 0 && bettered) changed.bettered.add(place);
    if (bytes > 0 && (bettered || had.size() < kWantedReceipts)) forget_archived(changed, RangeSet(place));
    if (signers < kWantedReceipts) return;
    changed.copied.add(place);
    changed.released.remove(place);
  });
  events_.on_entry(log);
}

void LogStore::note_sending(const LogId& log, Seq seq) {
  if (!logs_.contains(log)) return;
  logs_[log].rewitnessed.remove({seq, seq + 1});
  logs_[log].bettered.remove({seq, seq + 1});
}

void LogStore::note_copy(const LogId& log, Copy copy) {
  const Copy* known = find_copy(state(log).copies, copy);
  copy.held = copy.held & RangeSet(0, state(log).end);
  if (copy.kind >= Copy::Kind::archive) copy.held = copy.held - (state(log).bettered & state(log).stored);
  if (known == nullptr && copy.held.empty()) return;
  if (known != nullptr && known->held == copy.held && known->way == copy.way &&
      known->short_by == copy.short_by) {
    Copy& same = add_copy(logs_[log], copy, false);
    same.said = copy.said;
    same.edition = copy.edition;
    return;
  }
  const RangeSet gone = known == nullptr ? RangeSet() : known->held - copy.held;
  const bool vehicle = context_.is_vehicle(context_.self());
  update(log, [&](LogState& changed) {
    Copy& kept = add_copy(changed, copy, vehicle);
    copy.shown = kept.shown & copy.held;
    copy.assured = kept.assured & copy.held;
    kept = copy;
    std::erase_if(changed.copies, [](const Copy& one) { return one.held.empty(); });
    const RangeSet twice = held_twice(changed.copies, Copy::Kind::near);
    if (copy.kind == Copy::Kind::near)
      changed.copied = vehicle ? changed.copied - (gone - twice) : changed.copied & twice;
    if (copy.kind <= Copy::Kind::far && log.stream == Stream::stamps)
      changed.far = changed.far - (gone - assured_once(changed.copies));
    // `Sender` holds alarms a little longer, as both gateways may be behind one cut.
    if (!context_.has_many_gateways())
      changed.urgent = changed.urgent - held_twice(changed.copies, Copy::Kind::archive);
  });
  if (!gone.empty()) events_.on_copy_lost();
  if (copy.kind == Copy::Kind::near && !state(log).unshown_at(copy.device).empty()) events_.on_copy_found();
}

void LogStore::date_copies(const LogId& log, const std::function<Uptime(const Copy&)>& date) {
  if (!logs_.contains(log)) return;
  for (Copy& copy : logs_[log].copies) copy.said = date(copy);
}

void LogStore::drop_unqualified() {
  const auto qualifies = [&](const Copy& copy) {
    const std::optional<RosterEntry> entry = context_.roster().entry(copy.device);
    // A roster that does not list it yet is an old one.
    return !entry || (!entry->revoked && (copy.kind != Copy::Kind::archive || entry->gateway) &&
                      (copy.kind != Copy::Kind::collector ||
                       (entry->collector && (copy.way.empty() || context_.is_gateway(copy.way[0])))));
  };
  for (const auto& [log, state] : logs_) {
    for (std::size_t left = state.copies.size(); left > 0; --left) {
      const Copy& copy = state.copies[left - 1];
      if (qualifies(copy)) continue;
      if (copy.kind >= Copy::Kind::archive) note_withdrawn(log, copy.held);
      note_copy(log, copy.with({}));
    }
  }
}

void LogStore::note_released(const LogId& log, const RangeSet& places) {
  if (!places.empty()) update(log, [&](LogState& changed) { changed.released = changed.released | places; });
}

void LogStore::note_thin(const LogId& log, const RangeSet& places, const Thinness& thin) {
  if (state(log).thin.within(places) != thin.within(places))
    update(log, [&](LogState& changed) { changed.thin.replace(places, thin); });
}

void LogStore::forget_thin_copies() {
  for (const auto& [log, state] : logs_) {
    if (log.device != context_.self() && !state.thin.any().empty())
      update(log, [](LogState& changed) { changed.thin = {}; });
  }
}

void LogStore::note_withdrawn(const LogId& log, const RangeSet& places) {
  const RangeSet collected = places & state(log).collected;
  if (!collected.empty())
    update(log, [&](LogState& changed) { changed.withdrawn = changed.withdrawn | collected; });
}

void LogStore::doubt_copies(const LogId& log, const RangeSet& places) {
  update(log, [&](LogState& changed) {
    changed.copied = changed.copied - places;
    changed.far = changed.far - places;
    for (Copy& copy : changed.copies) {
      if (copy.kind <= Copy::Kind::far) copy = copy.with(copy.held - places);
    }
    std::erase_if(changed.copies, [](const Copy& copy) { return copy.held.empty(); });
  });
  events_.on_copy_lost();
}

void LogStore::forget_holders(const LogId& log, const RangeSet& places,
                              const std::function<bool(DeviceId)>& is_left) {
  const auto has_some = [&](const Copy& copy) {
    return copy.kind == Copy::Kind::near && is_left(copy.device) && !(copy.held & places).empty();
  };
  if (std::ranges::none_of(state(log).copies, has_some)) return;
  update(log, [&](LogState& changed) {
    for (Copy& copy : changed.copies) {
      if (!has_some(copy)) continue;
      changed.far = changed.far - (copy.held & places);
      copy = copy.with(copy.held - places);
      copy.shown = copy.shown & copy.held;
    }
    std::erase_if(changed.copies, [](const Copy& copy) { return copy.held.empty(); });
  });
}

void LogStore::owe_archives(const LogId& log, const RangeSet& places) {
  update(log, [&](LogState& changed) {
    changed.bettered = changed.bettered | places;
    forget_archived(changed, places);
  });
}

void LogStore::note_far(const LogId& log, const RangeSet& places) {
  if (!(places - state(log).far).empty())
    update(log, [&](LogState& changed) { changed.far = changed.far | places; });
}

void LogStore::note_assured(const LogId& log, DeviceId holder, const RangeSet& places) {
  if (state(log).copy_at(holder, Copy::Kind::near) == nullptr) return;
  LogState& known = logs_[log];
  Copy& copy = add_copy(known, {holder}, true);
  copy.assured = places & copy.held;
  const RangeSet far = (known.far - copy.held) | assured_once(known.copies);
  if (far != known.far) update(log, [&](LogState& changed) { changed.far = far; });
}

void LogStore::end_urgency(const LogId& log, const RangeSet& places) {
  if (!places.empty()) update(log, [&](LogState& changed) { changed.urgent = changed.urgent - places; });
}

void LogStore::note_past_ration(const LogId& log, Seq seq) {
  update(log, [&](LogState& changed) { changed.past_ration.add({seq, seq + 1}); });
}

void LogStore::relieve(const LogId& log, Seq end, bool rest_is_owed) {
  if (!logs_.contains(log)) return;
  LogState& state = logs_[log];
  RangeSet clear(0, end);
  // Of more than two gateways, the two that have an alarm may be behind a cut.
  constexpr Seq kRecentEntries = 1024;
  if (context_.has_many_gateways() && context_.now - state.alarm_at < kGoneAfter)
    clear = clear - (state.urgent - RangeSet(0, end - std::min(end, kRecentEntries)));
  state.entrusted = (rest_is_owed ? state.stored : state.entrusted) - clear;
  if (!rest_is_owed) return;
  ++state.unsaved;
  save(log, state);
}

void LogStore::entrust(const LogId& log, const RangeSet& places) {
  const RangeSet more = places - state(log).entrusted;
  if (more.empty()) return;
  update(log, [&](LogState& changed) {
    changed.entrusted = changed.entrusted | more;
    forget_archived(changed, more);
  });
}

void LogStore::disown(const LogId& log, Seq seq) {
  update(log, [&](LogState& changed) { changed.entrusted.remove({seq, seq + 1}); });
}

void LogStore::note_oversize(const LogId& log, Seq seq) {
  if (logs_.contains(log)) logs_[log].oversize.add({seq, seq + 1});
}

void LogStore::note_collected(const Acknowledgement& acknowledgement, const RangeSet& places) {
  update(acknowledgement.log, [&](LogState& changed) {
    changed.spare(places & changed.unflushed);
    note_shown_afar(changed);
    changed.collected = changed.collected | (places & RangeSet(0, changed.end));
    changed.erased = changed.erased | (changed.collected - changed.stored);
    changed.lost = changed.lost - places;
    changed.withdrawn = changed.withdrawn - places;
    if (acknowledgement.log.device != context_.self()) return;
    // A holder frees only what a notice's last entry links to, and may lack that of a later one.
    const RangeSet held =
        held_once(changed.copies, Copy::Kind::near) | held_once(changed.copies, Copy::Kind::far);
    std::erase_if(changed.notices, [&](const Acknowledgement& old) {
      return acknowledgement.first <= old.first && old.end <= acknowledgement.end &&
             (old.end == acknowledgement.end || !held.contains(old.end - 1));
    });
    if (changed.notices.size() == kMaxNotices) changed.notices.erase(changed.notices.begin());
    changed.notices.push_back(acknowledgement);
  });
}

Row LogStore::row_without(const LogId& log, const RangeSet& places, std::uint64_t bytes) const {
  LogState after = state(log);
  erase_from(after, places, bytes);
  // An erase goes ahead of entries that are held up, which a power cut would then leave nowhere.
  after.stored = after.stored - after.unwritten;
  if (after.unwritten.end() == after.end) {
    after.end = std::max({after.stored.end(), after.lost.end(), after.erased.end()});
    after.head = {};
  }
  return index_row(log, after);
}

void LogStore::note_erased(const LogId& log, const RangeSet& places, std::uint64_t bytes) {
  update(log, [&](LogState& changed) { erase_from(changed, places, bytes); });
  if (!places.empty()) events_.on_erased(log);
}

void LogStore::note_keys(const LogId& log, std::uint64_t keys, std::uint64_t bytes) {
  if (state(log).keys == keys && !state(log).keys_in_doubt_from) return;
  update(log, [&](LogState& changed) {
    changed.keys = keys;
    changed.keys_in_doubt_from.reset();
    changed.bytes -= std::min(bytes, changed.bytes);
  });
}

const LogState& LogStore::state(const LogId& log) const {
  static const LogState none;
  const auto found = logs_.find(log);
  return found == logs_.end() ? none : found->second;
}

void LogStore::update(const LogId& log, const std::function<void(LogState&)>& change) {
  const auto found = logs_.find(log);
  if (found == logs_.end()) return;
  LogState& state = found->second;
  count_in(log, state, false);
  change(state);
  if (!state.past_ration.empty()) state.past_ration = state.past_ration & state.urgent;
  count_in(log, state, true);
  ++state.unsaved;
  if (is_due_to_be_saved(state)) save(log, state);
}

void LogStore::save(const LogId& log, LogState& state) {
  if (context_.disk.write_lazily(index_row(log, state), context_.now)) state.unsaved = 0;
}

void LogStore::save_all() {
  for (auto& [log, state] : logs_) {
    if (state.unsaved > 0) save(log, state);
  }
}

void LogStore::begin_collection() {
  collecting_ = true;
  for (auto& [log, state] : logs_) state.uncollected = state.unflushed = {};
  save_all();
  context_.disk.flush();
  context_.disk.write({}, DiskQueue::OnFailure::drop, [this](DiskResult&) {
    for (const Row& row : context_.disk.lazy_rows(keys_under(table_key(Table::entries), 1))) {
      const std::optional<RowPlace> place = parse_place(row.key);
      if (place && logs_.contains(place->log)) logs_[place->log].unflushed.add({place->seq, place->seq + 1});
    }
  });
}

std::vector<Bytes> LogStore::forget(const LogId& log) {
  if (logs_.contains(log)) count_in(log, state(log), false);
  logs_.erase(log);
  forget_blobs(log);
  return {log_key(Table::index, log), log_key(Table::checkpoints, log)};
}

}  // namespace meshtime
