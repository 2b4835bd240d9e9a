#include "device/log/keys/try_finder.h"

#include "device/log/store/retry_keys.h"

namespace meshtime {
namespace {

constexpr Nanos kPollEvery = kSecond / 20;
constexpr Nanos kLookAgainAfter = 2 * kSecond;
constexpr Nanos kLongestLull = CatchUp::kLongestWait / 2;

}  // namespace

std::vector<RetryKey> keys_of(const StampRequest& request) {
  if (!request.retry_key) return {};
  if (!request.second_key || request.second_key == request.retry_key) return {*request.retry_key};
  return {*request.retry_key, *request.second_key};
}

std::vector<EventName> names_of(const StampRequest& request) {
  std::vector<EventName> names;
  for (const RetryKey& key : keys_of(request))
    names.push_back(event_name(key, request.digest, request.label));
  return names;
}

bool TryFinder::is_settled() const {
  return keys_.is_whole() && !store_.is_rereading() && !catch_up_.is_under_way();
}

bool TryFinder::knows_all() const {
  const auto is_whole = [](const auto& log) {
    return log.first.stream != Stream::stamps || (log.second.lost.empty() && log.second.unread.empty());
  };
  return is_settled() && catch_up_.is_complete() && store_.lists_all() &&
         context_.disk.read_failure().empty() && std::ranges::all_of(store_.own_logs(), is_whole);
}

void TryFinder::open() {
  context_.disk.read({keys_under(table_key(Table::forgetful), 1)}, [this](DiskResult& result) {
    opened_ = true;
    const bool is_read = !result.rows.empty() && !result.skipped_rows;
    if (is_read && !result.rows[0].empty()) row_ = result.rows[0][0].value;
    Reader in(row_);
    const bool was_forgetful = in.byte() != 0;
    for (heeded_.clear(); in.ok() && !in.rest().empty();) {
      const auto boot = in.word<BootId>();
      heeded_.emplace_back(boot, in.varint());
    }
    if (!is_read || was_forgetful || !in.ok()) note_loss();
  });
}

void TryFinder::note_loss() { forgetful_until_ = context_.now + kRetriesWithin; }

bool TryFinder::has_just_missed_some() const {
  return !has_heeded_ && std::ranges::any_of(restorer_.erased_ends(), [&](const Place& end) {
    return !net::contains(heeded_, std::pair(end.log.boot, end.seq));
  });
}

void TryFinder::keep_forgetful_row() {
  if (!opened_) return;
  forgetful_until_ = std::max(forgetful_until_, keys_.forgetful_until());
  if (catch_up_.has_forgotten() && !std::exchange(loss_noted_, true)) note_loss();
  if (has_just_missed_some()) {
    has_heeded_ = true;
    note_loss();
  }
  for (const Place& end : restorer_.erased_ends()) {
    if (net::contains(heeded_, std::pair(end.log.boot, end.seq))) continue;
    if (heeded_.size() >= 2 * Restorer::kMaxErasedEnds) heeded_.erase(heeded_.begin());
    heeded_.emplace_back(end.log.boot, end.seq);
  }
  Writer out;
  out.byte(context_.now < forgetful_until_ ? 1 : 0);
  for (const auto& [boot, end] : heeded_) {
    out.word(boot);
    out.varint(end);
  }
  Bytes row = out.take();
  if (row != row_ && context_.disk.write_lazily({table_key(Table::forgetful), row}, context_.now))
    row_ = std::move(row);
}

bool TryFinder::may_have_missed() const {
  if (!opened_ || context_.now < std::max(forgetful_until_, keys_.forgetful_until()) ||
      (catch_up_.has_forgotten() && !loss_noted_) || has_just_missed_some() || !keys_.is_whole() ||
      store_.is_rereading() || !store_.lists_all() || !context_.disk.read_failure().empty())
    return true;
  if (catch_up_.is_first_start() && catch_up_.has_asked_any()) return false;
  // No disk can tell by itself that it is old, and a vehicle never meets all its holders again.
  return context_.is_vehicle(context_.self()) ? context_.now < Uptime{kRetriesWithin}
                                              : catch_up_.is_under_way() || !catch_up_.is_complete();
}

std::string_view TryFinder::obstacle() const {
  return catch_up_.is_held_up() ? context_.disk.failure(context_.now) : std::string_view();
}

// A request that was captured in this start was not made in an earlier one.
bool TryFinder::may_yet_find(const StampRequest& request) const {
  const bool is_new = request.boot == context_.boot() && !request.at_call && !request.recalled;
  return !is_new && context_.now < Uptime{kRetriesWithin} &&
         (restorer_.has_some_in_reach() || catch_up_.misses_a_holder());
}

void TryFinder::find(const StampRequest& request, Found found) {
  look({request, std::move(found), context_.now, context_.now + CatchUp::kLongestWait});
}

void TryFinder::look(Search search) {
  search.looked_at = context_.now;
  search.settled = is_settled();
  std::vector<KeyRange> reads;
  for (const auto& names : {names_of(search.request), keys_of(search.request)}) {
    for (const EventName& name : names) reads.push_back(keys_under(retry_row_key(name), 1));
  }
  context_.disk.read(reads, [this, reads, search = std::move(search)](DiskResult& result) mutable {
    on_rows(std::move(search), reads, result);
  });
}

void TryFinder::on_rows(Search search, const std::vector<KeyRange>& reads, const DiskResult& result) {
  for (const KeyRange& read : reads) {
    const Row* blocked = context_.disk.blocked_row(read.from);
    if (const auto id = blocked == nullptr ? std::nullopt : decode_retry(blocked->value))
      return search.found(EarlierTry{*id}, false);
  }
  search.settled = search.settled && !result.rows.empty();
  bool damaged = result.skipped_rows;
  for (std::size_t i = 0; i < result.rows.size(); ++i) {
    if (result.rows[i].empty()) continue;
    const bool is_exact = i < reads.size() / 2;
    if (const auto id = decode_retry(result.rows[i][0].value)) return load(std::move(search), *id, is_exact);
    damaged = damaged || is_exact;
  }
  if (damaged && !search.rechecked && keys_.is_whole()) keys_.check();
  on_miss(std::move(search), damaged);
}

void TryFinder::load(Search search, const StampId& id, bool is_exact) {
  store_.load(
      id.log, {id.seq, id.seq + 1}, Check::signature,
      [this, id, is_exact, search = std::move(search)](Seq, std::optional<StoredEntry> stored) mutable {
        const LogState& state = store_.state(id.log);
        const bool erased = state.erased.contains(id.seq);
        const bool is_kept = (state.archived() | (state.collected - state.withdrawn)).contains(id.seq);
        if (!stored && erased && is_kept && is_exact)
          return search.found(EarlierTry{.id = id, .archived = true}, false);
        search.has_key = search.has_key || (!stored && erased);
        if (!stored || id.index >= stored->entry.stamps.size()) return on_miss(search, !erased);
        const Stamp& stamp = stored->entry.stamps[id.index];
        if (stamp.digest != search.request.digest || stamp.label != search.request.label ||
            context_.is_anothers(stored->entry))
          return on_miss(search, false);
        search.found(EarlierTry{id, std::move(stored)}, false);
      });
}

void TryFinder::on_miss(Search search, bool met_damage) {
  const bool may_mend = met_damage && !std::exchange(search.rechecked, true);
  if (const Nanos took = context_.now - search.looked_at;
      !search.request.urgent && took > std::max(search.stall, kLookAgainAfter))
    search.give_up_at = search.give_up_at + (took - std::exchange(search.stall, took));
  const Uptime limit = search.began + search.stall + CatchUp::kLongestForALog;
  const bool is_worth_more = !search.request.urgent &&
                             (catch_up_.may_end_by(limit) || (catch_up_.is_held_up() && obstacle().empty()));
  // A lull between two reasons to wait is no reason to stop.
  if (is_worth_more)
    search.give_up_at = std::max(search.give_up_at, std::min(limit, context_.now + kLongestLull));
  if (context_.now >= search.give_up_at || search.began < cut_off_ ||
      (search.settled && is_settled() && !may_mend))
    return search.found(std::nullopt, met_damage || search.has_key || may_have_missed());
  restorer_.hurry(context_.now + 2 * kLookAgainAfter);
  waiting_.push_back(std::move(search));
  look_at_.no_later_than(context_.now + kPollEvery);
}

void TryFinder::run() {
  keep_forgetful_row();
  if (!look_at_.due(context_.now)) return;
  const bool settled = is_settled();
  for (auto next = waiting_.begin(); next != waiting_.end();) {
    const auto search = next++;
    if (!settled && search->began >= cut_off_ &&
        context_.now < std::min(search->give_up_at, search->looked_at + kLookAgainAfter))
      continue;
    look(std::move(*search));
    waiting_.erase(search);
  }
  look_at_ = waiting_.empty() ? Deadline() : context_.now + kPollEvery;
}

}  // namespace meshtime
