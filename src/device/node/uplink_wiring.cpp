#include "device/node/uplink_wiring.h"

namespace meshtime {

UplinkWiring::UplinkWiring(const Identity& identity, const Timekeeper& keeper, Lineage& lineage,
                           const Counter& now, CalendarTime calendar)
    : uplink(identity, *this, now, calendar), keeper_(keeper), lineage_(lineage), now_(now) {
  lineage.on_uplink([this](DeviceId /*from*/, ByteView body) { return uplink.on_transfer(body, now_); });
}

std::vector<Bytes> UplinkWiring::drain(DeviceOutput& output, Counter now) {
  for (const UplinkOutput::Release& release : std::exchange(uplink.output().releases, {}))
    lineage_.release(release.span.log, release.span.end, release.proof, now);
  for (const DiskRequest& request : lineage_.output().disk) uplink.on_write(request, now);
  if (uplink.output().empty()) return {};
  UplinkOutput asked = std::exchange(uplink.output(), {});
  for (const UplinkOutput::Transfer& transfer : asked.transfers) {
    const auto done = [this, token = transfer.token](std::optional<ByteView> reply) {
      uplink.on_transferred(token, reply.value_or(ByteView()), now_);
    };
    lineage_.send(transfer.to, transfer.body, transfer.urgent, done, now);
  }
  for (DiskRequest& request : asked.reads)
    lineage_.read(
        std::move(request.reads),
        [this, token = request.token](DiskResult& result) {
          result.token = token;
          uplink.on_read(result, now_);
        },
        now);
  for (const LogSpan& span : asked.far_enough) lineage_.spare_far_copy(span.log, span.first, span.end, now);
  if (asked.far_copies_at) lineage_.delay_far_copies(*asked.far_copies_at);
  for (Row& note : asked.notes) lineage_.write_lazily(std::move(note), now);
  std::move(asked.archive.begin(), asked.archive.end(), std::back_inserter(output.archive));
  std::move(asked.cable.begin(), asked.cable.end(), std::back_inserter(output.cable));
  return std::move(asked.adverts);
}

void UplinkWiring::inherit(const UplinkWiring& last, Counter now) {
  set_cable(last.cable_up_, now);
  if (last.collector_) set_collector(last.collector_->first, last.collector_->second, now);
}

void UplinkWiring::set_cable(bool up, Counter now) {
  cable_up_ = up;
  uplink.set_cable(up, now);
}

void UplinkWiring::set_collector(DeviceId collector, const KeyPair& key, Counter now) {
  collector_.emplace(collector, key);
  uplink.set_collector(collector, key, now);
}

Health UplinkWiring::health(Counter now) const {
  const KeeperReport keeper = keeper_.report(now);
  const LogReport log = lineage_.report(now);
  const Answer answer = log.head_confirmed ? keeper.answer : withheld(keeper.answer);
  Health health{.status = answer.status,
                .reason = answer.reason,
                .anchored = answer.anchored,
                .too_thin = keeper.too_thin,
                .disk_failing = !log.disk_error.empty(),
                .short_of_copies = log.damaged > 0 || log.declining,
                .no_spare_voter = keeper.votes_to_spare == 0,
                .group = static_cast<std::uint16_t>(answer.group >> 48U),
                .disk_bytes = log.own_bytes + log.copy_bytes,
                .software = software_number(MESHTIME_VERSION_NUMBERS)};
  if (answer.interval) health.half_width = answer.interval->half_width();
  if (answer.group_interval) health.group_half_width = answer.group_interval->half_width();
  for (const NeighbourReport& neighbour : keeper.neighbours) {
    if (is_flag(neighbour.verdict)) health.accuses.push_back(neighbour.device);
  }
  return health;
}

}  // namespace meshtime
