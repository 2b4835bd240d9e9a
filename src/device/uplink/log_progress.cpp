#include "device/uplink/log_progress.h"

#include <algorithm>

namespace meshtime::uplink {

void LogProgress::add(const Acknowledgement& acknowledgement, const Roster& roster) {
  const auto covers = [](const Acknowledgement& a, const Acknowledgement& b) {
    return a.collector == b.collector && a.end >= b.end && (a.first == 0 || b.first != 0);
  };
  if (std::any_of(latest_.begin(), latest_.end(),
                  [&](const auto& old) { return covers(old, acknowledgement); }))
    return;
  std::erase_if(latest_, [&](const Acknowledgement& old) { return covers(acknowledgement, old); });
  latest_.push_back(acknowledgement);
  std::vector<Acknowledgement> all = latest_;
  all.insert(all.end(), proof_.begin(), proof_.end());
  proof_ = best_proof(all, roster);
  if (latest_.size() > kMaxAcknowledgements / 2) latest_.erase(latest_.begin());
}

bool LogProgress::reopen(Seq seq) {
  return std::erase_if(latest_, [&](const Acknowledgement& each) { return seq < each.first; }) > 0;
}

Seq LogProgress::resume(DeviceId gateway) const {
  Seq from = settled();
  for (const Acknowledgement& each : latest_) from = std::max(from, each.collector == gateway ? each.end : 0);
  return from;
}

Seq LogProgress::delivered() const {
  Seq end = settled();
  for (const Acknowledgement& each : latest_) end = std::max(end, each.end);
  return end;
}

std::vector<Acknowledgement> LogProgress::credentials(DeviceId gateway) const {
  std::vector<Acknowledgement> shown = proof_;
  for (const Acknowledgement& each : latest_) {
    if (each.collector == gateway && each.end > settled()) shown.push_back(each);
  }
  return shown;
}

Bytes LogProgress::encode() const {
  std::vector<Acknowledgement> all = proof_;
  std::copy_if(latest_.begin(), latest_.end(), std::back_inserter(all),
               [&](const Acknowledgement& each) { return each.end > settled(); });
  Writer out;
  write_acknowledgements(out, all);
  return out.take();
}

LogProgress LogProgress::decode(ByteView bytes, const Roster& roster) {
  Reader in(bytes);
  LogProgress progress;
  for (const Acknowledgement& each : read_acknowledgements(in)) progress.add(each, roster);
  return progress;
}

}  // namespace meshtime::uplink
