#include "device/log/store/index_reader.h"

#include <deque>

#include "device/log/store/row_scan.h"

namespace meshtime {
namespace {

constexpr std::size_t kPageRows = 512;
constexpr Seq kLongLog = 8192;

/// Each read that is out keeps it alive.
class IndexReader : public std::enable_shared_from_this<IndexReader> {
 public:
  IndexReader(Context& context, std::function<void(DiskIndex)> done)
      : context_(context), done_(std::move(done)) {}

  void start() {
    read_owner([this](bool read) {
      if (!read) return done_({.whole = false});
      scan(
          table_key(Table::index), table_key(Table::index), [this](const Row& row) { take_state(row); },
          [this] { check_below(keys_under(table_key(Table::entries), 0).to); });
    });
  }

 private:
  using Visit = std::function<void(const Row&)>;

  void read_owner(const std::function<void(bool read)>& then) {
    context_.disk.read({keys_under(table_key(Table::owner), 1), keys_under(table_key(Table::keeper), 1),
                        keys_under(table_key(Table::scrubbed), 1)},
                       [this, self = shared_from_this(), then](DiskResult& result) {
                         const bool read = !result.rows.empty();
                         if (read && !opened_ && !result.rows[0].empty())
                           index_.owner = decode_owner(result.rows[0][0].value);
                         if (read && !opened_) index_.has_state = !result.rows[1].empty();
                         if (read && !result.rows[2].empty())
                           index_.checked_to = parse_place(result.rows[2][0].value).value_or(RowPlace{});
                         opened_ = true;
                         index_.whole = index_.whole && read;
                         then(read || result.skipped_rows);
                       });
  }

  void take_state(const Row& row) {
    Reader key(ByteView(row.key).subspan(1));
    const LogId log = read_log_id(key);
    if (auto state = decode_log_state(row.value); state && key.done()) index_.logs[log] = std::move(*state);
  }

  void scan(const Bytes& prefix, const Bytes& from, const Visit& visit, const std::function<void()>& then) {
    const auto visit_page = [visit](const std::vector<Row>& rows) {
      for (const Row& row : rows) visit(row);
      return true;
    };
    // NOLINTNEXTLINE(clang-analyzer-cplusplus.NewDeleteLeaks): it loses track of what std::function owns.
    scan_rows(context_.disk, {from, keys_under(prefix, 0).to, kPageRows}, visit_page,
              [this, self = shared_from_this(), then](bool whole) {
                index_.whole = index_.whole && whole;
                then();
              });
  }

  /// Looks at the last row of each log in turn.
  void check_below(Bytes bound) {
    context_.disk.read({{table_key(Table::entries), std::move(bound), 1, true}},
                       [this, self = shared_from_this()](DiskResult& result) {
                         index_.whole = index_.whole && !result.rows.empty();
                         if (result.rows.empty() || result.rows[0].empty()) return finish();
                         const auto last = parse_place(result.rows[0][0].key);
                         if (!last) return check_below(std::move(result.rows[0][0].key));
                         if (const auto known = index_.logs.find(last->log); known != index_.logs.end() &&
                                                                             last->seq < known->second.end &&
                                                                             !known->second.may_be_cut)
                           return check_below(log_key(Table::entries, last->log));
                         rebuild(last->log);
                       });
  }

  void rebuild(const LogId& log) {
    LogState& state = index_.logs[log];
    // A long row is not saved with each entry, and to read days of those would hold up the time.
    const Seq from = state.end >= kLongLog && state.order > 0 && !state.may_be_cut ? state.end : 0;
    if (from == 0) state.bytes = 0;
    state.head = {};
    const bool own = log.device == context_.self();
    const Seq unlisted = state.may_be_cut ? 0 : state.end;
    if (own && log.stream == Stream::stamps) state.keys_in_doubt_from = unlisted;
    const auto take = [this, &state, own, unlisted,
                       alarms = std::make_shared<std::deque<Seq>>()](const Row& row) {
      state.bytes += stored_size(row.key.size(), row.value.size());
      const auto place = parse_place(row.key);
      if (!place) return;
      const RangeSet::Range one{place->seq, place->seq + 1};
      state.end = std::max(state.end, one.end);
      if (place->kind == RowPlace::Kind::entry) state.stored.add(one);
      if (one.first < unlisted) return;
      if (place->kind == RowPlace::Kind::receipt) {
        const auto receipt = own ? std::nullopt : decode_receipt(row.value);
        if (receipt && receipt->holder == context_.self() && state.stored.contains(one.first))
          state.entrusted.add(one);
      } else if (place->kind == RowPlace::Kind::entry && is_urgent(row.value)) {
        state.urgent.add(one);
        alarms->push_back(one.first);
        if (alarms->size() <= kMostRestoredAlarms) return;
        state.urgent.remove({alarms->front(), alarms->front() + 1});
        alarms->pop_front();
      }
    };
    scan(log_key(Table::entries, log), from == 0 ? log_key(Table::entries, log) : place_key(log, from), take,
         [this, log, from, take] {
           scan(log_key(Table::blobs, log),
                from == 0 ? log_key(Table::blobs, log) : block_key(log, from + kBlockEntries - 1), take,
                [this, log] { check_below(log_key(Table::entries, log)); });
         });
  }

  void finish() {
    for (auto& [log, state] : index_.logs) {
      // A row of version 1 or 2 does not say who archived an entry, so one that is still here is owed its
      // copies.
      if (state.order == 0) state.collected = state.collected - state.stored;
      state.erased = state.erased - state.stored;
      state.lost = state.lost - state.stored;
      state.end = std::max(state.end, state.erased.end());
    }
    read_owner([this](bool read) {
      index_.readable = read;
      done_(std::move(index_));
    });
  }

  Context& context_;
  std::function<void(DiskIndex)> done_;
  DiskIndex index_;
  bool opened_ = false;
};

}  // namespace

void read_index(Context& context, std::function<void(DiskIndex)> done) {
  std::make_shared<IndexReader>(context, std::move(done))->start();
}

}  // namespace meshtime
