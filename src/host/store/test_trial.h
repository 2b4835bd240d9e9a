// Runs a workload on a store with a fault at one of its reads, writes or syncs, and sees what comes back.
#pragma once

#include <algorithm>
#include <optional>

#include "common/base/memory_rows.h"
#include "host/store/test_medium.h"

namespace meshtime {

enum class Fault : std::uint8_t {
  power_cut,
  read_fails,
  two_reads_fail,
  reads_fail_for_a_while,
  read_flips_a_bit,
  read_gives_zeros,
  write_fails,
  write_stops_halfway,
  write_flips_a_bit,
  sync_fails,
  sync_is_lost,
  write_is_lost,
  write_is_garbled,
};

struct Outcome {
  bool struck = false;    ///< False if the workload has no such call.
  std::size_t lost = 0;   ///< Acknowledged rows that did not come back, at the worst reading.
  std::size_t stale = 0;  ///< Rows that came back as they once were, erased ones included.
  std::size_t wrong = 0;  ///< Rows that were never written.
  bool stuck = false;     ///< A request kept failing after the fault had passed.
  bool told = false;      ///< The store reported damage.
};

/// Stamps, a saved state that is written over, a long value, and erases.
inline std::vector<DiskRequest> trial_workload() {
  const auto record = [](int number, std::size_t bytes) {
    const auto byte = static_cast<std::uint8_t>(number);
    return Row{{'e', byte}, Bytes(bytes, byte)};
  };
  std::vector<DiskRequest> requests;
  for (int i = 0; i < 6; ++i) {
    DiskRequest& next = requests.emplace_back();
    next.puts = {record(2 * i, i == 1 ? 6000 : 900), record(2 * i + 1, 700), {{'k'}, record(i, 80).value}};
    if (i == 4) next.erases = {record(1, 0).key, record(2, 0).key};
  }
  return requests;
}

template <class AnyStore>
class Trial {
 public:
  /// `start` is a folder of files to begin from, or empty, and `history` what they have held, the latest
  /// last.
  Trial(const std::filesystem::path& start, std::vector<MemoryRows> history, Fault fault, int at)
      : fault_(fault), countdown_(at), random_(static_cast<std::uint64_t>(at)), history_(std::move(history)) {
    if (!start.empty()) std::filesystem::copy(start, folder_.path);
    medium_.emplace(folder_.path);
  }

  Outcome run() {
    const DiskHook hook([this](const DiskCall& call) { return intercept(call); });
    std::optional<AnyStore> store;
    for (int step = 0; const DiskRequest& request : trial_workload()) {
      if (step % 3 == 0) store.emplace(folder_.path, report());
      if (step++ == 3) judge(*store);
      history_.push_back(history_.back());
      apply_request(history_.back(), request);
      in_doubt_ = true;
      ask(*store, request);
      in_doubt_ = false;
      store->tidy();
      judge(*store);
      if (fault_ == Fault::power_cut && outcome_.struck) return outcome_;
    }
    countdown_ = -1;
    cut_power();
    return outcome_;
  }

 private:
  auto report() {
    return [this](const std::string& /*damage*/) { outcome_.told = true; };
  }

  /// A device asks again after an error.
  DiskResult ask(AnyStore& store, const DiskRequest& request) {
    for (int tries = 0;; ++tries) {
      DiskResult result = store.apply({&request, 1}).at(0);
      if (result.error.empty()) return result;
      outcome_.stuck = outcome_.stuck || tries == 50;
      if (outcome_.stuck) return {.rows = {{}}};
    }
  }

  void judge(AnyStore& store) {
    MemoryRows found;
    for (DiskResult result = ask(store, {.reads = {{{}, {0xFF}, 100'000}}}); Row & row : result.rows.at(0))
      found[memory_key(row.key)] = std::move(row.value);
    const MemoryRows& owed = history_.at(history_.size() - (in_doubt_ ? 2 : 1));
    if (found == history_.back()) return;
    const auto holds = [](const MemoryRows& rows, const auto& row) {
      return rows.contains(row.first) && rows.at(row.first) == row.second;
    };
    std::size_t lost = 0;
    for (const auto& [key, value] : owed) lost += found.contains(key) ? 0U : 1U;
    outcome_.lost = std::max(outcome_.lost, lost);
    for (const auto& row : found) {
      if (holds(owed, row)) continue;
      const bool once =
          std::ranges::any_of(history_, [&](const MemoryRows& rows) { return holds(rows, row); });
      ++(once ? outcome_.stale : outcome_.wrong);
    }
  }

  void cut_power() {
    const TestFolder image;
    medium_->cut_power(random_, image);
    AnyStore restarted(image.path, report());
    judge(restarted);
    ask(restarted, {.puts = {{{'z'}, {1}}}});
  }

  bool strikes(DiskCall::Kind kind) {
    using enum Fault;
    const bool on_sync = fault_ == sync_fails || fault_ == sync_is_lost;
    const bool on_read = fault_ >= read_fails && fault_ <= read_gives_zeros;
    const auto wanted = on_sync   ? DiskCall::Kind::sync
                        : on_read ? DiskCall::Kind::read
                                  : DiskCall::Kind::write;
    if (fault_ == power_cut ? kind == DiskCall::Kind::read : kind != wanted) return false;
    if (countdown_-- != 0) return outage_-- > 0;
    if (fault_ == two_reads_fail) outage_ = 1;
    if (fault_ == reads_fail_for_a_while) outage_ = 40;
    return outcome_.struck = true;
  }

  ssize_t intercept(DiskCall call) {
    using enum Fault;
    if (!call.file().string().starts_with(folder_.path.string()))
      return call.kind == DiskCall::Kind::sync ? 0 : call.run();
    const bool struck = strikes(call.kind);
    const auto is = [&](Fault fault) { return struck && fault_ == fault; };
    const auto size = std::ssize(call.data);
    const auto flip = [&] {
      call.data[static_cast<std::size_t>(random_.below(size))] ^=
          static_cast<std::uint8_t>(1 << random_.below(8));
    };
    for (int cuts = 0; is(power_cut) && cuts < 3; ++cuts) cut_power();
    if (is(read_fails) || is(two_reads_fail) || is(reads_fail_for_a_while) || is(write_fails))
      return DiskCall::fail(EIO);
    if (is(write_is_lost) || is(sync_is_lost)) return size;
    if (call.kind == DiskCall::Kind::sync) {
      medium_->synced(call, !struck || is(power_cut));
      return is(sync_fails) ? DiskCall::fail(EIO) : 0;
    }
    Bytes copy(call.data.begin(), call.data.end());
    if (call.kind == DiskCall::Kind::write) {
      call.data = copy;
      if (is(write_stops_halfway)) call.data = call.data.first(copy.size() / 2);
      if (is(write_flips_a_bit)) flip();
      if (is(write_is_garbled)) std::ranges::fill(copy, 0xA5);
      medium_->written(call);
    }
    const ssize_t result = call.run();
    if (is(read_flips_a_bit) && size > 0) flip();
    if (is(read_gives_zeros)) std::ranges::fill(call.data, 0);
    return is(write_stops_halfway) ? DiskCall::fail(ENOSPC) : result;
  }

  Fault fault_;
  int countdown_;
  int outage_ = 0;
  Random random_;
  TestFolder folder_;
  std::optional<Medium> medium_;
  std::vector<MemoryRows> history_;  ///< After each request.
  bool in_doubt_ = false;
  Outcome outcome_;
};

}  // namespace meshtime
