#include "inquiry/intake/live_source.h"

#include <thread>

#include "archive/proof.h"
#include "device/log/requests.h"
#include "device/log/store/log_state.h"
#include "device/record/layout.h"
#include "host/os/folder.h"
#include "inquiry/custody/item_tree.h"

namespace meshtime::inquiry {
namespace {

constexpr Nanos kPatience = 30 * kSecond;
constexpr auto kBusyPause = std::chrono::milliseconds(50);
constexpr int kBusyTries = 600;
/// A stamp waits for its receipts for less than this.
constexpr Nanos kLongestWait = 30 * kSecond;

template <class Wanted>
Wanted expect(ipc::ReplyBody reply) {
  if (auto* wanted = std::get_if<Wanted>(&reply)) return std::move(*wanted);
  const auto* refusal = std::get_if<ipc::Refusal>(&reply);
  throw SourceLost(refusal != nullptr ? "the device refused: " + refusal->reason
                                      : "the device gave the wrong kind of reply");
}

bool has_a_gateway(const Roster& roster) {
  for (DeviceId device = 0; device < roster.size(); ++device) {
    if (const auto entry = roster.entry(device); entry && entry->gateway && !entry->revoked) return true;
  }
  return false;
}

/// What earlier visits freed, that holders still have and the archive does too. They erase only on a present
/// word.
std::vector<Acknowledgement> missed_notices(const std::map<LogId, LogState>& index, const Archive& archive) {
  std::vector<Acknowledgement> missed;
  for (const auto& [log, state] : index) {
    const RangeSet held =
        held_once(state.copies, Copy::Kind::near) | held_once(state.copies, Copy::Kind::far);
    for (const Acknowledgement& notice : state.notices) {
      const RangeSet places(notice.first, notice.end);
      if (notice.log != log || (places & held).empty() || !(places - state.erased).empty()) continue;
      const archive::Places asked{{log, places}};
      if (!archive::includes(archive::proven_among(archive.upkeep(), asked), asked)) continue;
      std::optional<Digest> last;
      bool is_chain = true;
      const auto link = [&](const Entry& entry) {
        is_chain = is_chain && last.value_or(entry.previous) == entry.previous;
        last = entry_hash(encode_payload(entry), archive.roster()->scheme());
      };
      archive.volume(log.device).walk(log, places, {.on_entry = link});
      if (is_chain && last == notice.last) missed.push_back(notice);
    }
  }
  return missed;
}

/// Whether the device could take as much again as it has, once it is rid of what it has `delivered`.
bool has_room(const std::map<LogId, LogState>& index, const archive::Places& held, archive::Places& delivered,
              const std::filesystem::path& folder) {
  const CopyLimits limits;
  std::uint64_t total = 0;
  std::uint64_t going = 0;
  std::map<DeviceId, std::uint64_t> shares;
  for (const auto& [log, state] : index) {
    const RangeSet places = held.contains(log) ? held.at(log) : RangeSet();
    const std::uint64_t sent =
        places.empty() ? 0 : state.bytes / places.count() * (places & delivered[log]).count();
    going += sent;
    total += state.bytes - sent;
    if (2 * (shares[log.device] += state.bytes - sent) > limits.bytes_per_issuer) return false;
  }
  return 2 * total <= limits.bytes && total <= room_in(folder).value_or(DiskRoom{total}).bytes + going;
}

}  // namespace

LiveSource::LiveSource(const std::filesystem::path& folder, const Collector& collector)
    : folder_(folder), connection_(folder), collector_(collector) {
  began_ = expect<ipc::Captured>(call(ipc::Capture{}));
  const auto challenge = expect<ipc::Challenge>(call(ipc::AskChallenge{}));
  device_ = challenge.device;
  proof_ = ed25519().sign(collector.key, ipc::signed_bytes(challenge));
}

bool LiveSource::may_await_receipts(const Entry& entry) const {
  const auto recent = [&](const Stamp& stamp) {
    return stamp.answer.counter > began_.counter - kLongestWait;
  };
  return entry.log == LogId{device_, began_.boot} && std::ranges::any_of(entry.stamps, recent);
}

void LiveSource::scan_if_served(Table table, const std::function<void(const LogId&, const Row&)>& visit) try {
  scan(table_key(table), [&](const Row& row) { visit(archive::log_in(row.key), row); });
} catch (const SourceLost& refusal) {
  if (!is_unserved(refusal)) throw;
}

bool is_unserved(const SourceLost& refusal) {
  return std::string_view(refusal.what()).ends_with("not part of any log");
}

std::vector<LogId> LiveSource::refilled() {
  std::vector<LogId> logs;
  scan_if_served(Table::refilled, [&](const LogId& log, const Row&) { logs.push_back(log); });
  return logs;
}

ipc::ReplyBody LiveSource::call(const ipc::RequestBody& request) {
  try {
    return connection_.call(request, kPatience);
  } catch (const std::runtime_error& error) {
    throw SourceLost(error.what());
  }
}

std::vector<Row> LiveSource::read(const KeyRange& range, std::vector<Bytes>& /*damaged*/) {
  std::vector<Row> rows;
  for (KeyRange rest = range; rest.limit > 0 && rest.from < rest.to; rest.limit = range.limit - rows.size()) {
    auto page = expect<ipc::LogRows>(call(ipc::ReadLogs{collector_.device, proof_, rest}));
    for (Row& row : page.rows) {
      if (row.key < rest.from || row.key >= rest.to || rows.size() == range.limit)
        throw SourceLost("the device sent rows that were not asked for");
      (rest.descending ? rest.to : rest.from) = rest.descending ? row.key : key_after(row.key);
      Writer chain;
      chain.raw(digest_.value_or(Digest{}));
      chain.sized(row.key);
      chain.raw(row.value);
      digest_ = sha256(chain.view());
      rows.push_back(std::move(row));
    }
    if (!page.more || page.rows.empty()) break;
  }
  return rows;
}

Freed LiveSource::free(const std::vector<LogSpan>& spans, const Archive& archive, bool unsent_too) {
  std::map<LogId, LogState> index;
  scan_if_served(Table::index, [&](const LogId& log, const Row& row) {
    if (auto state = decode_log_state(row.value)) index[log] = std::move(*state);
  });
  for (const Acknowledgement& notice : missed_notices(index, archive))
    acknowledge({.log = notice.log,
                 .first = notice.first,
                 .end = notice.end,
                 .collector = collector_.device,
                 .last = notice.last});
  if (!has_a_gateway(*archive.roster())) index.clear();
  archive::Places taken;
  for (const LogSpan& span : spans) taken[span.log].add({span.first, span.end});
  const archive::Places proven = archive::proven_among(archive.upkeep(), taken);
  std::map<LogId, RangeSet> delivered;
  for (const auto& [log, state] : index)
    delivered[log] = (state.archived() - state.urgent) | state.collected | state.erased;
  const bool can_keep = has_room(index, proven, delivered, folder_);
  Freed freed;
  // Holders erase what the last entry of a run links to, so each run is one chain in the archive.
  std::vector<Acknowledgement> runs;
  const auto take = [&](const Entry& entry) {
    if (!index.empty() && !delivered[entry.log].contains(entry.seq) &&
        (!entry.stamps.empty() || undigested_summary_of(entry).always)) {
      const bool would_go = !can_keep && !entry.is_urgent();
      freed.is_short_of_room = freed.is_short_of_room || (would_go && !unsent_too);
      if (!would_go || !unsent_too)
        return void(freed.kept += entry.log.device == device_ ? entry.stamps.size() : 0);
      freed.unsent[{entry.log, entry.seq}] = entry.stamps.size();
    }
    const bool same_log = !runs.empty() && runs.back().log == entry.log;
    if (same_log && runs.back().end > entry.seq) return;
    if (!same_log || runs.back().end != entry.seq || runs.back().last != entry.previous)
      runs.push_back({.log = entry.log, .first = entry.seq, .collector = collector_.device});
    runs.back().end = entry.seq + 1;
    runs.back().last = entry_hash(encode_payload(entry), archive.roster()->scheme());
  };
  for (const auto& [log, places] : proven) archive.volume(log.device).walk(log, places, {.on_entry = take});
  for (const Acknowledgement& run : runs) acknowledge(run);
  // It erases in order, is busy for a span that it is still erasing, and then refuses if any erase failed.
  if (!runs.empty()) acknowledge(runs.back());
  if (!archive::includes(proven, taken))
    throw SourceLost(
        "some of it was not freed, as the archive's disk does not give it back: run `meshtime segments "
        "mend`");
  freed.spans = runs.size();
  return freed;
}

void LiveSource::acknowledge(Acknowledgement archived) {
  archived.signature = ed25519().sign(collector_.key, signed_bytes(archived));
  for (int tries = 0; expect<ipc::Freeing>(call(ipc::FreeLogs{encode_acknowledgement(archived)})).busy;
       ++tries) {
    if (tries == kBusyTries) throw SourceLost("its logs are archived, but it stayed too busy to free them");
    std::this_thread::sleep_for(kBusyPause);
  }
}

}  // namespace meshtime::inquiry
