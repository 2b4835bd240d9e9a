// The writes that the log has handed to the disk, and how the last one went.
#pragma once

#include <set>

#include "common/base/disk.h"

namespace meshtime {

class DiskWatch {
 public:
  void on_request(const DiskRequest& request) {
    if (!request.puts.empty()) writes_.insert(request.token);
  }
  void on_result(const DiskResult& result) {
    if (writes_.erase(result.token) > 0) cannot_write_ = !result.error.empty();
  }
  /// By the driver's word.
  void set_unwritable(bool unwritable) { unwritable_ = unwritable; }

  [[nodiscard]] bool is_writing() const { return !writes_.empty(); }
  /// Until a write succeeds, however long ago the last one failed.
  [[nodiscard]] bool cannot_write() const { return cannot_write_ || unwritable_; }

 private:
  std::set<std::uint64_t> writes_;
  bool cannot_write_ = false;
  bool unwritable_ = false;
};

}  // namespace meshtime
