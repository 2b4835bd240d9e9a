#include "lab/world/processor.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace meshtime::lab {
namespace {

template <class T>
void append(std::vector<T>& to, std::vector<T>& from) {
  std::move(from.begin(), from.end(), std::back_inserter(to));
}

}  // namespace

Processor::Processor(const PowerSettings& power, const Oscillator& oscillator, Nanos started)
    : oscillator_(&oscillator),
      started_(started),
      sign_(std::llround(power.sign_ms * 1e6)),
      verify_(std::llround(power.verify_ms * 1e6)),
      now_(started) {
  add({.checks = 1});
}

void Processor::begin(Nanos now) {
  now_ = now;
  meter_ = {};
}

void Processor::add(const Work& work) {
  const Nanos takes = static_cast<Nanos>(work.signatures) * sign_ + static_cast<Nanos>(work.checks) * verify_;
  if (takes == 0) return;
  done_ = std::max(done_, now_) + takes;
  // The first reading that comes no sooner.
  done_reading_ = oscillator_->counter(started_, done_ - 1) + 1;
}

Counter Processor::done_at() {
  add(meter_.take());
  return done_reading_;
}

void Processor::pace(DeviceOutput& output, Nanos now) {
  done_at();
  if (held_.empty() && done_ <= now) return;
  // Reads wait only to stay behind writes.
  const bool disk_waits =
      !output.disk.empty() && (!held_.empty() || std::ranges::any_of(output.disk, writes));
  if (disk_waits || !output.stamps.empty() || !output.archive.empty() || !output.cable.empty()) {
    held_.push_back({done_, std::exchange(output.disk, {}), std::exchange(output.stamps, {}),
                     std::exchange(output.archive, {}), std::exchange(output.cable, {})});
  }
  for (; !held_.empty() && held_.front().until <= now; held_.pop_front()) {
    Held& due = held_.front();
    append(output.disk, due.disk);
    append(output.stamps, due.stamps);
    append(output.archive, due.archive);
    append(output.cable, due.cable);
  }
}

}  // namespace meshtime::lab
