#include "device/log/store/row_scan.h"

#include "device/record/layout.h"

namespace meshtime {

void scan_rows(DiskQueue& disk, KeyRange range, std::function<bool(const std::vector<Row>&)> visit,
               std::function<void(bool whole)> then) {
  disk.read({range},
            [&disk, range, visit = std::move(visit), then = std::move(then)](DiskResult& result) mutable {
              if (result.rows.empty()) {
                if (range.limit == 1) return then(false);
                range.limit = std::max<std::size_t>(1, range.limit / 8);
              } else {
                if (!visit(result.rows[0]) || result.rows[0].size() < range.limit) return then(true);
                range.from = key_after(result.rows[0].back().key);
              }
              scan_rows(disk, std::move(range), std::move(visit), std::move(then));
            });
}

}  // namespace meshtime
