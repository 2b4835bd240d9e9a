#include "device/log/index_reader.h"

#include "device/log/retry_keys.h"

namespace meshtime {
namespace {

constexpr std::size_t kPageRows = 512;

/// Each read that is out keeps it alive.
class IndexReader : public std::enable_shared_from_this<IndexReader> {
 public:
  IndexReader(Context& context, std::function<void(LogIndex)> done)
      : context_(context), done_(std::move(done)) {}

  void start(std::size_t most_logs) {
    const auto take = [this, most_logs](const Row& row) {
      Reader key(ByteView(row.key).subspan(1));
      const LogId log = read_log_id(key);
      auto state = decode_log_state(row.value);
      if (state && key.done() && index_.size() < most_logs) index_[log] = std::move(*state);
    };
    scan(keys_under(table_key(Table::index), 0), take,
         [this] { check_below(keys_under(table_key(Table::entries), 0).to); });
  }

 private:
  using Visit = std::function<void(const Row&)>;

  /// Steps over what cannot be read in ever smaller pages, and gives up at the row itself.
  void scan(KeyRange range, const Visit& visit, const std::function<void()>& then,
            std::size_t page = kPageRows) {
    range.limit = page;
    context_.disk.read({range},
                       [self = shared_from_this(), range, visit, then, page](DiskResult& result) mutable {
                         if (result.rows.empty())
                           return page > 1 ? self->scan(range, visit, then, page / 8) : then();
                         for (const Row& row : result.rows[0]) visit(row);
                         if (result.rows[0].size() < page) return then();
                         range.from = key_after(result.rows[0].back().key);
                         self->scan(range, visit, then, page);
                       });
  }

  /// Looks at the last row of each log in turn.
  void check_below(Bytes bound) {
    context_.disk.read({{table_key(Table::entries), std::move(bound), 1, true}},
                       [this, self = shared_from_this()](DiskResult& result) {
                         if (result.rows.empty() || result.rows[0].empty()) return count_keys();
                         const auto last = parse_place(result.rows[0][0].key);
                         if (!last) return check_below(std::move(result.rows[0][0].key));
                         if (const auto known = index_.find(last->log);
                             known != index_.end() && last->seq < known->second.end)
                           return check_below(log_key(Table::entries, last->log));
                         rebuild(last->log);
                       });
  }

  void rebuild(const LogId& log) {
    LogState& state = index_[log];
    state.bytes = 0;
    state.head = {};
    state.keys_in_doubt = log.device == context_.self() && log.stream == Stream::stamps;
    const auto take = [&state](const Row& row) {
      state.bytes += stored_size(row.key.size(), row.value.size());
      const auto place = parse_place(row.key);
      if (!place) return;
      state.end = std::max(state.end, place->seq + 1);
      if (place->kind == RowPlace::Kind::entry) state.stored.add({place->seq, place->seq + 1});
    };
    scan(keys_under(log_key(Table::entries, log), 0), take, [this, log, take] {
      scan(keys_under(log_key(Table::blobs, log), 0), take,
           [this, log] { check_below(log_key(Table::entries, log)); });
    });
  }

  void count_keys() {
    const auto take = [this](const Row& row) {
      if (const auto id = decode_retry(row.value); id && index_.contains(id->log)) ++keys_[id->log];
    };
    scan(keys_under(table_key(Table::retries), 0), take, [this] {
      for (auto& [log, state] : index_) state.keys_in_doubt = state.keys_in_doubt || keys_[log] < state.keys;
      done_(std::move(index_));
    });
  }

  Context& context_;
  std::function<void(LogIndex)> done_;
  LogIndex index_;
  std::map<LogId, std::uint64_t> keys_;
};

}  // namespace

void read_index(Context& context, std::size_t most_logs, std::function<void(LogIndex)> done) {
  std::make_shared<IndexReader>(context, std::move(done))->start(most_logs);
}

}  // namespace meshtime
