#include "host/daemon/log_desk.h"

#include "common/base/error.h"
#include "device/record/layout.h"
#include "host/os/entropy.h"

namespace meshtime {
namespace {

// Reads are short and few, as stamps wait behind them for the disk.
constexpr std::size_t kMaxRows = 64;
constexpr std::size_t kMaxReading = 4;
constexpr std::size_t kMaxReplyBytes = ipc::kMaxMessageBytes / 4;

bool within_logs(const KeyRange& range) {
  for (const Table table :
       {Table::blobs, Table::checkpoints, Table::entries, Table::refilled, Table::index}) {
    const KeyRange whole = keys_under(table_key(table), 1);
    if (range.from >= whole.from && range.to <= whole.to) return true;
  }
  return false;
}

}  // namespace

LogDesk::LogDesk(ClientServer& clients, Device& device, DeviceId self, DiskThread& disk,
                 const KnownRosters& rosters)
    : clients_(clients),
      device_(device),
      self_(self),
      disk_(disk),
      rosters_(rosters),
      secret_{random_word(), random_word()} {}

ipc::Challenge LogDesk::challenge(std::uint64_t client) const {
  Writer seed;
  for (const std::uint64_t word : {secret_[0], secret_[1], client}) seed.word(word);
  return {self_, sha256(seed.view())};
}

void LogDesk::handle(const ReplyTo& to, const ipc::AskChallenge& /*request*/, Counter now) {
  device_.sign_head(now);
  clients_.reply(to, challenge(to.client));
}

bool LogDesk::is_barred(DeviceId collector) const {
  return !rosters_.barred(collector, &RosterEntry::collector).empty();
}

std::string LogDesk::objection(const ReplyTo& to, const ipc::ReadLogs& request) const {
  const Roster& roster = *device_.roster();
  const auto entry = roster.entry(request.collector);
  if (!entry || !entry->collector || is_barred(request.collector) ||
      !roster.verify(request.collector, signed_bytes(challenge(to.client)), request.proof))
    return "only a collector in good standing in this device's roster may read its logs";
  if (!within_logs(request.range)) return "those rows are not part of any log";
  return reading_.size() < kMaxReading ? "" : "the device is busy with other reads of its logs: try again";
}

void LogDesk::handle(const ReplyTo& to, const ipc::ReadLogs& request, Counter /*now*/) {
  if (std::string reason = objection(to, request); !reason.empty())
    return clients_.reply(to, ipc::Refusal{std::move(reason)});
  DiskRequest read{.token = ++last_token_, .reads = {request.range}, .reads_round_damage = true};
  read.reads[0].limit = std::min(request.range.limit, kMaxRows);
  reading_.emplace(read.token, to);
  disk_.submit({std::move(read)}, false);
}

void LogDesk::handle(const ReplyTo& to, const ipc::FreeLogs& request, Counter now) {
  const auto acknowledgement = decode_acknowledgement(request.acknowledgement);
  if (!acknowledgement) return clients_.reply(to, ipc::Refusal{"the acknowledgement is malformed"});
  if (is_barred(acknowledgement->collector))
    return clients_.reply(to, ipc::Refusal{"a later roster has ended that collector's key"});
  const auto [taken, problem] = device_.acknowledge(*acknowledgement, now);
  if (problem) return clients_.reply(to, ipc::Refusal{problem.why()});
  clients_.reply(to, ipc::Freeing{.busy = !taken});
}

bool LogDesk::finish(DiskResult& result) {
  const auto read = reading_.extract(result.token);
  if (!read) return false;
  if (!result.error.empty() || result.rows.empty()) {
    clients_.reply(read.mapped(), ipc::Refusal{"the disk cannot be read: " + result.error});
    return true;
  }
  ipc::LogRows page{.more = result.rows[0].size() == kMaxRows};
  std::size_t bytes = 0;
  for (Row& row : result.rows[0]) {
    if (bytes > kMaxReplyBytes) {
      page.more = true;
      break;
    }
    bytes += row.key.size() + row.value.size();
    page.rows.push_back(std::move(row));
  }
  clients_.reply(read.mapped(), std::move(page));
  return true;
}

}  // namespace meshtime
