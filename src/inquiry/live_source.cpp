#include "inquiry/live_source.h"

#include <thread>

#include "device/record/layout.h"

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

}  // namespace

LiveSource::LiveSource(const std::filesystem::path& folder, const Collector& collector)
    : connection_(folder), collector_(collector) {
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

std::vector<LogId> LiveSource::refilled() {
  try {
    return Rows::refilled();
  } catch (const SourceLost& refusal) {
    // The daemons of earlier releases keep no such rows.
    if (std::string_view(refusal.what()).ends_with("not part of any log")) return {};
    throw;
  }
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

void LiveSource::free(const std::vector<LogSpan>& spans, const Archive& archive) {
  // Holders erase what the last entry of a run links to, so each run is one chain in the archive.
  std::vector<Acknowledgement> runs;
  const auto take = [&](const Entry& entry) {
    const bool same_log = !runs.empty() && runs.back().log == entry.log;
    if (same_log && runs.back().end > entry.seq) return;
    if (!same_log || runs.back().end != entry.seq || runs.back().last != entry.previous)
      runs.push_back({.log = entry.log, .first = entry.seq, .collector = collector_.device});
    runs.back().end = entry.seq + 1;
    runs.back().last = entry_hash(encode_payload(entry), archive.roster()->scheme());
  };
  for (const LogSpan& span : spans) archive.volume(span.log.device).walk(span, {.on_entry = take});
  for (const Acknowledgement& run : runs) acknowledge(run);
  // It erases in order, is busy for a span that it is still erasing, and then refuses if any erase failed.
  if (!runs.empty()) acknowledge(runs.back());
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
