#include "lab/sim/recovery.h"

#include <algorithm>

#include "common/base/error.h"
#include "device/record/disk_reader.h"
#include "lab/sim/cheap_scheme.h"
#include "verify/verify.h"

namespace meshtime::lab {
namespace {

bool verifies(Verifier& verifier, ByteView record, const check::StampRow& row) {
  try {
    Answer stated = verifier.verify(record).stamp().answer;
    stated.reason = row.seen.answer.reason;
    return stated == row.seen.answer;
  } catch (const NotProven&) {
    return false;
  } catch (const BadInput&) {
    return false;
  }
}

}  // namespace

void recover_records(std::deque<check::StampRow>& rows, std::span<const Digest> records,
                     const Surroundings& world, std::span<const std::unique_ptr<Station>> stations,
                     const Surface& surface, Crew& crew) {
  // One device's records share their evidence, so they are verified together.
  std::vector<std::vector<std::size_t>> by_issuer(stations.size());
  for (std::size_t index = 0; index < rows.size(); ++index) {
    if (rows[index].issued_ns) by_issuer[rows[index].seen.device].push_back(index);
  }
  crew.for_each(crew.size(), stations.size(), [&](std::size_t issuer) {
    Verifier verifier(last_trusting(world.newest, world.cast.id_of(static_cast<DeviceNumber>(issuer))));
    std::size_t holder = issuer;
    for (const std::size_t index : by_issuer[issuer]) {
      check::StampRow& row = rows[index];
      const auto found_on = [&](const auto& store) {
        const std::optional<Bytes> record =
            find_record([&](const KeyRange& range) { return store.read(range); }, row.id);
        if (!record || cheap_scheme().digest(*record) != records[index]) return false;
        row.recovered = verifies(verifier, *record, row);
        return true;
      };
      if (row.archived_ns && found_on(surface)) continue;
      if (row.clear_ns == row.archived_ns) row.clear_ns.reset();
      row.archived_ns = row.witnessed_ns = std::nullopt;
      // The disk that held the last record is tried first, and then all the others.
      for (std::size_t tried = 0; tried < stations.size(); ++tried, holder = (holder + 1) % stations.size()) {
        if (found_on(stations[holder]->disk())) break;
      }
    }
  });
}

}  // namespace meshtime::lab
