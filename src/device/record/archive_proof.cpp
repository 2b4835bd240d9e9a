#include "device/record/archive_proof.h"

#include <algorithm>

namespace meshtime {

bool is_from_the_surface(const Acknowledgement& acknowledgement, const Roster& roster) {
  const auto signer = roster.entry(acknowledgement.collector);
  return signer && (signer->collector || signer->gateway) &&
         roster.verify(acknowledgement.collector, signed_bytes(acknowledgement), acknowledgement.signature);
}

std::vector<Acknowledgement> best_proof(std::span<const Acknowledgement> verified, const Roster& roster) {
  std::vector<Acknowledgement> longest_first(verified.begin(), verified.end());
  std::stable_sort(longest_first.begin(), longest_first.end(),
                   [](const Acknowledgement& a, const Acknowledgement& b) { return a.end > b.end; });
  std::vector<Acknowledgement> proof;
  for (const Acknowledgement& each : longest_first) {
    const auto signer = roster.entry(each.collector);
    if (each.first != 0 || !signer || signer->revoked) continue;
    if (signer->collector) return {each};
    if (proof.empty() || proof[0].collector != each.collector) proof.push_back(each);
    if (proof.size() == 2) return proof;
  }
  return {};
}

std::optional<Archived> verify_archive_proof(ByteView proof, const Roster& roster) {
  Reader in(proof);
  const std::vector<Acknowledgement> best = best_proof(read_acknowledgements(in), roster);
  const auto is_signed = [&](const Acknowledgement& each) { return is_from_the_surface(each, roster); };
  if (!in.done() || best.empty() || !std::all_of(best.begin(), best.end(), is_signed)) return std::nullopt;
  return Archived{best.back().log, best.back().end};
}

void write_acknowledgements(Writer& out, std::span<const Acknowledgement> acknowledgements) {
  out.varint(acknowledgements.size());
  if (!acknowledgements.empty()) write_log_id(out, acknowledgements[0].log);
  for (const Acknowledgement& each : acknowledgements) {
    out.varint(each.first);
    out.varint(each.end);
    out.varint(each.collector);
    out.raw(each.signature);
  }
}

std::vector<Acknowledgement> read_acknowledgements(Reader& in) {
  std::vector<Acknowledgement> all(in.varint(kMaxAcknowledgements));
  const LogId log = all.empty() ? LogId{} : read_log_id(in);
  for (Acknowledgement& each : all) {
    each = {log, in.varint(kMaxSeq), in.varint(kMaxSeq + 1), static_cast<DeviceId>(in.varint(kMaxDevices)),
            in.array<64>()};
  }
  if (!in.ok()) all.clear();
  return all;
}

}  // namespace meshtime
